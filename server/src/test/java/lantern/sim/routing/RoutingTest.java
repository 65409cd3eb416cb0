package lantern.sim.routing;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.MUMBAI;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.sim.Feeds;
import lantern.sim.Figures;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import org.junit.jupiter.api.Test;

/** How the relay tree goes around links that are cut or full. Lags include the way back. */
public class RoutingTest {
  private static final Settings FIVE_REGIONS = Settings.of(1, 1, 1, 1, 1);
  private static final int FEED = 200_000;

  @Test
  void aCalmWorldPullsStraightFromTheHomeAndStaysSo() {
    var feeds = new Feeds(FIVE_REGIONS).load(FEED).run(20);

    for (int region = VIRGINIA; region <= SYDNEY; region++) {
      assertEquals(List.of(LISBON, LISBON), feeds.parents(region));
      assertEquals(0, feeds.routeChanges(region));
    }
  }

  @Test
  void aCutLinkIsLeftAtOnceAndRejoinedWithNoSecondCopy() {
    var feeds = new Feeds(FIVE_REGIONS).load(FEED);
    var heal = feeds.cut(LISBON, SYDNEY);

    assertBelow(1400, feeds.worstLagMillis(feeds.world.in(SYDNEY), 5));
    assertFalse(feeds.parents(SYDNEY).contains(LISBON));

    long copies = feeds.world.relayJudge.secondCopies();
    heal.run();
    assertFalse(feeds.run(5).parents(SYDNEY).contains(LISBON));
    assertEquals(List.of(LISBON, LISBON), feeds.run(20).parents(SYDNEY));
    assertEquals(copies, feeds.world.relayJudge.secondCopies());
  }

  @Test
  void aPauseOfTheHomeMovesNoLane() {
    var feeds = new Feeds(FIVE_REGIONS).load(FEED / 10);
    var home = feeds.world.in(LISBON).getFirst().process;
    home.pause();
    feeds.world.runFor(Duration.ofMillis(700));
    home.resume();
    feeds.run(5);

    for (int region = VIRGINIA; region <= SYDNEY; region++) {
      assertEquals(0, feeds.routeChanges(region));
    }
  }

  @Test
  void aFlappingLinkMovesEachLaneOnce() {
    var feeds = new Feeds(FIVE_REGIONS);
    for (int flap = 0; flap < 7; flap++) {
      var heal = feeds.cut(LISBON, SYDNEY);
      feeds.run(1);
      heal.run();
      feeds.run(2);
    }

    assertEquals(2, feeds.routeChanges(SYDNEY));
  }

  @Test
  void theLastChainOfLinksIsFound() {
    var feeds = new Feeds(FIVE_REGIONS);
    for (int a = LISBON; a <= SYDNEY; a++) for (int b = a + 2; b <= SYDNEY; b++) feeds.cut(a, b);
    feeds.run(5);

    for (int region = VIRGINIA; region <= SYDNEY; region++) {
      assertEquals(List.of(region - 1, region - 1), feeds.parents(region));
    }
    assertBelow(1200, feeds.worstLagMillis(feeds.world.in(SYDNEY), 3));
  }

  @Test
  void aFullLinkIsLeftAtAFenceAndNotRejoinedUntilItHasRoom() {
    var feeds = new Feeds(FIVE_REGIONS).load(FEED);
    var world = feeds.world;
    var lift = SharedCap.cap(world, world.in(LISBON), world.in(SYDNEY), FEED / 3);

    long changes = feeds.run(6).routeChanges(SYDNEY);
    assertBelow(1000, feeds.worstLagMillis(world.in(SYDNEY), 45));
    assertEquals(changes, feeds.routeChanges(SYDNEY));
    assertEquals(0, world.relayJudge.secondCopies());

    lift.run();
    assertEquals(List.of(LISBON, LISBON), feeds.run(45).parents(SYDNEY));
  }

  @Test
  void aLaneReturnsToALinkThatOnceFailedWhenItsDetourFillsUp() {
    for (boolean wasCut : List.of(true, false)) {
      var feeds = new Feeds(Settings.of(1, 1, 1)).load(FEED);
      var world = feeds.world;
      var mend =
          wasCut
              ? feeds.cut(LISBON, OREGON)
              : SharedCap.cap(world, world.in(LISBON), world.in(OREGON), FEED / 4);
      assertEquals(List.of(VIRGINIA, VIRGINIA), feeds.run(5).parents(OREGON));

      mend.run();
      SharedCap.cap(world, world.in(LISBON), world.in(VIRGINIA), FEED / 2);

      assertBelow(1000, feeds.run(wasCut ? 15 : 35).worstLagMillis(world.machines, 2));
    }
  }

  @Test
  void aHomeWhoseEgressIsFullSendsEachLaneOutOnce() {
    var feeds = new Feeds(FIVE_REGIONS.withLanes(4)).load(2 * FEED);
    var world = feeds.world;
    var others = world.machines.subList(1, 5);
    SharedCap.cap(world, world.in(LISBON), others, 2 * FEED * 4 / 3);

    assertBelow(1500, feeds.run(15).worstLagMillis(others, 5));
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void withNoWayRoundAThinLinkLagsAndIsNotCutOff() {
    Figures.of(15, RoutingTest::lagBehindAThinLink).assertBelow(18_000, 19_500);
  }

  private static long lagBehindAThinLink(long seed) {
    var feeds = Feeds.settled(Settings.of(1, 3), seed, LISBON, VIRGINIA).load(FEED);
    var world = feeds.world;
    var lift = SharedCap.cap(world, world.in(LISBON), world.in(VIRGINIA), FEED / 4);

    for (int second = 0; second < 20; second++) {
      assertFalse(world.in(VIRGINIA).stream().anyMatch(feeds.run(1)::isCutOff));
    }
    long lagMillis = feeds.lagMillis(world.in(VIRGINIA).getLast());
    assertTrue(lagMillis > 14_000, "lag " + lagMillis);

    lift.run();
    assertBelow(1000, feeds.run(10).worstLagMillis(world.in(VIRGINIA), 1));
    assertEquals(0, world.relayJudge.secondCopies());
    return lagMillis;
  }

  @Test
  void aRegionThatWasCutOffForLongIsFedSoonAfterHealing() {
    var feeds = new Feeds(FIVE_REGIONS);
    var sydney = feeds.world.in(SYDNEY).getFirst();
    var heal = feeds.world.isolate(List.of(sydney));
    assertTrue(feeds.run(3).isCutOff(sydney));

    feeds.run(60);
    heal.run();

    assertFalse(feeds.run(2).isCutOff(sydney));
    assertEquals(List.of(LISBON, LISBON), feeds.run(5).parents(SYDNEY));
  }

  @Test
  void aRegionThatIsCatchingUpStaysWithItsParents() {
    var feeds = new Feeds(FIVE_REGIONS).load(FEED / 4);
    var world = feeds.world;
    var sydney = world.in(SYDNEY);
    for (int from = LISBON; from < SYDNEY; from++) {
      SharedCap.cap(world, world.in(from), sydney, 3 * FEED / 4);
    }
    var heal = world.isolate(sydney);
    feeds.run(60);
    heal.run();
    // With headers the link carries 2.5 times the feed, so it cannot take much less.
    assertBelow(1000, feeds.run(40).worstLagMillis(sydney, 2));
    assertEquals(0, feeds.routeChanges(SYDNEY));
  }

  @Test
  void aLinkThatKeepsFillingUpMovesEachLaneOnceAtMost() {
    var feeds = new Feeds(FIVE_REGIONS).load(FEED);
    var world = feeds.world;
    for (int dip = 0; dip < 3; dip++) {
      var lift = SharedCap.cap(world, world.in(LISBON), world.in(SYDNEY), FEED * 9 / 10);
      assertBelow(1200, feeds.worstLagMillis(world.in(SYDNEY), 4));
      lift.run();
      feeds.run(3);
    }
    assertTrue(feeds.routeChanges(SYDNEY) <= world.topology.lanesPerHome());
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void aStallThatRepairsCanCoverMovesNoLane() {
    var feeds = new Feeds(FIVE_REGIONS).load(FEED);
    var world = feeds.world;
    for (int stall = 0; stall < 5; stall++) {
      var heal = feeds.cut(LISBON, SYDNEY);
      world.runFor(Duration.ofMillis(80));
      heal.run();
      assertBelow(1000, feeds.worstLagMillis(world.in(SYDNEY), 2));
    }
    assertEquals(0, feeds.routeChanges(SYDNEY));
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void aLinkThatStrainsAndThenStallsIsLeftOnce() {
    var feeds = new Feeds(FIVE_REGIONS).load(FEED);
    var world = feeds.world;
    var path = world.wires.path(world.in(LISBON).getFirst(), world.in(SYDNEY).getFirst());
    for (int millis = 50; millis <= 300; millis += 50) {
      path.extraNanos = Duration.ofMillis(millis).toNanos();
      world.runFor(Duration.ofMillis(100));
    }
    feeds.run(1);
    assertEquals(0, world.relayJudge.secondCopies());
    var heal = feeds.cut(LISBON, SYDNEY);
    world.runFor(Duration.ofMillis(500));
    heal.run();
    path.extraNanos = 0;

    assertBelow(1200, feeds.worstLagMillis(world.in(SYDNEY), 5));
    assertTrue(feeds.routeChanges(SYDNEY) <= world.topology.lanesPerHome());
  }

  @Test
  void tenMinutesWithTheOddLostPacketMoveNoLane() {
    var feeds = new Feeds(Settings.of(1, 1, 1), LISBON, VIRGINIA, SYDNEY).load(FEED / 4);
    for (var from : feeds.world.machines) {
      for (var to : feeds.world.machines) feeds.world.wires.path(from, to).loss = 0.0001;
    }
    feeds.run(600);

    assertEquals(0, feeds.routeChanges(1) + feeds.routeChanges(2));
    assertEquals(0, feeds.world.relayJudge.secondCopies());
  }

  @Test
  void withTheHomeDownRegionsLevelUpFromEachOther() {
    var feeds = new Feeds(FIVE_REGIONS).load(FEED / 100);
    var world = feeds.world;
    var healSydney = world.isolate(world.in(SYDNEY));
    feeds.run(2);
    var healMumbai = world.isolate(world.in(MUMBAI));
    feeds.run(2);
    world.in(LISBON).forEach(Machine::kill);
    feeds.cut(SYDNEY, VIRGINIA);
    feeds.cut(SYDNEY, OREGON);
    healSydney.run();
    healMumbai.run();
    feeds.run(6);

    for (var lane : world.topology.lanes(feeds.home)) {
      var marks =
          world.machines.stream()
              .filter(Machine::isUp)
              .map(machine -> machine.process.lane(lane).committed().logId());
      assertEquals(1, marks.distinct().count());
    }
    assertTrue(world.machines.stream().filter(Machine::isUp).allMatch(feeds::isCutOff));
  }

  public static void assertBelow(long limitMillis, long millis) {
    if (Boolean.getBoolean("figures"))
      System.out.println(
          new Throwable().getStackTrace()[1].getMethodName() + " " + millis + " / " + limitMillis);
    assertTrue(millis < limitMillis, millis + " ms is not below " + limitMillis);
  }
}
