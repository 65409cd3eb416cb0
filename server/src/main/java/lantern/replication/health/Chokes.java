package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.ReplicaId;

/**
 * Tells a neighbour whose link is behind for one large entry from one whose network is too thin for
 * its duties. If most are like that, it is the load's doing, and another leader would do no better.
 */
final class Chokes {
  private static final long BEHIND_NANOS = MILLISECONDS.toNanos(200);

  /** A link is choked once it has been behind for this much longer than it has kept up. */
  private static final long PROOF_NANOS = SECONDS.toNanos(5);

  /** It keeps up as soon as it has lost its duties, which proves nothing. */
  private static final long REMEMBER_NANOS = SECONDS.toNanos(600);

  /** Then it is offered a lane again, and loses that at once if it is still choked. */
  private static final long PASSED_OVER_NANOS = SECONDS.toNanos(60);

  private final int majority;
  private final Map<ReplicaId, Long> debtNanos = new HashMap<>();
  private final Map<ReplicaId, Long> chokedUntilNanos = new HashMap<>();

  Chokes(int neighbours) {
    this.majority = (neighbours + 1) / 2 + 1;
  }

  /** Notes how far behind a neighbour's link has run since the last call. */
  void note(ReplicaId id, long behindNanos, long elapsedNanos, long nowNanos) {
    if (behindNanos <= BEHIND_NANOS) {
      debtNanos.computeIfPresent(id, (_, debt) -> debt > elapsedNanos ? debt - elapsedNanos : null);
      chokedUntilNanos.computeIfPresent(id, (_, until) -> nowNanos < until ? until : null);
      return;
    }
    long debt = Math.min(debtNanos.getOrDefault(id, 0L) + elapsedNanos, PROOF_NANOS);
    debtNanos.put(id, debt);
    if (debt == PROOF_NANOS || chokedUntilNanos.containsKey(id)) {
      chokedUntilNanos.put(id, nowNanos + REMEMBER_NANOS);
    }
  }

  /** Its link is choked, and those of most of the region are not. */
  boolean standsOut(ReplicaId id) {
    return chokedUntilNanos.containsKey(id) && chokedUntilNanos.size() < majority;
  }

  boolean isPassedOver(ReplicaId id, long nowNanos) {
    return standsOut(id)
        && chokedUntilNanos.getOrDefault(id, nowNanos) - nowNanos
            > REMEMBER_NANOS - PASSED_OVER_NANOS;
  }
}
