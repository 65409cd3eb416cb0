package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Layout;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Residency;
import lantern.base.cluster.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A home sends its lane straight to two regions, through an egress that has room for three. */
class PlannerTest {
  private static final long RATE = 100_000;
  private static final Region HOME = new Region("lisbon");
  private static final List<Region> REGIONS =
      List.of(HOME, new Region("virginia"), new Region("sydney"));

  @ParameterizedTest
  @CsvSource({"4000, 4000, 1", "100, 100, 0", "100, 4000, 0"})
  void aLaneIsChainedOnlyWhileItIsBehindEverywhere(long oneLag, long otherLag, int moves) {
    var plan = plan(Residency.ANYWHERE, oneLag, otherLag);
    assertEquals(moves, plan.routes().size(), plan.toString());
  }

  /** Sydney's file is stale, so it reports a feed. */
  @Test
  void anUnlistedRegionIsNeitherAParentNorALoad() {
    var plan = plan(new Residency(Map.of(HOME, Set.of(REGIONS.get(1))), Set.of()), 4000, 4000);
    assertEquals(List.of(), plan.routes());
    assertEquals(
        plan(Residency.ANYWHERE, 100, 100).bottlenecks().getFirst().load() / 2,
        plan.bottlenecks().getFirst().load());
  }

  private static RoutePlan plan(Residency residency, long oneLag, long otherLag) {
    var replicas = new LinkedHashMap<Region, List<ReplicaId>>();
    for (var region : REGIONS) replicas.put(region, List.of(new ReplicaId(region + "-1")));
    var topology = new Topology(replicas, LaneCounts.each(1), Layout.DEFAULT, residency);
    long[] lagMillis = {0, oneLag, otherLag};
    var surveys = new LinkedHashMap<Region, Survey>();
    for (var region : REGIONS) {
      var inflows = new LinkedHashMap<Region, LinkSample>();
      for (var from : REGIONS) {
        var sample = new LinkSample(50, from.equals(HOME) ? RATE : 0, 0, false, 0);
        if (!from.equals(region)) inflows.put(from, sample);
      }
      var feed = new LaneFeed(HOME, RATE, RATE, lagMillis[REGIONS.indexOf(region)]);
      var feeds = Map.of(topology.lanes(HOME).getFirst(), feed);
      surveys.put(region, new Survey(inflows, feeds, 0, Map.of()));
    }
    var egress = new RoutePlan.Bottleneck(HOME, null, 3 * RATE, 2 * RATE, false);
    var planner =
        new Planner(topology, new RoutePlan(List.of(), List.of(egress), List.of(), List.of()), 0);

    return planner.plan(surveys, true, MILLISECONDS.toNanos(250));
  }
}
