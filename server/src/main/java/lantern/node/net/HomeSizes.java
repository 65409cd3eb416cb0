package lantern.node.net;

import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.ColumnOrder;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * How many lanes a process gives each home that it knows, for its greeting. Two that differ would
 * look for one topic in different lanes, so they must not talk.
 *
 * @param homes empty from a release before 0.6.0
 */
record HomeSizes(List<Home> homes) {
  static final HomeSizes UNSTATED = new HomeSizes(List.of());

  private static final int NO_PLACE = -1;

  /**
   * The names themselves would not fit a greeting.
   *
   * @param place in the {@link ColumnOrder}
   */
  record Home(int nameHash, int lanes, int place) {}

  static HomeSizes of(Topology topology) {
    var counts = topology.laneCounts();
    var places = counts.order().places();
    return new HomeSizes(
        topology.regions().stream()
            .map(
                home ->
                    new Home(
                        home.name().hashCode(),
                        counts.of(home),
                        places.getOrDefault(home, NO_PLACE)))
            .toList());
  }

  static HomeSizes read(WireReader in) {
    return new HomeSizes(
        in.list(
            () ->
                new Home(
                    in.int32(), in.below(Integer.MAX_VALUE), in.below(Integer.MAX_VALUE) - 1)));
  }

  WireWriter write(WireWriter out) {
    return out.list(
        homes, home -> out.int32(home.nameHash).number(home.lanes).number(home.place + 1));
  }

  /** What an operator must mend, if these contradict this process's own. */
  Optional<String> conflictWith(Topology topology) {
    for (var home : topology.regions()) {
      int own = topology.laneCounts().of(home);
      var theirs = countsOf(home);
      if (theirs.isEmpty() || theirs.contains(own)) continue;
      return Optional.of(
          "whose `lanes` for %s is %d, not %d; give every config file the count that %1$s formed with"
              .formatted(home, theirs.getFirst(), own));
    }
    var theirs = orderAmong(topology.regions());
    return theirs
        .homeThatDiffersIn(topology)
        .map(
            home ->
                "whose file puts the lanes of %s in other columns; list the regions in the same order in every config file, with the same `column_order`"
                    .formatted(home));
  }

  private ColumnOrder orderAmong(List<Region> regions) {
    var places = new HashMap<Region, Integer>();
    for (var region : regions) {
      var named = homes.stream().filter(it -> it.nameHash == region.name().hashCode()).toList();
      if (named.size() == 1 && named.getFirst().place != NO_PLACE) {
        places.put(region, named.getFirst().place);
      }
    }
    return new ColumnOrder(places);
  }

  private List<Integer> countsOf(Region home) {
    if (homes.isEmpty()) return List.of(LaneCounts.UNSTATED.of(home));
    int hash = home.name().hashCode();
    return homes.stream().filter(it -> it.nameHash == hash).map(Home::lanes).toList();
  }
}
