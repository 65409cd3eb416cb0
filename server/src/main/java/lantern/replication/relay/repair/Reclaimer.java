package lantern.replication.relay.repair;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.log.Lane;
import lantern.base.topic.Epoch;
import lantern.replication.relay.state.Peers;

/**
 * Frees a lane's expired entries while the disk has no room for more. A lane otherwise learns of
 * expiry from its next entries and times its trims by their clock, so a full one would wait for
 * ever. Here the word of other replicas and the local clock stand in for those.
 */
public final class Reclaimer {
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(Lane.GRACE_MILLIS);

  private final Lane lane;
  private long dueThrough;
  private long dueAtNanos;

  public Reclaimer(Lane lane, long nowNanos) {
    this.lane = lane;
    this.dueAtNanos = nowNanos;
  }

  /** What to tell others. A neighbour may hear nobody else, so what was heard is passed on. */
  public long expiredThrough() {
    long known =
        lane.log().hasRoom() ? lane.committed().expiredThrough() : lane.index().expiredThrough();
    return Math.max(known, lane.overdueExpiry());
  }

  /** Takes another replica's word on how far its copy has expired. */
  public void hear(Epoch epoch, long expiredThrough) {
    if (!lane.log().hasRoom()) lane.index().hearExpiry(epoch, expiredThrough);
  }

  public void tick(Peers peers, long nowNanos) {
    if (lane.log().hasRoom()) return;
    for (var peer : peers.all()) hear(peer.status().mark().epoch(), peer.status().expiredThrough());
    // A home of one has no neighbour to pass its leader's word back.
    hear(lane.committed().epoch(), lane.overdueExpiry());
    if (nowNanos < dueAtNanos) return;
    lane.trimExpired(dueThrough);
    dueThrough = lane.index().expiredThrough();
    dueAtNanos = nowNanos + GRACE_NANOS;
  }
}
