package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The time lost lately in gaps between turns, during which this replica could hear nobody. */
final class Pauses {
  /** Timers alone bring a turn every 20 ms, and an ordinary collection may add 30. */
  static final long USUAL_GAP_NANOS = MILLISECONDS.toNanos(50);

  static final long MAX_SLACK_NANOS = SECONDS.toNanos(1);

  /** Losing this much, at once or bit by bit, makes it busy. */
  private static final long BUSY_NANOS = MILLISECONDS.toNanos(200);

  /** A loss fades at this pace, so losing 5% of all time just makes it busy. */
  private static final double FADE_NANOS = SECONDS.toNanos(4);

  /** Long enough to span the gaps in a stutter. */
  private static final long STAYS_BUSY_NANOS = SECONDS.toNanos(2);

  /** For the frames that waited during a pause to be read. */
  private static final long SETTLE_NANOS = MILLISECONDS.toNanos(100);

  private double lostNanos;
  private double worstNanos;
  private long turnedAtNanos;
  private long busyUntilNanos;
  private long pauseNanos;
  private long pauseEndedAtNanos;
  private long slackBeforePauseNanos;

  Pauses(long nowNanos) {
    this.turnedAtNanos = nowNanos;
    this.busyUntilNanos = nowNanos;
    this.pauseEndedAtNanos = nowNanos;
  }

  /** Call it first in every turn. */
  void turned(long nowNanos) {
    long gapNanos = nowNanos - turnedAtNanos;
    long lateNanos = Math.max(0, gapNanos - USUAL_GAP_NANOS);
    if (lateNanos > 0) {
      pauseNanos = gapNanos;
      pauseEndedAtNanos = nowNanos;
      slackBeforePauseNanos = slackNanos();
    }
    double kept = Math.max(0, 1 - gapNanos / FADE_NANOS);
    lostNanos = Math.min(FADE_NANOS, lateNanos + lostNanos * kept);
    worstNanos = Math.min(FADE_NANOS, Math.max((double) lateNanos, worstNanos * kept));
    if (lateNanos > 0 && lostNanos > BUSY_NANOS) busyUntilNanos = nowNanos + STAYS_BUSY_NANOS;
    turnedAtNanos = nowNanos;
  }

  /** Its turns come late, even if only because they have much to do. */
  boolean isBusy() {
    return turnedAtNanos < busyUntilNanos;
  }

  /** The length of a pause that has only just ended, in which nothing could be heard. */
  long pauseNanos(long nowNanos) {
    long gapNanos = nowNanos - turnedAtNanos;
    return Math.max(
        gapNanos > USUAL_GAP_NANOS ? gapNanos : 0,
        nowNanos - pauseEndedAtNanos < SETTLE_NANOS ? pauseNanos : 0);
  }

  /** How late its turns may come, going by the latest that one has lately come. */
  long slackNanos() {
    return Math.min(MAX_SLACK_NANOS, 2 * (long) worstNanos);
  }

  /** How far a pause that has only just ended outlasted the slack from before it. */
  long overrunNanos(long nowNanos) {
    return Math.max(
        nowNanos - turnedAtNanos - slackNanos(),
        nowNanos - pauseEndedAtNanos < SETTLE_NANOS ? pauseNanos - slackBeforePauseNanos : 0);
  }
}
