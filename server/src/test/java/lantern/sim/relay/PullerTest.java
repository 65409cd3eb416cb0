package lantern.sim.relay;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.base.log.Entry;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import org.junit.jupiter.api.Test;

/** Who pulls a lane into a region, and what the others get, while replicas fail. */
class PullerTest {
  private static final int FEED = 2_000;

  @Test
  void aStandbyTakesOverFromAFrozenPuller() {
    var feeds = new Feeds(Settings.of(1, 3)).load(FEED);
    var region = feeds.world.in(VIRGINIA);
    region.getFirst().process.pause();

    assertBelow(1800, feeds.worstLagMillis(region.subList(1, 3), 4));

    region.getFirst().process.resume();
    assertEquals(List.of(LISBON, LISBON), feeds.run(5).parents(VIRGINIA));
  }

  @Test
  void aRollingRestartSendsNoSecondCopy() {
    var feeds = new Feeds(Settings.of(3, 3, 3)).load(FEED);
    var world = feeds.world;
    for (var machine : world.machines) {
      var process = machine.process;
      process.input(() -> process.replica.drain(process.nowNanos()));
      var took = world.runUntil("drained", () -> process.replica.isDrained(process.nowNanos()));
      assertBelow(3000, took.toMillis());
      machine.kill().start();
      world.runUntil("ready", () -> world.isWell(machine));
      feeds.run(3);
    }

    assertEquals(0, world.relayJudge.secondCopies());
    assertEquals(List.of(LISBON, LISBON), feeds.parents(OREGON));
  }

  /** Its parent answers all the while. So it is when the missing entries have been trimmed. */
  @Test
  void aPullerThatResignsDoesNotWaitForEverForPiecesThatNeverCome() {
    var feeds = new Feeds(Settings.of(1, 2).withLanes(1)).load(40_000);
    var world = feeds.world;
    var region = world.in(VIRGINIA);
    int first = region.getFirst().process.report().relay().feeds().isEmpty() ? 1 : 0;
    var process = region.get(first).process;
    world.wires.path(world.in(LISBON).getFirst(), process.machine).carriedBytes = 600;

    process.input(() -> process.replica.drain(process.nowNanos()));

    assertBelow(1000, feeds.run(15).worstLagMillis(List.of(region.get(1 - first)), 2));
  }

  /** While it cannot read its disk it sends them nothing, and nobody else has what they lack. */
  @Test
  void followersStayWithAPullerThatIsSlowToServeThem() {
    var usual = Settings.of(1, 2);
    var feeds = new Feeds(new Settings(usual.replicas(), 1, usual.retention(), true, true, false));
    var world = feeds.world;
    var region = feeds.load(FEED).world.in(VIRGINIA);
    int first = region.getFirst().process.report().relay().feeds().isEmpty() ? 1 : 0;
    var puller = region.get(first);
    var follower = region.get(1 - first).kill();
    feeds.run(10);
    Runnable mend = puller.hangReads();
    follower.start();
    feeds.run(5);

    mend.run();

    assertBelow(1000, feeds.run(2).worstLagMillis(List.of(follower), 1));
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void ofASplitRegionOnlyTheMajorityIsFed() {
    var feeds = new Feeds(Settings.of(1, 5, 1)).load(FEED);
    var world = feeds.world;
    var minority = world.in(VIRGINIA).subList(0, 2);
    var majority = world.in(VIRGINIA).subList(2, 5);
    var heal = world.cut(minority, majority);
    long copies = feeds.run(5).world.relayJudge.secondCopies();

    assertBelow(600, feeds.worstLagMillis(majority, 15));
    assertTrue(minority.stream().allMatch(feeds::isCutOff));

    heal.run();
    assertBelow(1000, feeds.run(4).worstLagMillis(world.in(VIRGINIA), 2));
    assertEquals(copies, world.relayJudge.secondCopies());
  }

  @Test
  void aStandbyThatWasLatelyCutOffTakesOverAtOnce() {
    var feeds = new Feeds(Settings.of(1, 3).withLanes(3)).load(FEED);
    var world = feeds.world;
    var region = world.in(VIRGINIA);
    for (int victim = 0; victim < 3; victim++) {
      var outcast = region.get((victim + 2) % 3);
      var heal =
          world.cut(List.of(outcast), region.stream().filter(it -> !it.equals(outcast)).toList());
      feeds.run(4);
      outcast.kill();
      heal.run();
      outcast.start();
      feeds.run(5);
      region.get(victim).kill();

      assertBelow(800, feeds.worstLagMillis(region.stream().filter(Machine::isUp).toList(), 4));
      world.settle().runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void ofTwoEqualSidesOneGetsEveryLane() {
    var feeds = new Feeds(Settings.of(1, 2)).load(FEED);
    var region = feeds.world.in(VIRGINIA);
    feeds.world.cut(region.subList(0, 1), region.subList(1, 2));

    assertBelow(600, feeds.run(5).worstLagMillis(region.subList(0, 1), 5));
    assertTrue(feeds.isCutOff(region.getLast()));
  }

  @Test
  void aLoneSurvivorIsStillFed() {
    var feeds = new Feeds(Settings.of(1, 5));
    var region = feeds.world.in(VIRGINIA);
    region.subList(0, 4).forEach(Machine::cutPower);

    assertBelow(600, feeds.run(5).worstLagMillis(region.subList(4, 5), 2));
  }

  @Test
  void aPullerWithNoWayOutOfTheRegionStandsAside() {
    var feeds = new Feeds(Settings.of(1, 3));
    var region = feeds.world.in(VIRGINIA);
    feeds.world.cut(region.subList(0, 2), feeds.world.in(LISBON));

    assertBelow(1000, feeds.run(12).worstLagMillis(region, 30));
  }

  @Test
  void aReplicaThatCannotHearThePullerIsFedThroughAnother() {
    var feeds = new Feeds(Settings.of(1, 3)).load(FEED);
    var region = feeds.world.in(VIRGINIA);
    feeds.world.cut(region.subList(0, 1), region.subList(1, 2));

    assertBelow(600, feeds.run(3).worstLagMillis(region, 5));
    assertEquals(List.of(LISBON, LISBON), feeds.parents(VIRGINIA));
    assertEquals(0, feeds.world.relayJudge.secondCopies());
  }

  @Test
  void aLargeRegionIsFedWhileSomeOfItLosesPower() {
    var feeds = new Feeds(Settings.of(1, 16).withLanes(1));
    var region = feeds.world.in(VIRGINIA);
    assertBelow(500, feeds.worstLagMillis(region, 1));

    region.subList(9, 12).forEach(Machine::cutPower);

    assertBelow(1300, feeds.worstLagMillis(region.stream().filter(Machine::isUp).toList(), 3));
  }

  @Test
  void aHomeWithoutAMajorityIsCutOff() {
    var feeds = new Feeds(Settings.of(3, 3));
    var reader = feeds.world.in(VIRGINIA).getLast();
    assertFalse(feeds.isCutOff(reader));

    feeds.world.in(LISBON).subList(1, 3).forEach(Machine::kill);

    assertTrue(feeds.run(3).isCutOff(reader));
  }

  @Test
  void aRegionThatMissedTheRetentionGetsTheHeads() {
    var settings = Settings.of(1, 3).withRetention(Duration.ofSeconds(2), Duration.ofSeconds(6));
    var feeds = new Feeds(settings).load(FEED);
    var heal = feeds.cut(LISBON, VIRGINIA);
    feeds.run(60);
    heal.run();

    assertBelow(600, feeds.run(4).worstLagMillis(feeds.world.in(VIRGINIA), 1));
    // Both homes have two lanes, and each replica lacks those of the other.
    assertEquals(8, feeds.world.counts.get("lanes copied whole, past trimmed entries"));
  }

  @Test
  void aHomeThatLostEverythingReplacesTheLaneEverywhere() {
    var feeds = new Feeds(Settings.of(1, 3, 3));
    var before = newest(feeds, LISBON);
    feeds.cut(LISBON, OREGON);
    feeds.world.judge.historyIsLost = true;
    feeds.world.in(LISBON).getFirst().wipe().start();

    assertOneNewEpoch(feeds.run(10), before);
  }

  @Test
  void aHomeThatWentBackInTimeIsMadeToChangeItsEpoch() {
    var feeds = new Feeds(Settings.of(1, 3, 3));
    var lisbon = feeds.world.in(LISBON).getFirst();
    var backup = lisbon.snapshot();
    var before = newest(feeds.run(20), LISBON);
    feeds.world.judge.historyIsLost = true;
    lisbon.restore(backup).start();

    assertOneNewEpoch(feeds.run(10), before);
  }

  private static void assertOneNewEpoch(Feeds feeds, Entry before) {
    var after = newest(feeds, LISBON);
    assertNotEquals(before.epoch(), after.epoch());
    assertEquals(after.epoch(), newest(feeds, VIRGINIA).epoch());
    assertEquals(after.epoch(), newest(feeds, OREGON).epoch());
    assertBelow(600, feeds.worstLagMillis(feeds.world.machines, 1));
  }

  private static Entry newest(Feeds feeds, int region) {
    var lane = feeds.world.topology.lanes(feeds.home).getFirst();
    return feeds.world.in(region).getLast().process.lane(lane).committed();
  }
}
