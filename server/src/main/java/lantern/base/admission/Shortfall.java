package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many of the bytes inside a door are there because the home has stalled, and not because it is
 * full. A full home answers as fast as it ever has. In an election, a slow fsync or a change of
 * route it falls short of that, and makes up for it later.
 */
final class Shortfall {
  /** A home falls short below this part of its best rate, which was a lucky one. */
  private static final double EXPECTED_PART = 0.75;

  /** Half of the time in which a publish must be written. */
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(1500);

  /** When something was last stored, or went in while nothing was inside. */
  private long movedAtNanos;

  /** What the home should have stored by then, and had not. */
  private long shortBytes;

  /** The most that it has been short, while that much is still inside. */
  private long excusedBytes;

  /** What was inside when the present silence grew long. */
  private long stuckBytes;

  Shortfall(long nowNanos) {
    movedAtNanos = nowNanos;
  }

  long movedAtNanos() {
    return movedAtNanos;
  }

  /** Nothing is inside, so nothing is owed. */
  void clear(long nowNanos) {
    movedAtNanos = nowNanos;
    shortBytes = excusedBytes = stuckBytes = 0;
  }

  /**
   * @param insideBytes without those that were stored
   */
  void noteStored(long bytes, long insideBytes, double bestRate, long nowNanos) {
    excusedBytes = Math.min(excusedBytes(bestRate, nowNanos), insideBytes + bytes);
    shortBytes = Math.clamp(shortBytes(bestRate, nowNanos) - bytes, 0, insideBytes);
    movedAtNanos = nowNanos;
    stuckBytes = 0;
  }

  long excusedBytes(double bestRate, long nowNanos) {
    long mostBytes = (long) (bestRate * LONGEST_NANOS);
    return Math.min(mostBytes, Math.max(excusedBytes, shortBytes(bestRate, nowNanos)));
  }

  /**
   * A home that has been silent for so long may be lost, and can say so only to publishes that are
   * let in. So what is inside by then stops counting, once in each silence.
   */
  long stuckBytes(long insideBytes, long longNanos, long nowNanos) {
    if (stuckBytes == 0 && nowNanos - movedAtNanos >= longNanos) stuckBytes = insideBytes;
    return stuckBytes;
  }

  private long shortBytes(double bestRate, long nowNanos) {
    return shortBytes + (long) (EXPECTED_PART * bestRate * (nowNanos - movedAtNanos));
  }
}
