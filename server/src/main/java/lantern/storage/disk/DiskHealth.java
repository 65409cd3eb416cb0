package lantern.storage.disk;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import lantern.base.meter.Histogram;

/** Counts what the disk does, and remembers which kinds of work are failing. Any thread. */
final class DiskHealth {
  static final System.Logger LOG = System.getLogger("lantern.storage.disk");

  /** Work that may fail, and can be tried again. */
  interface Attempt {
    void run() throws IOException;
  }

  private final Histogram fsyncs = new Histogram();
  private final LongAdder writeFailures = new LongAdder();
  private final LongAdder damagedReads = new LongAdder();
  private final LongAdder repairs = new LongAdder();
  private final Set<String> failing = ConcurrentHashMap.newKeySet();

  /** Returns whether it worked. Logs when this kind of work starts or stops failing. */
  boolean attempt(String work, Attempt attempt) {
    try {
      attempt.run();
      if (failing.remove(work)) LOG.log(INFO, "Able to {0} again", work);
      return true;
    } catch (IOException failure) {
      writeFailures.increment();
      if (failing.add(work)) LOG.log(WARNING, "Cannot {0}; will keep trying: {1}", work, failure);
      return false;
    }
  }

  boolean isFailing() {
    return !failing.isEmpty();
  }

  void countFsync(long nanos) {
    fsyncs.add(nanos, 1);
  }

  void countDamage() {
    damagedReads.increment();
  }

  void countRepair() {
    repairs.increment();
  }

  DiskReport report(long usedBytes, long freeBytes, GuardState rollbackGuard) {
    return new DiskReport(
        usedBytes,
        freeBytes,
        fsyncs.snapshot(),
        writeFailures.sum(),
        isFailing(),
        damagedReads.sum(),
        repairs.sum(),
        rollbackGuard);
  }
}
