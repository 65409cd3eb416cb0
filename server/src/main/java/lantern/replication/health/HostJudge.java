package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Set;
import lantern.base.meter.Streak;

/**
 * The verdict on this host: well, sick (it should hold no duty) or behind (nor any viewer). Proof
 * from {@link Slowness} or {@link LagEvidence} moves it down at once. It moves up one step at a
 * time, once the host has kept up with its neighbours, and each relapse doubles its probation.
 */
final class HostJudge {
  private static final long PROBATION_MIN_NANOS = SECONDS.toNanos(8);

  /** After this long it is tried again, even if it has not quite kept up. */
  private static final long PROBATION_MAX_NANOS = SECONDS.toNanos(128);

  /** For others who fell behind at the same moment to say so, before any of them acts. */
  private static final long ANNOUNCE_NANOS = MILLISECONDS.toNanos(200);

  /**
   * In a large region most replicas have never led, so a lane's heir is slow for seconds while it
   * compiles. A leader must have lost this many times as much before a move is worth that.
   */
  private static final int LEAD_PRICE = 8;

  /** An heir's own slow start proves little, and the next heir's would be as slow. */
  private static final int NEW_LEAD_PRICE = 4 * LEAD_PRICE;

  private final Slowness slowness;
  private final LagEvidence lag;
  private final Streak behind = new Streak();
  private final Streak leadsForMany = new Streak();
  private Stall cause = Stall.NONE;
  private long sickAtNanos;
  private long provenAtNanos;
  private long wellSinceNanos;
  private long probationNanos = PROBATION_MIN_NANOS;

  HostJudge(long nowNanos) {
    this.slowness = new Slowness(nowNanos);
    this.lag = new LagEvidence(nowNanos);
    this.wellSinceNanos = nowNanos - PROBATION_MAX_NANOS;
  }

  /**
   * What this host has measured of itself.
   *
   * @param runningWaitNanos its wait for a processor, leaving out long pauses
   * @param gainsOn the homes of which it is clearing some lane's backlog
   */
  record OwnFigures(
      Waits waits, long runningWaitNanos, Set<String> gainsOn, int duties, boolean isDiskHung) {}

  void judge(OwnFigures own, Usual usual, long nowNanos) {
    // The lead goes before the viewers, since it may be all that makes the host slow.
    boolean isStarved = !leadsForMany.holds() && Slowness.isStarved(own, usual);
    lag.note(own, usual, behind.holds(), isStarved, nowNanos);
    // Work waits longer on the first to start on a backlog, and on the last to finish it.
    boolean isExcused = lag.isCatchingUp() && !leadsForMany.holds();
    slowness.note(own, usual, isExcused, movePrice(nowNanos), nowNanos);
    // On a well replica, viewers that lag are a hot topic's, and would lag on any other too.
    boolean isBehind = lag.areLanesBehind() || (lag.areViewersBehind() && cause != Stall.NONE);
    var proven = own.isDiskHung() ? Stall.HUNG_DISK : slowness.proven();
    if (isBehind) behind.note(true, nowNanos);
    else if (lag.isGone() && mayBeTried(behind.sinceNanos(), 0, nowNanos)) behind.reset();

    if (proven != Stall.NONE || behind.holds()) {
      if (cause == Stall.NONE) fallSick(own.waits(), nowNanos);
      cause = proven == Stall.NONE ? Stall.BEHIND : proven;
      provenAtNanos = nowNanos;
    } else if (cause != Stall.NONE && mayBeTried(provenAtNanos, probationNanos, nowNanos)) {
      cause = Stall.NONE;
      sickAtNanos = 0;
      wellSinceNanos = nowNanos;
    }
  }

  /** No backlog excuses a slow leader in a large region, where most hosts could lead instead. */
  void setLeadsForMany(boolean leads, long nowNanos) {
    leadsForMany.note(leads, nowNanos);
  }

  /** Why it is sick, through its probation too. */
  Stall cause() {
    return cause;
  }

  /** Its wait for a processor when it fell sick; 0 while it is well. */
  long sickAtNanos() {
    return sickAtNanos;
  }

  boolean isBehind() {
    return behind.holds();
  }

  /** It is behind, and has had time to hear who else is. */
  boolean isKnownBehind(long nowNanos) {
    return behind.hasLasted(ANNOUNCE_NANOS, nowNanos);
  }

  /** Its lag is over the limit at this very moment. */
  boolean isLagging() {
    return lag.isOverLimit();
  }

  /** What moving its duties would cost, where moving a pull costs 1. */
  private int movePrice(long nowNanos) {
    if (!leadsForMany.holds()) return 1;
    return leadsForMany.hasLasted(PROBATION_MIN_NANOS, nowNanos) ? LEAD_PRICE : NEW_LEAD_PRICE;
  }

  private void fallSick(Waits own, long nowNanos) {
    sickAtNanos = own.processorNanos();
    boolean isRelapse = nowNanos - wellSinceNanos < PROBATION_MAX_NANOS;
    probationNanos =
        isRelapse ? Math.min(2 * probationNanos, PROBATION_MAX_NANOS) : PROBATION_MIN_NANOS;
  }

  /** A host that is still slow may be within the limits only because its work has left. */
  private boolean mayBeTried(long sinceNanos, long waitNanos, long nowNanos) {
    return nowNanos - sinceNanos >= (slowness.isKeepingUp() ? waitNanos : PROBATION_MAX_NANOS);
  }
}
