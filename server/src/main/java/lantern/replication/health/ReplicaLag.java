package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Predicate;

/** Whether this replica stays so far behind most neighbours that its viewers should use those. */
final class ReplicaLag {
  private static final Limit LAG = new Limit(2, MILLISECONDS.toNanos(150));

  /** Among strained neighbours any replica's lanes may be late for a while, sick or not. */
  private static final Limit LAG_AMONG_STRAINED = new Limit(4, MILLISECONDS.toNanos(2000));

  private static final long CLEAR_EXCESS_NANOS = MILLISECONDS.toNanos(150);

  /** Time enough to catch up after a pause, or after a split has healed. */
  private static final long PROVEN_IN_NANOS = MILLISECONDS.toNanos(2000);

  /** For others who fell behind at the same moment to say so, before any of them acts. */
  private static final long ANNOUNCE_NANOS = MILLISECONDS.toNanos(200);

  /** A host that is still slow keeps up only because its viewers have left. */
  private static final long TRY_AGAIN_NANOS = SECONDS.toNanos(60);

  private final Evidence lanes;
  private final Evidence viewers;
  private boolean isBehind;
  private boolean isOverLimit;
  private long behindSinceNanos;
  private long provenAtNanos;

  ReplicaLag(long nowNanos) {
    this.lanes = new Evidence(CLEAR_EXCESS_NANOS, PROVEN_IN_NANOS, nowNanos);
    this.viewers = new Evidence(CLEAR_EXCESS_NANOS, PROVEN_IN_NANOS, nowNanos);
  }

  void judge(Waits own, Usual usual, Sickness sickness, long nowNanos) {
    var limit = usual.isStrained() ? LAG_AMONG_STRAINED : LAG;
    long lanesNanos = excessNanos(own, usual, limit, key -> !key.equals(Waits.VIEWERS));
    long viewersNanos = excessNanos(own, usual, LAG, Waits.VIEWERS::equals);
    lanes.note(lanesNanos, nowNanos);
    viewers.note(viewersNanos, nowNanos);
    isOverLimit = Math.max(lanesNanos, viewersNanos) > 0;
    if (!isBehind) behindSinceNanos = nowNanos;
    // On a well replica, viewers that lag are a hot topic's, and would lag on any other too.
    if (lanes.isProof() || (viewers.isProof() && sickness.cause() != Stall.NONE)) {
      isBehind = true;
      provenAtNanos = nowNanos;
    } else if (lanes.isGone() && viewers.isGone()) {
      isBehind &= !sickness.isKeepingUp() && nowNanos - provenAtNanos < TRY_AGAIN_NANOS;
    }
  }

  private static long excessNanos(Waits own, Usual usual, Limit limit, Predicate<String> among) {
    return own.lagNanos().keySet().stream()
        .filter(among)
        .mapToLong(key -> limit.excessNanos(own.lagNanos(key), usual.median().lagNanos(key)))
        .reduce(-CLEAR_EXCESS_NANOS, Math::max);
  }

  /** Until it has kept up for a while. */
  boolean isBehind() {
    return isBehind;
  }

  boolean isAnnounced(long nowNanos) {
    return isBehind && nowNanos - behindSinceNanos >= ANNOUNCE_NANOS;
  }

  /** At this very moment. */
  boolean isOverLimit() {
    return isOverLimit;
  }
}
