package lantern.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** A leaky bucket of lost time. One long delay fills it, and so do many short ones in a row. */
final class StallMeter {
  private static final long CAPACITY_NANOS = MILLISECONDS.toNanos(200);

  /** Losing up to one part in this many of all time is normal. */
  private static final int LEAK = 20;

  /** Long enough to span the gaps in a stutter, and for neighbours to compare notes. */
  private static final long REMEMBER_NANOS = SECONDS.toNanos(2);

  private long levelNanos;
  private long notedAtNanos;
  private long stalledUntilNanos;

  StallMeter(long nowNanos) {
    this.notedAtNanos = nowNanos;
    this.stalledUntilNanos = nowNanos;
  }

  /** Notes how much of the time since the last call was lost. */
  void note(long lostNanos, long nowNanos) {
    levelNanos = Math.max(0, levelNanos + lostNanos - (nowNanos - notedAtNanos) / LEAK);
    notedAtNanos = nowNanos;
    if (levelNanos <= CAPACITY_NANOS) return;
    levelNanos = CAPACITY_NANOS;
    stalledUntilNanos = nowNanos + REMEMBER_NANOS;
  }

  boolean isStalled() {
    return notedAtNanos < stalledUntilNanos;
  }
}
