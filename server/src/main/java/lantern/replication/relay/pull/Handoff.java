package lantern.replication.relay.pull;

import lantern.base.cluster.ReplicaId;
import lantern.base.meter.Streak;
import lantern.base.peer.Link;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.message.RelayMessage.Held;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.RelayContext;
import org.jspecify.annotations.Nullable;

/**
 * Makes the pieces that a replica holds follow the duty, so that the next puller does not ask for
 * them again. The giver keeps them too until its lane has passed them, since the duty may move on.
 */
final class Handoff {
  private final RelayContext context;
  private final Reassembly reassembly;
  private final Streak awaited = new Streak();

  /** To the neighbour that has been sent all that is held here. */
  private @Nullable Link heir;

  Handoff(RelayContext context, Reassembly reassembly) {
    this.context = context;
    this.reassembly = reassembly;
  }

  /** See {@link lantern.replication.relay.message.LaneStatus#piecesWith}. */
  @Nullable ReplicaId piecesWith() {
    if (reassembly.isEmpty()) return null;
    return heir == null ? context.self() : heir.peer();
  }

  /** Passes on what has come here since the rest was handed off. */
  void forward(Held held, long nowNanos) {
    if (heir != null) held.sendOn(heir, nowNanos);
  }

  /** The pieces go ahead of the status that says so, on the same link. */
  void give(Claim own, Peers peers, long nowNanos) {
    if (own != Claim.NONE || reassembly.isEmpty()) {
      heir = null;
      return;
    }
    var next = peers.puller();
    if (next == null) next = peers.best(peer -> peer.status().claim() == Claim.READY);
    if (next == null || next.link().equals(heir)) return;
    heir = next.link();
    for (var held : reassembly.copy()) held.sendOn(next.link(), nowNanos);
    context.neighbourhood().announce(nowNanos);
  }

  /** Notes whether a neighbour holds pieces that it has yet to send to this puller. */
  void expect(boolean isInCharge, Peers peers, long nowNanos) {
    awaited.note(isInCharge && peers.any(this::owesPieces), nowNanos);
  }

  /**
   * A neighbour that is heard, but cannot hear this replica, must not hold the lane up for long.
   */
  boolean isAwaited(long nowNanos) {
    return awaited.holds() && !awaited.hasLasted(RelayTiming.LEASE_NANOS, nowNanos);
  }

  private boolean owesPieces(Peer peer) {
    var holder = peer.status().piecesWith();
    return holder != null && !holder.equals(context.self());
  }
}
