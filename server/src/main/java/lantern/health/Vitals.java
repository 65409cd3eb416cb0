package lantern.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * This replica's own health. It is sick from a stall that its neighbours do not share until it has
 * gone without one for a probation, which doubles with each relapse. A stall that most of them
 * share is the load's doing, and moving duties would only add to it.
 */
final class Vitals {
  /** Timers alone bring a turn every 20 ms, and an ordinary collection may add 30. */
  private static final long USUAL_GAP_NANOS = MILLISECONDS.toNanos(50);

  private static final long USUAL_DISK_WAIT_NANOS = MILLISECONDS.toNanos(250);
  private static final long HUNG_NANOS = MILLISECONDS.toNanos(1500);
  private static final long PROBATION_MIN_NANOS = SECONDS.toNanos(8);
  private static final long PROBATION_MAX_NANOS = SECONDS.toNanos(128);

  /** For the neighbours to say that they stalled too, and for their waiting frames to be read. */
  private static final long SETTLE_NANOS = MILLISECONDS.toNanos(100);

  private final DiskWatch diskWatch;
  private final StallMeter processor;
  private final StallMeter slowDisk;
  private final StallMeter hungDisk;
  private long turnedAtNanos;
  private long reviewedAtNanos;
  private long pauseNanos;
  private long pauseEndedAtNanos;

  private Stall sickness = Stall.NONE;
  private long sickSinceNanos;
  private long wellAtNanos;
  private long probationNanos = PROBATION_MIN_NANOS;

  Vitals(DiskWatch diskWatch, long nowNanos) {
    this.diskWatch = diskWatch;
    this.processor = new StallMeter(nowNanos);
    this.slowDisk = new StallMeter(nowNanos);
    this.hungDisk = new StallMeter(nowNanos);
    this.turnedAtNanos = nowNanos;
    this.reviewedAtNanos = nowNanos;
    this.pauseEndedAtNanos = nowNanos;
    this.wellAtNanos = nowNanos - PROBATION_MAX_NANOS;
  }

  /** Call it first in every turn. */
  void turned(long nowNanos) {
    long lostNanos = Math.max(0, nowNanos - turnedAtNanos - USUAL_GAP_NANOS);
    if (lostNanos > 0) {
      pauseNanos = nowNanos - turnedAtNanos;
      pauseEndedAtNanos = nowNanos;
    }
    processor.note(lostNanos, nowNanos);
    turnedAtNanos = nowNanos;
  }

  /**
   * @param isExcused a stall is no sign of sickness just now
   */
  void review(boolean isExcused, long nowNanos) {
    // While the process stood still, the disk's threads did too.
    long elapsedNanos = Math.min(nowNanos - reviewedAtNanos, USUAL_GAP_NANOS);
    reviewedAtNanos = nowNanos;
    long waitNanos = diskWatch.waitNanos(elapsedNanos);
    slowDisk.note(waitNanos > USUAL_DISK_WAIT_NANOS ? elapsedNanos : 0, nowNanos);
    hungDisk.note(waitNanos > HUNG_NANOS ? waitNanos : 0, nowNanos);

    var stall = stall();
    if (isExcused && stall != Stall.HUNG_DISK) {
      sickness = Stall.NONE;
      wellAtNanos = nowNanos - PROBATION_MAX_NANOS;
    } else if (stall != Stall.NONE) {
      if (sickness == Stall.NONE) fallSick(nowNanos);
      sickness = stall;
      wellAtNanos = nowNanos + probationNanos;
    } else if (nowNanos >= wellAtNanos) {
      sickness = Stall.NONE;
    }
  }

  /** What has held it up in the last two seconds. */
  Stall stall() {
    if (hungDisk.isStalled()) return Stall.HUNG_DISK;
    if (processor.isStalled()) return Stall.PROCESSOR;
    return slowDisk.isStalled() ? Stall.SLOW_DISK : Stall.NONE;
  }

  /** Why it is sick, through its probation too. */
  Stall sickness() {
    return sickness;
  }

  /** It is sick, and the neighbours have had time to excuse it. */
  boolean isSurelySick(long nowNanos) {
    return sickness != Stall.NONE && nowNanos - sickSinceNanos >= SETTLE_NANOS;
  }

  /** The length of a pause that has only just ended, in which nothing could be heard. */
  long pauseNanos(long nowNanos) {
    long gapNanos = nowNanos - turnedAtNanos;
    return Math.max(
        gapNanos > USUAL_GAP_NANOS ? gapNanos : 0,
        nowNanos - pauseEndedAtNanos < SETTLE_NANOS ? pauseNanos : 0);
  }

  private void fallSick(long nowNanos) {
    boolean isRelapse = nowNanos - wellAtNanos < PROBATION_MAX_NANOS;
    probationNanos =
        isRelapse ? Math.min(2 * probationNanos, PROBATION_MAX_NANOS) : PROBATION_MIN_NANOS;
    sickSinceNanos = nowNanos;
  }
}
