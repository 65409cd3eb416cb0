package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Set;
import lantern.base.meter.Streak;

/**
 * The verdict on this host: well, sick (it should hold no duty) or behind (nor any viewer). Proof
 * from {@link Slowness} or {@link LagEvidence} moves it down at once. It moves up one step at a
 * time, once the host has its processors back, and each relapse doubles its probation.
 */
final class HostJudge {
  /** For others who fell behind at the same moment to say so, before any of them acts. */
  private static final long ANNOUNCE_NANOS = MILLISECONDS.toNanos(200);

  private final Slowness slowness;
  private final LagEvidence lag;
  private final Streak behind = new Streak();
  private Stall cause = Stall.NONE;
  private long provenAtNanos;
  private long wellSinceNanos;
  private int relapses;

  HostJudge(long nowNanos) {
    this.slowness = new Slowness(nowNanos);
    this.lag = new LagEvidence(nowNanos);
    this.wellSinceNanos = nowNanos - Probation.MAX_NANOS;
  }

  /**
   * What this host has measured of itself.
   *
   * @param gainsOn the homes of which it is clearing some lane's backlog
   * @param workersStillNanos how long the core thread has run since it gave them a task that still
   *     waits
   */
  record OwnFigures(
      Waits waits,
      Allotment allotment,
      Set<String> gainsOn,
      boolean isDiskHung,
      long workersStillNanos) {}

  void judge(OwnFigures own, Usual usual, long nowNanos) {
    boolean isStarved = cause != Stall.NONE && slowness.isLasting(nowNanos);
    lag.note(own, usual, behind.holds(), isStarved, nowNanos);
    // Work waits longer on the first to start on a backlog, and on the last to finish it.
    slowness.note(own, usual, lag.isCatchingUp(), nowNanos);
    var proven = own.isDiskHung() ? Stall.HUNG_DISK : slowness.proven();
    if (lag.isProof(cause != Stall.NONE)) behind.note(true, nowNanos);
    else if (lag.isGone() && slowness.isOver(nowNanos)) behind.reset();

    if (proven != Stall.NONE || behind.holds()) {
      if (cause == Stall.NONE)
        relapses = nowNanos - wellSinceNanos < Probation.MAX_NANOS ? relapses + 1 : 0;
      cause = proven == Stall.NONE ? Stall.BEHIND : proven;
      provenAtNanos = nowNanos;
    } else if (cause != Stall.NONE
        && nowNanos - provenAtNanos >= Probation.nanos(relapses)
        && slowness.isOver(nowNanos)) {
      cause = Stall.NONE;
      wellSinceNanos = nowNanos;
    }
  }

  /** Why it is sick, through its probation too. */
  Stall cause() {
    return cause;
  }

  /** It is short of processor time at this very moment. */
  boolean isSlow() {
    return slowness.isSlowNow();
  }

  boolean wasStarvedLately(long nowNanos) {
    return slowness.wasStarvedLately(nowNanos);
  }

  boolean isBehind() {
    return behind.holds();
  }

  /** It is behind, and has had time to hear who else is. */
  boolean isKnownBehind(long nowNanos) {
    return behind.hasLasted(ANNOUNCE_NANOS, nowNanos);
  }

  /** How far its lag is over the limit at this very moment. */
  long lateNanos() {
    return lag.excessNanos();
  }
}
