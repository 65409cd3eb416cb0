package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.HOURS;

/** How promptly one follower acknowledges. One entry that it has been sent is timed at a time. */
final class Pace {
  private long timedPosition;
  private long timedSinceNanos;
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
