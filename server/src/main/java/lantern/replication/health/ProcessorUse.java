package lantern.replication.health;

/** What the operating system has counted since the process began. Only the core thread asks. */
public interface ProcessorUse {
  /** How many processors the process may use. Under a quota that can be a fraction. */
  double processors();

  /** The processor time of all its threads. */
  long processNanos();

  /** The processor time of the core thread. */
  long coreThreadNanos();

  /** How long the core thread has been ready to run while another thread had the processor. */
  long queuedNanos();

  /** How long a hypervisor has kept the host's processors waiting: the mean of all of them. */
  long stolenNanos();
}
