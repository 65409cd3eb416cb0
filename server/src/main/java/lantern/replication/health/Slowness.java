package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.base.meter.Streak;

/**
 * The evidence that some neighbours would do this replica's work far sooner. Its host withholds its
 * processors, or its work waits many times as long as is usual.
 */
final class Slowness {
  /** Half a core in two takes 0.6 s to prove, and a single pause must be about 250 ms. */
  private static final long CLEARLY_STARVED_NANOS = MILLISECONDS.toNanos(100);

  /** Longer than a beat, so that a neighbour which was starved at the same moment has said so. */
  private static final long STARVED_FOR_NANOS = Health.BEAT_NANOS * 3 / 2;

  /** More than cold code, a marking cycle or a backlog makes work wait. */
  private static final Limit OVERWORKED = new Limit(3, MILLISECONDS.toNanos(200));

  private static final long OVERWORKED_FOR_NANOS = SECONDS.toNanos(2);

  private static final Limit SLOW_DISK = new Limit(3, MILLISECONDS.toNanos(100));
  private static final long CLEARLY_SLOW_DISK_NANOS = MILLISECONDS.toNanos(60);
  private static final long SLOW_DISK_FOR_NANOS = MILLISECONDS.toNanos(250);

  /** A single pause of any length is forgotten sooner. */
  private static final long LASTING_NANOS = MILLISECONDS.toNanos(600);

  /** Long enough to span the gaps in a stutter. */
  private static final long RECOVERED_AFTER_NANOS = SECONDS.toNanos(2);

  private final Evidence starved;
  private final Evidence overworked;
  private final Evidence slowDisk;
  private final Streak starving = new Streak();
  private final Streak quick = new Streak();
  private boolean isOverworked;
  private boolean areWorkersStill;
  private long starvedUntilNanos = Long.MIN_VALUE;

  Slowness(long nowNanos) {
    this.starved = new Evidence(CLEARLY_STARVED_NANOS, STARVED_FOR_NANOS, nowNanos);
    this.overworked = new Evidence(OVERWORKED.marginNanos(), OVERWORKED_FOR_NANOS, nowNanos);
    this.slowDisk = new Evidence(CLEARLY_SLOW_DISK_NANOS, SLOW_DISK_FOR_NANOS, nowNanos);
  }

  /**
   * @param isExcused its waits have a cause that is no fault of the host's
   */
  void note(HostJudge.OwnFigures own, Usual usual, boolean isExcused, long nowNanos) {
    var waits = isExcused ? Waits.NONE : own.waits();
    var median = usual.median();
    long starvedNanos =
        own.allotment().excessNanos(usual.mostWithheldNanos(), usual.mostStolenNanos());
    long overworkedNanos = OVERWORKED.excessNanos(waits.processorNanos(), median.processorNanos());
    starved.note(starvedNanos, nowNanos);
    overworked.note(overworkedNanos, nowNanos);
    slowDisk.note(SLOW_DISK.excessNanos(waits.diskNanos(), median.diskNanos()), nowNanos);
    isOverworked = overworkedNanos > 0;
    starving.note(starvedNanos > 0, nowNanos);
    areWorkersStill = OVERWORKED.excessNanos(own.workersStillNanos(), median.processorNanos()) > 0;
    if (starvedNanos > 0) starvedUntilNanos = nowNanos + RECOVERED_AFTER_NANOS;
    quick.note(!starving.holds() && !isOverworked, nowNanos);
  }

  Stall proven() {
    if (starved.isProof() || overworked.isProof()) return Stall.PROCESSOR;
    return slowDisk.isProof() ? Stall.SLOW_DISK : Stall.NONE;
  }

  boolean isSlowNow() {
    return !quick.holds();
  }

  /** It is short of processor time at this moment, and not only just after a pause. */
  boolean isLasting(long nowNanos) {
    return isOverworked || starving.hasLasted(areWorkersStill ? 0 : LASTING_NANOS, nowNanos);
  }

  boolean wasStarvedLately(long nowNanos) {
    return nowNanos < starvedUntilNanos;
  }

  boolean isOver(long nowNanos) {
    return quick.hasLasted(RECOVERED_AFTER_NANOS, nowNanos);
  }
}
