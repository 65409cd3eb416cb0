package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.HOURS;

/** How promptly one follower acknowledges. One entry or round is timed at a time. */
final class Pace {
  private long timedPosition;
  private long timedRound;
  private long timedSinceNanos;
  private boolean isOwed;
  private boolean isSlow;
  private long slowAtNanos;
  private long lateAtNanos;

  Pace(long nowNanos) {
    this.slowAtNanos = nowNanos - HOURS.toNanos(1);
    this.lateAtNanos = slowAtNanos;
  }

  /** Call it whenever any of these may have changed. */
  void note(long sentThrough, long sentRound, RaftMessage.Ack ack, long nowNanos) {
    if (isOwed && lacksTimed(ack)) return;
    timedPosition = sentThrough;
    timedSinceNanos = nowNanos;
    timedRound = sentRound;
    isOwed = lacksTimed(ack);
  }

  private boolean lacksTimed(RaftMessage.Ack ack) {
    return ack.syncedThrough() < timedPosition || ack.round() < timedRound;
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
