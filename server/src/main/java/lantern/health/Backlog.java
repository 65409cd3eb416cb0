package lantern.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Whether this replica stays so far behind most neighbours that its viewers should use those. */
final class Backlog {
  private static final Limit LAG = new Limit(2, MILLISECONDS.toNanos(150));

  /** Neighbours that are strained themselves are given more viewers only as a last resort. */
  private static final Limit LAG_AMONG_STRAINED = new Limit(4, MILLISECONDS.toNanos(2000));

  private static final long CLEAR_EXCESS_NANOS = MILLISECONDS.toNanos(150);

  /** Time enough to catch up after a pause, or after a split has healed. */
  private static final long PROVEN_IN_NANOS = MILLISECONDS.toNanos(2000);

  /** For others who fell behind at the same moment to say so, before any of them acts. */
  private static final long ANNOUNCE_NANOS = MILLISECONDS.toNanos(200);

  private final Evidence evidence;
  private boolean isBehind;
  private boolean isOverLimit;
  private long behindSinceNanos;

  Backlog(long nowNanos) {
    this.evidence = new Evidence(CLEAR_EXCESS_NANOS, PROVEN_IN_NANOS, nowNanos);
  }

  void judge(Waits own, Usual usual, long nowNanos) {
    var limit = usual.isStrained() ? LAG_AMONG_STRAINED : LAG;
    long excessNanos = -CLEAR_EXCESS_NANOS;
    for (String home : own.lagNanos().keySet()) {
      excessNanos =
          Math.max(
              excessNanos, limit.excessNanos(own.lagNanos(home), usual.median().lagNanos(home)));
    }
    evidence.note(excessNanos, nowNanos);
    isOverLimit = excessNanos > 0;
    if (!isBehind) behindSinceNanos = nowNanos;
    isBehind = evidence.isProof() || (isBehind && !evidence.isGone());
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
