package lantern.replication.relay.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.replication.relay.state.Peers;
import lantern.replication.relay.state.RelayContext;

/**
 * The order in which replicas are asked for a lane's damaged entries. One that cannot be reached
 * costs a timeout, so only neighbours that are heard to keep the lane are asked, and the other
 * regions take turns, with their presumed keepers first.
 */
final class Donors {
  private final RelayContext context;
  private final LaneId lane;
  private final Topology.Changes changes;
  private final List<ReplicaId> neighbours = new ArrayList<>();

  /** Those of other regions. The last one that helped comes first. */
  private final List<ReplicaId> remote = new ArrayList<>();

  private final Queue<ReplicaId> untried = new ArrayDeque<>();

  Donors(RelayContext context, LaneId lane) {
    this.context = context;
    this.lane = lane;
    this.changes = context.topology().changes();
    relist();
  }

  private void relist() {
    var topology = context.topology();
    remote.clear();
    untried.clear();
    neighbours.clear();
    neighbours.addAll(topology.preferenceOrder(context.region(), lane).reversed());
    neighbours.remove(context.self());
    var turns = new HashMap<ReplicaId, Integer>();
    for (var region : topology.regionsKeeping(lane.home())) {
      if (region.equals(context.region())) continue;
      var order = topology.preferenceOrder(region, lane);
      for (int turn = 0; turn < order.size(); turn++) turns.put(order.get(turn), turn);
      remote.addAll(order);
    }
    remote.sort(Comparator.comparingInt(id -> turns.getOrDefault(id, 0)));
  }

  /** After the last it starts again. Empty if there is nobody to ask, or it is too soon to know. */
  Optional<ReplicaId> next() {
    if (changes.take()) relist();
    var neighbourhood = context.neighbourhood();
    if (untried.isEmpty() && neighbourhood.isSettled()) {
      var keepers = Peers.of(context.self(), lane, neighbourhood.heard());
      neighbours.stream().filter(id -> keepers.get(id) != null).forEach(untried::add);
      untried.addAll(remote);
    }
    return Optional.ofNullable(untried.poll());
  }

  /** The same, passing over the neighbours. */
  Optional<ReplicaId> nextRemote() {
    if (changes.take()) relist();
    untried.removeAll(neighbours);
    if (untried.isEmpty()) untried.addAll(remote);
    return Optional.ofNullable(untried.poll());
  }

  /** The same, passing over the other regions. */
  Optional<ReplicaId> nextNeighbour() {
    untried.removeAll(remote);
    return next().filter(neighbours::contains);
  }

  int countRemote() {
    return remote.size();
  }

  /** The next search starts with the neighbours again, since they cost no copy between regions. */
  void helped(ReplicaId donor) {
    if (remote.remove(donor)) remote.addFirst(donor);
    untried.clear();
  }
}
