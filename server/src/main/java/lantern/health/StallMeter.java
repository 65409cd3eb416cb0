package lantern.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Sums the time lost lately. One long delay makes a stall, and so do many short ones in a row. */
final class StallMeter {
  static final long STALL_NANOS = MILLISECONDS.toNanos(200);

  /** A loss fades at this pace, so losing 5% of all time just reaches a stall. */
  private static final double FADE_NANOS = SECONDS.toNanos(4);

  /** Long enough to span the gaps in a stutter. */
  private static final long REMEMBER_NANOS = SECONDS.toNanos(2);

  private double lostNanos;
  private double worstNanos;
  private long notedAtNanos;
  private long stalledUntilNanos;

  StallMeter(long nowNanos) {
    this.notedAtNanos = nowNanos;
    this.stalledUntilNanos = nowNanos;
  }

  /** Notes how much of the time since the last call was lost. */
  void note(long nanos, long nowNanos) {
    double kept = Math.max(0, 1 - (nowNanos - notedAtNanos) / FADE_NANOS);
    lostNanos = Math.min(FADE_NANOS, nanos + lostNanos * kept);
    worstNanos = Math.min(FADE_NANOS, Math.max((double) nanos, worstNanos * kept));
    notedAtNanos = nowNanos;
    if (nanos > 0 && lostNanos > STALL_NANOS) stalledUntilNanos = nowNanos + REMEMBER_NANOS;
  }

  long lostNanos() {
    return (long) lostNanos;
  }

  /** The longest single loss, which fades like their sum. */
  long worstNanos() {
    return (long) worstNanos;
  }

  boolean isStalled() {
    return notedAtNanos < stalledUntilNanos;
  }
}
