package lantern.replication.relay.pull;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.ReplicaId;
import lantern.base.meter.Streak;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Neighbourhood;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;

/**
 * The neighbours that may have pulled more of a lane than this replica has: those that have claimed
 * the duty, and those that were silent when this one took it.
 */
final class OtherPullers {
  /** A neighbour that is silent for this long is taken to have pulled nothing. */
  static final long PATIENCE_NANOS = SECONDS.toNanos(60);

  private final Neighbourhood neighbourhood;
  private final LocalLane localLane;

  /** For each, how long this replica has been storing pieces without hearing it. */
  private final Map<ReplicaId, Streak> replaced = new LinkedHashMap<>();

  private boolean hadDuty;
  private boolean mayHaveARival;

  OtherPullers(Neighbourhood neighbourhood, LocalLane localLane) {
    this.neighbourhood = neighbourhood;
    this.localLane = localLane;
  }

  Set<ReplicaId> all() {
    return new LinkedHashSet<>(replaced.keySet());
  }

  /**
   * Those that may have pulled the entry which this replica is storing now. No region goes on
   * feeding a replica that is stopped or outranked, so on a majority's side, with no other puller
   * named, only a successor's first entries can be.
   */
  Set<ReplicaId> whoMayHavePulled(long nowNanos) {
    if (replaced.isEmpty()) return Set.of();
    var ids = all();
    if (mayHaveARival) return ids;
    replaced.forEach(
        (id, streak) -> {
          if (streak.note(true, nowNanos).hasLasted(RelayTiming.FORGET_NANOS, nowNanos))
            ids.remove(id);
        });
    return ids;
  }

  /** Returns those that need no longer be asked: they are dead, given up, or keep no copy. */
  List<ReplicaId> review(Peers peers, boolean hasDuty, long nowNanos) {
    if (hasDuty && !hadDuty) neighbourhood.silent().forEach(id -> replaced.put(id, new Streak()));
    hadDuty = hasDuty;
    mayHaveARival =
        !replaced.isEmpty() && (!neighbourhood.side().isMajority() || peers.bridge() != null);
    for (var peer : peers.all())
      if (peer.isPuller()) replaced.computeIfAbsent(peer.id(), _ -> new Streak()).reset();
    var gone = new ArrayList<ReplicaId>(0);
    for (var id : all()) {
      if (peers.get(id) instanceof Peer peer) {
        if (!peer.isPuller() && !localLane.isBehind(peer.status().mark())) replaced.remove(id);
      } else if (!neighbourhood.mayRunUnheard(id, PATIENCE_NANOS, nowNanos)) {
        replaced.remove(id);
        gone.add(id);
      }
    }
    return gone;
  }
}
