package lantern.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * This replica's own health. It is sick from a stall that is far worse than most neighbours' until
 * it has gone without one for a probation, which doubles with each relapse. A stall that they share
 * is the load's doing, and moving duties would only add to it.
 */
final class Vitals {
  /** Timers alone bring a turn every 20 ms, and an ordinary collection may add 30. */
  private static final long USUAL_GAP_NANOS = MILLISECONDS.toNanos(50);

  /** A thread that gets one part in this many of a processor is busy, and not starved. */
  private static final int FAIR_SHARE = 4;

  private static final long USUAL_DISK_WAIT_NANOS = MILLISECONDS.toNanos(250);
  private static final long HUNG_NANOS = MILLISECONDS.toNanos(1500);
  private static final long PROBATION_MIN_NANOS = SECONDS.toNanos(8);
  private static final long PROBATION_MAX_NANOS = SECONDS.toNanos(128);

  /** For the neighbours to say that they stalled too, and for their waiting frames to be read. */
  private static final long SETTLE_NANOS = MILLISECONDS.toNanos(100);

  static final long MAX_SLACK_NANOS = SECONDS.toNanos(1);

  private final DiskWatch diskWatch;
  private final StallMeter busy;
  private final StallMeter processor;
  private final StallMeter slowDisk;
  private final StallMeter hungDisk;
  private long turnedAtNanos;
  private long timedAtNanos;
  private long workedNanos;
  private long pauseNanos;
  private long pauseEndedAtNanos;
  private long slackBeforePauseNanos;

  private Stall sickness = Stall.NONE;
  private long sickSinceNanos;
  private long wellAtNanos;
  private long worstLostNanos;
  private long probationNanos = PROBATION_MIN_NANOS;

  Vitals(DiskWatch diskWatch, long nowNanos) {
    this.diskWatch = diskWatch;
    this.busy = new StallMeter(nowNanos);
    this.processor = new StallMeter(nowNanos);
    this.slowDisk = new StallMeter(nowNanos);
    this.hungDisk = new StallMeter(nowNanos);
    this.turnedAtNanos = nowNanos;
    this.timedAtNanos = nowNanos;
    this.pauseEndedAtNanos = nowNanos;
    this.wellAtNanos = nowNanos - PROBATION_MAX_NANOS;
  }

  /** The core thread has run for this long since the last turn began. */
  void worked(long cpuNanos) {
    workedNanos = cpuNanos;
  }

  /** Call it first in every turn. */
  void turned(long nowNanos) {
    long lateNanos = Math.max(0, nowNanos - turnedAtNanos - USUAL_GAP_NANOS);
    if (lateNanos > 0) {
      pauseNanos = nowNanos - turnedAtNanos;
      pauseEndedAtNanos = nowNanos;
      slackBeforePauseNanos = slackNanos();
    }
    busy.note(lateNanos, nowNanos);
    processor.note(Math.max(0, lateNanos - FAIR_SHARE * workedNanos), nowNanos);
    workedNanos = 0;
    turnedAtNanos = nowNanos;
  }

  void timeDisk(long nowNanos) {
    // While the process stood still, the disk's threads did too.
    long elapsedNanos = Math.min(nowNanos - timedAtNanos, USUAL_GAP_NANOS);
    timedAtNanos = nowNanos;
    long waitNanos = diskWatch.waitNanos(elapsedNanos);
    slowDisk.note(waitNanos > USUAL_DISK_WAIT_NANOS ? elapsedNanos : 0, nowNanos);
    hungDisk.note(waitNanos > HUNG_NANOS ? waitNanos : 0, nowNanos);
  }

  /**
   * @param usualNanos the median of the neighbours' {@link #roundedLostNanos}
   */
  void judge(long usualNanos, long nowNanos) {
    var stall = stall();
    if (stall == Stall.HUNG_DISK || (stall != Stall.NONE && lostNanos() / 4 > usualNanos)) {
      if (sickness == Stall.NONE) fallSick(nowNanos);
      sickness = stall;
      wellAtNanos = nowNanos + probationNanos;
    } else if (usualNanos >= Math.max(lostNanos(), StallMeter.STALL_NANOS) / 2) {
      sickness = Stall.NONE;
      wellAtNanos = nowNanos - PROBATION_MAX_NANOS;
    } else if (nowNanos >= wellAtNanos) {
      sickness = Stall.NONE;
    }
    worstLostNanos = sickness == Stall.NONE ? 0 : lostNanos();
  }

  /** Its turns come late, even if only because they have much to do. */
  boolean isBusy() {
    return busy.isStalled();
  }

  /** The time lost lately, rounded down to a power of two so that it is seldom news. */
  long roundedLostNanos() {
    return lostNanos() < StallMeter.STALL_NANOS / 4 ? 0 : Long.highestOneBit(lostNanos());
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

  /** How late its turns may come, going by the latest that one has lately come. */
  long slackNanos() {
    return Math.min(MAX_SLACK_NANOS, 2 * busy.worstNanos());
  }

  /** How far a pause that has only just ended outlasted the slack from before it. */
  long overrunNanos(long nowNanos) {
    return Math.max(
        nowNanos - turnedAtNanos - slackNanos(),
        nowNanos - pauseEndedAtNanos < SETTLE_NANOS ? pauseNanos - slackBeforePauseNanos : 0);
  }

  /** A sick replica loses less only because it has less to do, so it is judged by its worst. */
  private long lostNanos() {
    return Math.max(worstLostNanos, processor.lostNanos() + slowDisk.lostNanos());
  }

  private void fallSick(long nowNanos) {
    boolean isRelapse = nowNanos - wellAtNanos < PROBATION_MAX_NANOS;
    probationNanos =
        isRelapse ? Math.min(2 * probationNanos, PROBATION_MAX_NANOS) : PROBATION_MIN_NANOS;
    sickSinceNanos = nowNanos;
  }
}
