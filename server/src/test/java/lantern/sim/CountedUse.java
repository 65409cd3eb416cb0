package lantern.sim;

import lantern.replication.health.ProcessorUse;

/** Where work is free, a host has one processor, and uses it only when a scenario says so. */
public final class CountedUse implements ProcessorUse {
  long turnsNanos;
  long otherThreadsNanos;

  @Override
  public int processors() {
    return 1;
  }

  @Override
  public long processNanos() {
    return turnsNanos + otherThreadsNanos;
  }

  @Override
  public long coreThreadNanos() {
    return turnsNanos;
  }

  @Override
  public long queuedNanos() {
    return 0;
  }
}
