package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import org.junit.jupiter.api.Test;

/** A home of one lane, whose pullers follow the plan at once. */
class SplitTest {
  private static final long RATE = 1_000_000;
  private static final List<Region> REGIONS =
      Stream.of("a", "b", "c", "d").map(Region::new).toList();
  private static final Region HOME = REGIONS.getFirst();
  private static final Region FAR = REGIONS.getLast();

  private final Topology topology = topology();
  private final Map<Region, Region> parents = new HashMap<>();
  private Planner planner = new Planner(topology, RoutePlan.NONE, 0);
  private long nowNanos;

  @Test
  void aLaneLeavesAFullLinkOneStripeAtATime() {
    var plan = untilSomethingMoves(true);

    assertEquals(List.of(), plan.routes());
    assertEquals(FAR, plan.splits().getFirst().region());
    assertEquals(7, Collections.frequency(plan.splits().getFirst().sources(), HOME));
  }

  @Test
  void itLeavesWholeWhileSomeReplicaMayNotKnowStripes() {
    var plan = untilSomethingMoves(false);

    assertEquals(List.of(), plan.splits());
    assertEquals(FAR, plan.routes().getFirst().region());
  }

  @Test
  void aNewPlannerKeepsTheSplit() {
    var plan = untilSomethingMoves(true);
    planner = new Planner(topology, plan, nowNanos);

    assertEquals(plan.splits(), round(true, (_, _) -> false).splits());
  }

  @Test
  void noRegionWaitsForOneThatWaitsForIt() {
    int splits = 0;
    for (long seed = 0; seed < 100; seed++) {
      planner = new Planner(topology, RoutePlan.NONE, nowNanos);
      parents.clear();
      var random = new SplittableRandom(seed);
      for (int round = 0, full = 0; round < 100; round++) {
        if (round % 20 == 0) full = random.ints(2).reduce(-1, (one, other) -> one & other);
        int links = full;
        var plan =
            round(
                true,
                (from, to) ->
                    ((links >> (4 * REGIONS.indexOf(from) + REGIONS.indexOf(to))) & 1) == 1);
        splits += plan.splits().size();
        assertFalse(new Forest(trees(plan)).hasLoop(), plan.toString());
      }
    }
    assertTrue(splits > 1000, splits + " splits");
  }

  @Test
  void eachStripeHasAnEqualShareOfThePositions() {
    var stripes = Stream.iterate(1L << 40, it -> it + 1).limit(8).map(Split::stripeOf);
    assertEquals(List.of(0, 4, 2, 6, 1, 5, 3, 7), stripes.toList());
  }

  private int[][] trees(RoutePlan plan) {
    int[][] trees = new int[Split.STRIPES][REGIONS.size()];
    for (int stripe = 0; stripe < trees.length; stripe++) {
      for (var region : REGIONS)
        trees[stripe][REGIONS.indexOf(region)] =
            REGIONS.indexOf(parents.getOrDefault(region, HOME));
      for (var split : plan.splits())
        trees[stripe][REGIONS.indexOf(split.region())] =
            REGIONS.indexOf(split.sources().get(stripe));
    }
    return trees;
  }

  private RoutePlan untilSomethingMoves(boolean maySplit) {
    return Stream.generate(() -> round(maySplit, (from, to) -> from.equals(HOME) && to.equals(FAR)))
        .limit(50)
        .filter(it -> !it.routes().isEmpty() || !it.splits().isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private RoutePlan round(boolean maySplit, BiPredicate<Region, Region> isFull) {
    var surveys = new LinkedHashMap<Region, Survey>();
    for (var to : REGIONS) {
      var parent = parents.getOrDefault(to, HOME);
      var inflows = new LinkedHashMap<Region, LinkSample>();
      for (var from : REGIONS) {
        if (from.equals(to)) continue;
        inflows.put(
            from,
            isFull.test(from, to)
                ? new LinkSample(50, RATE / 2, 80, true, 0)
                : new LinkSample(50, from.equals(parent) ? RATE : 0, 0, false, 0));
      }
      var feeds = Map.of(topology.lanes(HOME).getFirst(), new LaneFeed(parent, RATE, RATE, 100));
      surveys.put(to, new Survey(inflows, feeds, 0, Map.of()));
    }
    nowNanos += MILLISECONDS.toNanos(100);
    var plan = planner.plan(surveys, maySplit, nowNanos);
    plan.routes().forEach(route -> parents.put(route.region(), route.advised()));
    return plan;
  }

  private static Topology topology() {
    var replicas = new LinkedHashMap<Region, List<ReplicaId>>();
    for (var region : REGIONS) replicas.put(region, List.of(new ReplicaId(region + "-1")));
    return new Topology(replicas, 1);
  }
}
