package lantern.node.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import lantern.base.cluster.Column;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.replication.consensus.Consensus;

/**
 * A lane for each that the region keeps. It follows the topology before any other core does, so
 * each of those finds the lanes of a new home here.
 */
final class ListedLanes {
  /** In the topology's order. It changes in place, like the next. */
  final List<Lane> all = new ArrayList<>();

  final Map<LaneId, Lane> byId = new HashMap<>();
  private final Set<LaneId> everListed = new HashSet<>();
  private final Topology topology;
  private final Region region;
  private final Column column;
  private final Function<LaneId, Lane> open;

  ListedLanes(Topology topology, Region region, Column column, Function<LaneId, Lane> open) {
    this.topology = topology;
    this.region = region;
    this.column = column;
    this.open = open;
    topology.follow(this::relist);
  }

  List<Lane> home() {
    return all.stream().filter(lane -> lane.id().home().equals(region)).toList();
  }

  List<Lane> foreign() {
    return all.stream().filter(lane -> !lane.id().home().equals(region)).toList();
  }

  /** Each foreign lane's part of a budget, among those of this replica's column. */
  long shareOf(long bytes) {
    return bytes
        / Math.max(1, foreign().stream().filter(it -> column.keeps(columnIndex(it.id()))).count());
  }

  int columnIndex(LaneId foreign) {
    return topology.columnIndex(region, foreign);
  }

  /** Those that vote in any home, as far as the lanes that are kept here show. */
  Set<ReplicaId> voters() {
    return all.stream()
        .flatMap(lane -> Consensus.votersOf(lane).stream())
        .collect(Collectors.toSet());
  }

  private void relist() {
    // A crash may have come before a deletion, or the home may have been unlisted at the start.
    for (var id : topology.lanes())
      if (everListed.add(id) && !topology.keeps(region, id.home())) delete(open.apply(id));
    for (var lane : all) {
      if (topology.keeps(region, lane.id().home())) continue;
      byId.remove(lane.id());
      delete(lane);
    }
    all.clear();
    topology.lanesKeptIn(region).forEach(id -> all.add(byId.computeIfAbsent(id, this::open)));
  }

  private static void delete(Lane lane) {
    lane.disown();
    if (lane.isKept()) lane.letGo();
  }

  private Lane open(LaneId id) {
    var lane = open.apply(id);
    if (!id.home().equals(region) && !column.keeps(columnIndex(id))) lane.disown();
    return lane;
  }
}
