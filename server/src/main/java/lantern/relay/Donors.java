package lantern.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import lantern.cluster.LaneId;
import lantern.cluster.ReplicaId;

/**
 * The order in which replicas are asked for a lane's damaged entries. One that cannot be reached
 * costs a timeout, so silent neighbours are left out, and the other regions take turns.
 */
final class Donors {
  private final Context context;
  private final List<ReplicaId> neighbours;

  /** Those of other regions. The last one that helped comes first. */
  private final List<ReplicaId> remote = new ArrayList<>();

  private final Queue<ReplicaId> untried = new ArrayDeque<>();

  Donors(Context context, LaneId lane) {
    this.context = context;
    var topology = context.topology();
    neighbours = new ArrayList<>(topology.preferenceOrder(context.region(), lane).reversed());
    neighbours.remove(context.self());
    for (var region : topology.regions()) {
      if (!region.equals(context.region())) remote.addAll(topology.replicas(region));
    }
    remote.sort(
        Comparator.comparingInt(id -> topology.replicas(topology.regionOf(id)).indexOf(id)));
  }

  /** After the last it starts again. Empty if there is nobody to ask, or it is too soon to know. */
  Optional<ReplicaId> next() {
    var neighbourhood = context.neighbourhood();
    if (untried.isEmpty() && neighbourhood.isSettled()) {
      untried.addAll(neighbours);
      untried.removeAll(neighbourhood.silent());
      untried.addAll(remote);
    }
    return Optional.ofNullable(untried.poll());
  }

  /** The next search starts with the neighbours again, since they cost no copy between regions. */
  void helped(ReplicaId donor) {
    if (remote.remove(donor)) remote.addFirst(donor);
    untried.clear();
  }
}
