package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.ReplicaId;

/**
 * Tells a neighbour whose link is behind for one large entry from one whose network is too thin for
 * its duties. If most are like that, it is the load's doing, and another leader would do no better.
 * But one that choked earlier may have been mended since, so it excuses only some later chokes.
 */
final class Chokes {
  private static final long BEHIND_NANOS = MILLISECONDS.toNanos(200);

  /** A link is choked once it has been behind for this much longer than it has kept up. */
  private static final long PROOF_NANOS = SECONDS.toNanos(5);

  /** It keeps up as soon as it has lost its duties, which proves nothing. */
  private static final long REMEMBER_NANOS = SECONDS.toNanos(600);

  /** Then it is offered a lane again, and loses that at once if it is still choked. */
  private static final long PASSED_OVER_NANOS = SECONDS.toNanos(60);

  /** With no link behind for this long, a spell of trouble is over. */
  private static final long LULL_NANOS = SECONDS.toNanos(10);

  /** Publishes fail behind such a link as it is, so little is lost by trying the others again. */
  private static final long SEVERE_NANOS = SECONDS.toNanos(2);

  private static final class Choke {
    /** Others' chokes from this time on excuse it: since its spell began, or it grew severe. */
    long sinceNanos;

    boolean isSevere;
    long provenAtNanos;
    long behindAtNanos;

    Choke(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  private int majority;
  private final Map<ReplicaId, Long> debtNanos = new HashMap<>();
  private final Map<ReplicaId, Choke> chokes = new HashMap<>();
  private long spellSinceNanos;
  private long anyBehindAtNanos;

  Chokes(int neighbours, long nowNanos) {
    setNeighbours(neighbours);
    this.spellSinceNanos = nowNanos;
    this.anyBehindAtNanos = nowNanos;
  }

  void setNeighbours(int count) {
    majority = (count + 1) / 2 + 1;
  }

  /** Notes how far behind a neighbour's link has run since the last call. */
  void note(ReplicaId id, long behindNanos, long elapsedNanos, long nowNanos) {
    if (behindNanos <= BEHIND_NANOS) {
      debtNanos.computeIfPresent(id, (_, debt) -> debt > elapsedNanos ? debt - elapsedNanos : null);
      chokes.computeIfPresent(
          id, (_, choke) -> nowNanos - choke.behindAtNanos < REMEMBER_NANOS ? choke : null);
      return;
    }
    if (nowNanos - anyBehindAtNanos > LULL_NANOS) beginSpell(nowNanos);
    anyBehindAtNanos = nowNanos;
    long debt = Math.min(debtNanos.getOrDefault(id, 0L) + elapsedNanos, PROOF_NANOS);
    debtNanos.put(id, debt);
    if (debt == PROOF_NANOS) prove(id, behindNanos, nowNanos);
    if (chokes.get(id) instanceof Choke choke) choke.behindAtNanos = nowNanos;
  }

  /** What was put down to the load must be proven afresh. */
  private void beginSpell(long nowNanos) {
    spellSinceNanos = nowNanos;
    chokes.values().removeAll(chokes.values().stream().filter(this::isShared).toList());
  }

  private void prove(ReplicaId id, long behindNanos, long nowNanos) {
    var choke = chokes.computeIfAbsent(id, _ -> new Choke(spellSinceNanos));
    choke.provenAtNanos = nowNanos;
    if (choke.isSevere || behindNanos < SEVERE_NANOS) return;
    choke.isSevere = true;
    choke.sinceNanos = nowNanos;
  }

  /** Its link is choked, and those of most of the region are not known to be. */
  boolean standsOut(ReplicaId id) {
    var choke = chokes.get(id);
    return choke != null && !isShared(choke);
  }

  boolean isPassedOver(ReplicaId id, long nowNanos) {
    var choke = chokes.get(id);
    return choke != null && standsOut(id) && nowNanos - choke.behindAtNanos < PASSED_OVER_NANOS;
  }

  private boolean isShared(Choke choke) {
    return chokes.values().stream().filter(it -> it.provenAtNanos >= choke.sinceNanos).count()
        >= majority;
  }
}
