package lantern.base.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopologyTest {
  private static final Layout LAYOUT = new Layout(16, 32, 3, 16, 6);

  @Test
  void aRegionHasTwoColumnsFromSixteenAndFourFromThirtyTwo() {
    var topology = of(15, 16, 31, 32);
    assertEquals(
        List.of(1, 2, 2, 4),
        topology.regions().stream().map(region -> topology.columns(region).size()).toList());
  }

  @Test
  void aRegionThatIsAloneHasOne() {
    var topology = of(40);
    assertEquals(List.of(Column.ALL), topology.columns(topology.regions().getFirst()));
  }

  @Test
  void columnsAreEvenAndLieInEveryZoneThatTheConfigTakesInTurn() {
    var topology = of(40, 3);
    var replicas = topology.replicas(topology.regions().getFirst());
    var sizes = replicas.stream().collect(groupingBy(topology::presumedColumn, counting()));
    assertEquals(List.of(10L, 10L, 10L, 10L), List.copyOf(sizes.values()));
    for (int zones = 2; zones <= 4; zones++) {
      var places = new HashSet<String>();
      for (var id : replicas) {
        places.add(topology.presumedColumn(id) + " in " + replicas.indexOf(id) % zones);
      }
      assertEquals(4 * zones, places.size());
    }
  }

  @Test
  void ofFortyNoneIsFirstForTwoForeignLanesAndEachLanesKeepersComeFirst() {
    var topology = of(40, 40, 40, 40, 40);
    for (var region : topology.regions()) {
      var pullers = new HashSet<ReplicaId>();
      for (var lane : topology.lanes()) {
        if (lane.home().equals(region)) continue;
        var order = topology.preferenceOrder(region, lane);
        assertEquals(Set.copyOf(topology.replicas(region)), Set.copyOf(order));
        assertTrue(pullers.add(order.getFirst()));
        for (var id : order.subList(0, 10)) {
          assertTrue(topology.presumedColumn(id).keeps(lane.number()));
        }
      }
    }
  }

  @Test
  void narrowingTakesNewBarsAndLiftsNone() {
    var topology = of(1, 1, 1);
    var regions = topology.regions();
    var home = regions.getFirst();
    topology.become(keeping(topology, home, regions.get(1)), 0);

    topology.narrowTo(keeping(topology, home, regions.get(2)), 0);

    assertEquals(List.of(home), topology.regionsKeeping(home));
    assertEquals(regions, topology.regionsKeeping(regions.get(1)));
  }

  private static Topology keeping(Topology all, Region home, Region keeper) {
    var residency = new Residency(Map.of(home, Set.of(keeper)), Set.of());
    return new Topology(all.byRegion(), all.laneCounts(), LAYOUT, residency);
  }

  private static Topology of(int... sizes) {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    for (int size : sizes) {
      String name = "region" + regions.size();
      regions.put(
          new Region(name),
          IntStream.rangeClosed(1, size).mapToObj(i -> new ReplicaId(name + "-" + i)).toList());
    }
    return new Topology(regions, Topology.LANES_PER_HOME, LAYOUT);
  }
}
