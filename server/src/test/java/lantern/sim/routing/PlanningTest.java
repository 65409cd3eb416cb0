package lantern.sim.routing;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.MUMBAI;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import lantern.KnownBug;
import lantern.sim.Delays;
import lantern.sim.Feeds;
import lantern.sim.Figures;
import lantern.sim.Machine;
import lantern.sim.Recovery;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/**
 * The planner finds the room, and then leaves the lanes alone. {@link Recovery} has random cases.
 */
class PlanningTest {
  private static final int FEED = 600_000;
  private static final int LANES = 8;
  private static final double[] EVEN = {1, 1, 1, 1, 1, 1, 1, 1};

  private final Feeds feeds = fiveRegions(1);
  private final World world = feeds.world;
  private final List<Machine> away = world.machines.subList(1, 5);

  @Test
  void aHomeWithAFullEgressRecoversFromAShortOutage() {
    feeds.loadLanes(LISBON, FEED, EVEN);
    SharedCap.capEgress(world, world.in(LISBON), 5L * FEED / 2);
    long moves = feeds.run(12).routeChanges(SYDNEY);
    var heal = world.isolate(world.in(LISBON));
    feeds.run(3);
    heal.run();

    assertBelow(1000, feeds.run(8).worstLagMillis(away, 5));
    assertBelow(LANES + 1, feeds.routeChanges(SYDNEY) - moves);
  }

  /** Two of the healed home's links are so thin that they queue again and again. */
  @Test
  void aThinLinksOwnQueueHoldsBackNoOtherLink() {
    assertBelow(100, Recovery.run(3180, false).get("hundredths of the time allowed"));
  }

  @Test
  void everyReplicaCanSayWhatIsFull() {
    feeds.loadLanes(LISBON, FEED, EVEN);
    SharedCap.capEgress(world, world.in(LISBON), 2L * FEED);
    SharedCap.cap(world, world.in(VIRGINIA), world.in(SYDNEY), FEED / 4);
    feeds.run(12);

    for (var machine : world.machines) {
      var found = RelayJudge.relay(machine).report().bottlenecks();
      var egress = found.stream().filter(it -> it.from().equals(feeds.home)).findFirst().get();
      assertNull(egress.to());
      assertEquals(1.6 * FEED, (double) egress.capacity(), 0.4 * FEED);
    }
  }

  @Test
  void twoHomesBurstWhileEveryEgressIsCapped() {
    var bursts = LongStream.rangeClosed(1, 5).mapToObj(PlanningTest::burstOfTwoHomes).toList();

    new Figures(bursts.stream().mapToLong(Burst::laterLagMillis)).assertBelow(1000, 2000);
    new Figures(bursts.stream().mapToLong(Burst::p99Millis)).assertBelow(2000, 4000);
  }

  @KnownBug("routing-misses-its-aims")
  @Test
  void andEverySeedMeetsBothAims() {
    for (long seed = 1; seed <= 12; seed++) {
      var burst = burstOfTwoHomes(seed);

      assertBelow(1000, burst.laterLagMillis());
      assertBelow(2000, burst.p99Millis());
    }
  }

  private record Burst(long laterLagMillis, long p99Millis) {}

  private static Burst burstOfTwoHomes(long seed) {
    var feeds = fiveRegions(seed);
    var world = feeds.world;
    var away = world.machines.subList(1, 5);
    for (int home = LISBON; home <= SYDNEY; home++) {
      feeds.loadLanes(home, FEED / 2, EVEN);
      SharedCap.capEgress(world, world.in(home), 9L * FEED);
    }
    assertEquals(0, feeds.run(8).routeChanges(SYDNEY));
    var delays = new Delays(world, feeds.home);
    long fromNanos = world.time.nowNanos();
    feeds.loadLanes(LISBON, 2 * FEED, EVEN);
    feeds.loadLanes(MUMBAI, 2 * FEED, EVEN);

    return new Burst(
        feeds.run(6).worstLagMillis(away, 4),
        delays.worstP99Millis(away, fromNanos, fromNanos + 8_000_000_000L));
  }

  private static Feeds fiveRegions(long seed) {
    return Feeds.justStarted(Settings.of(1, 1, 1, 1, 1).withLanes(LANES), seed);
  }

  @Test
  void theOthersPlanOnWhenThePlannersRegionIsCutOff() {
    feeds.loadLanes(OREGON, FEED, EVEN);
    assertTrue(Feeds.isPlanner(feeds.run(3).world.in(LISBON).getFirst()));
    world.isolate(world.in(LISBON));
    SharedCap.capEgress(world, world.in(OREGON), 2L * FEED);
    feeds.run(12);

    var oregon = world.topology.regions().get(OREGON);
    for (var machine : away) assertBelow(1000, feeds.lagMillis(machine, oregon));
  }

  @Test
  void aRegionThatCannotHearThePlannerGetsThePlanThroughAnother() {
    feeds.cut(LISBON, SYDNEY);
    feeds.loadLanes(OREGON, FEED, EVEN);
    SharedCap.cap(world, world.in(OREGON), world.in(SYDNEY), FEED / 10);
    feeds.run(10);

    var sydney = world.in(SYDNEY).getFirst();
    var oregon = world.topology.regions().get(OREGON);
    var direct =
        RelayJudge.relay(sydney).report().feeds().stream()
            .filter(it -> it.lane().home().equals(oregon) && it.parent().equals(oregon));
    assertEquals(0, direct.count());
    assertEquals(1, world.machines.stream().filter(Feeds::isPlanner).count());
  }

  @Test
  void withNoTreeThatFitsALaneMovesAtMostTwiceAMinute() {
    feeds.loadLanes(LISBON, FEED / 2, EVEN);
    for (int from = LISBON; from <= SYDNEY; from++) {
      SharedCap.capEgress(world, world.in(from), FEED / 2);
    }
    long[] before = moves(feeds.run(30));
    long[] after = moves(feeds.run(120));

    for (int i = 0; i < after.length; i++) assertBelow(2 * 2 * LANES + 1, after[i] - before[i]);
  }

  @Test
  void aLaneThatIsHotterThanAnyLinkTakesSeveral() {
    feeds.loadLanes(LISBON, FEED, 50, 1, 1, 1, 1, 1, 1, 1);
    for (int from = LISBON; from < SYDNEY; from++) {
      SharedCap.cap(world, world.in(from), world.in(SYDNEY), 3L * FEED / 4);
    }
    long moves = feeds.run(20).routeChanges(SYDNEY);

    assertBelow(2000, feeds.worstLagMillis(away, 60));
    assertBelow(2 * LANES + 1, feeds.routeChanges(SYDNEY) - moves);
  }

  private static long[] moves(Feeds feeds) {
    return IntStream.rangeClosed(VIRGINIA, SYDNEY).mapToLong(feeds::routeChanges).toArray();
  }
}
