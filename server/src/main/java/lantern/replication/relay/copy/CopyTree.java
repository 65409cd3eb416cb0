package lantern.replication.relay.copy;

import java.util.Comparator;
import lantern.replication.relay.message.LaneStatus.Fitness;
import lantern.replication.relay.state.LaneRate;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.Turns;
import org.jspecify.annotations.Nullable;

/**
 * While a lane is heavy or has a backlog, a few keepers pass it on to the rest, so that the
 * puller's network does not set the pace. A light lane comes straight from the puller, which is
 * quicker.
 */
final class CopyTree {
  private static final int FORWARDERS = 3;

  /** Nine copies of more would be as much as a replica sends to its viewers. */
  private static final long HEAVY_BYTES_PER_SECOND = 1_000_000;

  private final LocalLane localLane;
  private final Turns turns;
  private final LaneRate rate;
  private boolean isHeavy;
  private boolean hasBacklog;

  CopyTree(LocalLane localLane, Turns turns) {
    this.turns = turns;
    this.localLane = localLane;
    this.rate = new LaneRate(localLane);
  }

  /**
   * The keeper to copy from in place of the puller, if any. It comes before this one in the
   * succession, so copies form no loop.
   */
  @Nullable Peer forwarder(Peer puller, Peers peers, int ownTurn, long nowNanos) {
    int place = turns.place(ownTurn);
    if (place < FORWARDERS) return null;
    rate.update();
    isHeavy = rate.bytesPerSecond() > HEAVY_BYTES_PER_SECOND / (isHeavy ? 2 : 1);
    hasBacklog = localLane.lagNanos(nowNanos) > LocalLane.BACKLOG_NANOS / (hasBacklog ? 3 : 1);
    var epoch = localLane.mark().epoch();
    if (!(hasBacklog || isHeavy) || !puller.status().mark().epoch().equals(epoch)) return null;
    var forwarders =
        peers.all().stream()
            .filter(it -> turns.place(it.status().turn()) < place && follows(it, puller))
            .sorted(Comparator.comparingInt(it -> turns.place(it.status().turn())))
            .limit(FORWARDERS)
            .toList();
    return forwarders.size() < FORWARDERS ? null : forwarders.get(place % FORWARDERS);
  }

  /** Each keeper that looked for a way out during the cut is still unfed for a while. */
  private static boolean follows(Peer peer, Peer puller) {
    var status = peer.status();
    return !peer.isPuller()
        && (status.fitness() == Fitness.FIT || status.fitness() == Fitness.UNFED)
        && !status.isRefilling()
        && puller.id().equals(status.puller())
        && status.mark().epoch().equals(puller.status().mark().epoch());
  }
}
