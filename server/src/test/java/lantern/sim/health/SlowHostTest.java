package lantern.sim.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.health.HealthTest.duties;
import static lantern.sim.health.HealthTest.stutter;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import lantern.replication.consensus.GroupReport;
import lantern.replication.health.Stall;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SlowHost;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Hosts that never pause for long, but are steadily slower than their neighbours. */
class SlowHostTest {
  /** Under the 50 ms from which a gap between turns is a pause. */
  private static final Duration SLICE = ofMillis(25);

  /** Applying at this pace leaves a replica a second or two behind. */
  private static final long CRAWL_NANOS = ofSeconds(1).toNanos();

  private Feeds feeds;
  private World world;
  private List<Machine> region;

  private void begin(int replicas) {
    begin(replicas, 4);
  }

  private void begin(int replicas, int lanes) {
    feeds = new Feeds(Settings.of(1, replicas).withLanes(lanes)).load(2_000);
    world = feeds.world;
    region = world.in(VIRGINIA);
  }

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void itHasNoDutyFromFiveSecondsOnUntilItIsQuickAgain() {
    begin(3);
    var slow = region.getFirst();
    Runnable mend = SlowHost.begin(slow, SLICE);

    feeds.run(5);
    for (int second = 0; second < 60; second++) {
      assertEquals(0, duties(slow));
      assertEquals(List.of(), unready());
      feeds.run(1);
    }
    assertEquals(Stall.PROCESSOR, slow.process.report().sickness());

    mend.run();
    assertBelow(15_000, world.runUntil("it has its share", () -> duties(slow) >= 2).toMillis());
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void soDoesOneThatIsOnlyALittleSlowWhereItsNeighboursHardlyWait() {
    begin(3);
    feeds.run(5);
    var slow = region.getFirst();

    SlowHost.begin(slow, ofMillis(8));

    feeds.run(5);
    assertEquals(0, duties(slow));
  }

  @Test
  void whenAllAreAsSlowNothingMoves() {
    for (int replicas : List.of(3, 5)) {
      begin(replicas);
      var before = List.of(terms(), region.stream().map(HealthTest::duties).toList());

      region.forEach(it -> SlowHost.begin(it, SLICE));
      feeds.run(30);

      assertEquals(before, List.of(terms(), region.stream().map(HealthTest::duties).toList()));
    }
  }

  @Test
  void norWhenTwoOfThreeAre() {
    begin(3);
    var before = List.of(terms(), region.stream().map(HealthTest::duties).toList());

    region.subList(0, 2).forEach(it -> SlowHost.begin(it, SLICE));
    feeds.run(30);

    assertEquals(before, List.of(terms(), region.stream().map(HealthTest::duties).toList()));
  }

  @Test
  void whenHalfAreSlowNoneOfThemLeadsAfterASecondNorPullsSoonAfter() {
    begin(16, 8);
    var slow = region.stream().filter(it -> it.number % 2 == 0).toList();

    slow.forEach(it -> SlowHost.begin(it, SLICE));
    feeds.run(1);

    assertEquals(slow, region.stream().filter(it -> it.process.replica.isSick()).toList());
    for (var lane : world.topology.lanes(slow.getFirst().region))
      assertFalse(slow.contains(world.leaders(lane).getFirst()));
    world.runFor(ofMillis(1500));
    assertEquals(0, slow.stream().mapToInt(HealthTest::duties).sum());
  }

  /** Each has a duty, which is all that makes it slow: by turns, and some far more than others. */
  @Test
  void aRegionThatItsDutiesSaturateDoesNotPassThemRound() {
    begin(16, 8);
    var before = List.of(terms(), region.stream().map(HealthTest::duties).toList());

    region.forEach(it -> saturate(it, ofMillis(20)));

    for (int second = 0; second < 30; second++) {
      feeds.run(1);
      assertEquals(before, List.of(terms(), region.stream().map(HealthTest::duties).toList()));
      assertEquals(List.of(), unready());
    }
  }

  @Test
  void norIfMostOfItsReplicasHaveNone() {
    assertSlowDutiesStay(16);
  }

  @Test
  void norInARegionWhoseLeadsAreCheapToMove() {
    assertSlowDutiesStay(15);
  }

  private void assertSlowDutiesStay(int replicas) {
    begin(replicas, 2);
    var before = terms();

    region.forEach(it -> SlowHost.busy(it, () -> ofMillis(2 + 60L * duties(it)).toNanos()));
    feeds.run(30);

    assertEquals(before, terms());
  }

  @Test
  void anHeirThatTwoDutiesStrainKeepsThem() {
    begin(16, 8);
    var slow = region.getFirst();
    for (var machine : region) {
      if (machine.equals(slow)) SlowHost.begin(machine, ofMillis(100));
      else SlowHost.busy(machine, () -> ofMillis(duties(machine) > 1 ? 9 : 2).toNanos());
    }

    feeds.run(30);

    assertEquals(List.of(slow), region.stream().filter(it -> it.process.replica.isSick()).toList());
  }

  @Test
  void aStallThatIsOverDoesNotHideAnother() {
    begin(3);
    stutter(region.subList(0, 1), 3000, 3500, 1);

    stutter(region.subList(1, 2), 300, 320, 5);

    assertEquals(Stall.PROCESSOR, region.get(1).process.report().sickness());
  }

  @Test
  void aLaneDoesNotGoBackIfThatEvensNothing() {
    world = World.running(Settings.of(5).withLanes(1), 1).runFor(ofSeconds(3));
    var lane = world.topology.lanes().getFirst();
    world.machines.getFirst().kill();
    world.leaders(lane).forEach(Machine::kill);
    var heir = world.runFor(ofSeconds(2)).leaders(lane);

    world.settle().runFor(ofSeconds(30));

    assertEquals(heir, world.leaders(lane));
  }

  @Test
  void aLeadGoesToOneOfTheQuickerHalf() {
    begin(5);
    var lane = world.topology.lanes(region.getFirst().region).getFirst();
    var leader = world.leaders(lane).getFirst();
    var heir =
        world.topology.preferenceOrder(lane.home(), lane).stream()
            .map(world::machine)
            .filter(it -> !it.equals(leader))
            .findFirst()
            .orElseThrow();
    SlowHost.busy(heir, ofMillis(10)::toNanos);
    world.runFor(ofMillis(1500));

    leader.process.input(() -> leader.process.replica.drain(leader.nowNanos()));
    feeds.run(1);

    assertFalse(heir.process.replica.isSick());
    assertFalse(List.of(leader, heir).contains(world.leaders(lane).getFirst()));
  }

  @Test
  void aLeaderThatIsStoppingHandsOverToTheSickIfNobodyIsWell() {
    begin(3);
    stutter(region.subList(0, 1), 500, 3000, 1);
    stutter(region.subList(1, 2), 500, 3000, 1);
    var last = region.getLast().process;
    assertEquals(8, duties(last.machine));

    last.input(() -> last.replica.drain(last.nowNanos()));
    feeds.run(1);

    assertTrue(last.report().groups().stream().noneMatch(it -> last.host.id.equals(it.leader())));
  }

  @Test
  void oneThatStaysBehindSendsViewersAwayUntilItKeepsUp() {
    begin(3);
    var slow = region.getFirst();
    slow.applyNanos = CRAWL_NANOS;

    assertBelow(4000, world.runUntil("it is not ready", () -> !slow.process.isReady()).toMillis());
    assertEquals(Stall.BEHIND.advice(), slow.process.report().notReady());
    assertTrue(slow.process.replica.dismissals().viewersPerSecond() > 0);
    feeds.run(20);
    assertEquals(List.of(slow), unready());

    slow.applyNanos = 0;
    assertBelow(12_000, world.runUntil("it is ready", slow.process::isReady).toMillis());
    assertEquals(0, slow.process.replica.dismissals().viewersPerSecond());
  }

  /** As its collector's pauses are on a sixtieth of a processor. They outlast its connections. */
  @Test
  void soDoesOneThatHardlyRuns() {
    begin(3);
    var slow = region.getFirst();
    SlowHost.begin(slow, ofSeconds(4));
    world.runUntil("its first pause ends", () -> !slow.process.isPaused());

    var took =
        world.runUntil(
            "viewers go", () -> slow.process.replica.dismissals().viewersPerSecond() > 0);

    assertBelow(4000, took.toMillis());
  }

  @Test
  void oneSecondOfRunningIsEnoughForThat() {
    begin(3);
    var slow = region.getFirst();
    slow.slowThreads(ofSeconds(4).toNanos());
    stutter(List.of(slow), 3000, 3000, 1);

    var took =
        world.runUntil(
            "viewers go", () -> slow.process.replica.dismissals().viewersPerSecond() > 0);

    assertBelow(4000, 3000 + took.toMillis());
  }

  @Test
  void andItIsNotReadyAgainWhileItIsFarBehind() {
    begin(3);
    var slow = region.getLast();
    slow.slowThreads(ofSeconds(4).toNanos());
    BooleanSupplier keepsViewers =
        () -> slow.process.isReady() || slow.process.replica.dismissals().viewersPerSecond() == 0;
    world.runUntil("viewers go", () -> !keepsViewers.getAsBoolean());

    for (int pause = 0; pause < 20; pause++) {
      stutter(List.of(slow), 3000, 3000, 1);
      assertFalse(world.time.run(ofMillis(20 + 40 * (pause % 4)).toNanos(), keepsViewers));
    }
  }

  @Test
  void soDoesOneWhoseLanesKeepUpWhileItsViewersDoNotUntilItIsQuickAgain() {
    begin(3);
    region.forEach(it -> keepViewersBehind(it, ofMillis(500)));
    var slow = region.getFirst();
    keepViewersBehind(slow, ofSeconds(3));
    assertAllStayReady(10);

    Runnable mend = SlowHost.begin(slow, ofMillis(15));

    assertBelow(5000, world.runUntil("it is not ready", () -> !slow.process.isReady()).toMillis());
    assertTrue(slow.process.replica.dismissals().viewersPerSecond() > 0);
    slow.process.replica.watchViewers(OptionalLong::empty);
    feeds.run(30);
    assertEquals(List.of(slow), unready());
    mend.run();
    assertBelow(10_000, world.runUntil("it is ready", slow.process::isReady).toMillis());
  }

  @Test
  void aStarvedOneDoesNotWaitUntilItsViewersLagTwiceTheDistance() {
    begin(3);
    region.forEach(it -> keepViewersBehind(it, ofMillis(650)));
    var slow = region.getFirst();
    keepViewersBehind(slow, ofMillis(1250));
    assertAllStayReady(10);

    SlowHost.begin(slow, ofMillis(40));

    assertBelow(3000, world.runUntil("it is not ready", () -> !slow.process.isReady()).toMillis());
  }

  @Test
  void itsLagStaysNearTheTruthThoughItIsNeverLevel() {
    begin(3);
    region.getFirst().applyNanos = ofMillis(30).toNanos();

    assertBelow(900, feeds.worstLagMillis(region.subList(0, 1), 10));
  }

  @Test
  void atMostAQuarterOfARegionIsUnreadyForBeingBehind() {
    begin(9);
    region.subList(5, 9).forEach(it -> it.applyNanos = CRAWL_NANOS);

    for (int step = 0; step < 400; step++) {
      world.runFor(ofMillis(50));
      assertTrue(unready().size() <= 2, unready().toString());
    }
    assertEquals(2, unready().size());
  }

  @Test
  void andAtMostHalfIfTheyAreStarved() {
    begin(9);
    region.forEach(it -> keepViewersBehind(it, ofMillis(500)));

    // In two waves, since a replica is behind only while most of its neighbours do better.
    for (var wave : List.of(region.subList(0, 4), region.subList(4, 6))) {
      wave.forEach(it -> SlowHost.begin(it, SLICE));
      wave.forEach(it -> keepViewersBehind(it, ofSeconds(3)));
      for (int step = 0; step < 100; step++) {
        world.runFor(ofMillis(50));
        assertTrue(unready().size() <= 4, unready().toString());
      }
      wave.forEach(it -> keepViewersBehind(it, ofMillis(500)));
      feeds.run(3);
    }
    assertEquals(region.subList(0, 4), unready());
  }

  @Test
  void noViewerIsSentAwayUnlessMostReplicasWouldDoBetter() {
    begin(3);
    region.getLast().kill();
    region.getFirst().applyNanos = CRAWL_NANOS;

    assertAllStayReady(20);
  }

  @Test
  void norForALagThatTheRegionShares() {
    begin(3);
    Runnable heal = world.isolate(region);
    assertAllStayReady(10);

    heal.run();

    assertAllStayReady(10);
  }

  @Test
  void norAfterAPauseOrASplitFromWhichItCatchesUp() {
    begin(3);
    stutter(region.subList(0, 1), 5000, 5001, 1);
    assertAllStayReady(5);
    Runnable heal = world.cut(region.subList(0, 1), region.subList(1, 3));
    assertAllStayReady(10);

    heal.run();

    assertAllStayReady(10);
  }

  /** For each duty its threads wait from 1 to 10 times so long, drawn anew every second or so. */
  private void saturate(Machine machine, Duration least) {
    long waitNanos = (long) (least.toNanos() * Math.pow(10, world.random.nextDouble()));
    Runnable end = SlowHost.busy(machine, () -> 2_000_000 + waitNanos * duties(machine));
    world.time.after(
        world.random.nextLong(ofSeconds(2).toNanos()),
        () -> {
          end.run();
          saturate(machine, least);
        });
  }

  private static void keepViewersBehind(Machine machine, Duration lag) {
    machine.process.replica.watchViewers(() -> OptionalLong.of(machine.nowNanos() - lag.toNanos()));
  }

  private void assertAllStayReady(int seconds) {
    for (int step = 0; step < 20 * seconds; step++) {
      world.runFor(ofMillis(50));
      assertEquals(List.of(), unready());
    }
  }

  private List<Machine> unready() {
    return world.machines.stream().filter(it -> it.isUp() && !it.process.isReady()).toList();
  }

  private List<Long> terms() {
    return region.getLast().process.report().groups().stream().map(GroupReport::term).toList();
  }
}
