package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.HOURS;

/** How promptly one follower acknowledges. One entry that it has been sent is timed at a time. */
final class Pace {
  private long timedPosition;
  private long timedSinceNanos;
  private long tookNanos;
  private boolean isOwed;
  private boolean isSlow;
  private long slowAtNanos;
  private long lateAtNanos;

  Pace(long nowNanos) {
    this.slowAtNanos = nowNanos - HOURS.toNanos(1);
    this.lateAtNanos = slowAtNanos;
  }

  /** Call it whenever either position may have changed. */
  void note(long sentThrough, long syncedThrough, long nowNanos) {
    if (isOwed && syncedThrough < timedPosition) return;
    if (isOwed) tookNanos = nowNanos - timedSinceNanos;
    timedPosition = sentThrough;
    timedSinceNanos = nowNanos;
    isOwed = syncedThrough < sentThrough;
  }

  void judge(long slowNanos, long lateNanos, long nowNanos) {
    long waitedNanos = isOwed ? nowNanos - timedSinceNanos : 0;
    isSlow = waitedNanos > slowNanos;
    if (isSlow) slowAtNanos = nowNanos;
    if (waitedNanos > lateNanos) lateAtNanos = nowNanos;
  }

  /** How long its last answer took, or the awaited one has taken, if that is longer. */
  long latestNanos(long nowNanos) {
    return Math.max(tookNanos, isOwed ? nowNanos - timedSinceNanos : 0);
  }

  /** When it was last judged. */
  boolean isSlow() {
    return isSlow;
  }

  long slowAtNanos() {
    return slowAtNanos;
  }

  long lateAtNanos() {
    return lateAtNanos;
  }
}
