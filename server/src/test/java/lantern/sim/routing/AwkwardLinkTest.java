package lantern.sim.routing;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import lantern.KnownBug;
import lantern.replication.plan.RoutePlan;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Links that have room for the feed, but are long, thin, disorderly, or have just changed. */
class AwkwardLinkTest {
  private static final int FEED = 200_000;

  @AutoClose private World world;
  private Feeds feeds;

  private void begin(int replicas, int... places) {
    var sizes = Collections.nCopies(places.length, replicas).toArray(Integer[]::new);
    feeds = new Feeds(Settings.of(sizes).withLanes(8), places);
    world = feeds.world;
  }

  @Test
  void oneBusyTopicCrossesALongLinkAsFastAsItIsWritten() {
    begin(1, 0, 1, 2, 3, 4);
    feeds.loadLanes(LISBON, 8_000_000, 1000, 1, 1, 1, 1, 1, 1, 1);

    assertLive(world.in(SYDNEY), 7);
  }

  @Test
  @KnownBug("known-thin-link")
  void aThinLinkCarriesAFeedOfThreeFifthsOfItsRate() {
    begin(3, LISBON, SYDNEY);
    SharedCap.cap(world, world.in(0), world.in(1), 50_000);
    feeds.loadUnevenly(30_000);

    assertLive(world.in(1), 15);
  }

  @Test
  void datagramsThatAreOvertakenAreNotAskedForAgain() {
    begin(1, LISBON, VIRGINIA);
    feeds.loadUnevenly(4 * FEED);

    assertOvertakenDatagramsComeOnce();
  }

  private void assertOvertakenDatagramsComeOnce() {
    for (int millis = 0; millis < 3000; millis++) {
      long lateNanos = millis % 20 == 0 ? ofMillis(200).toNanos() : 0;
      feeds.change(0, 1, path -> path.extraNanos = lateNanos);
      world.runFor(ofMillis(1));
    }
    feeds.run(1);

    var totals = world.machines.getLast().process.report().relay().totals().get(feeds.home);
    assertEquals(0, totals.bytesRepeated());
  }

  @Test
  void evenIfTheLinkLosesOthers() {
    begin(1, LISBON, VIRGINIA);
    feeds.loadUnevenly(4 * FEED).change(0, 1, path -> path.loss = 0.01);
    feeds.run(2);

    assertOvertakenDatagramsComeOnce();
  }

  @Test
  @KnownBug("lossy-reordering-second-copies")
  void evenIfItHasLatelyBeenFull() {
    begin(1, LISBON, VIRGINIA);
    feeds.loadUnevenly(4 * FEED).change(0, 1, path -> path.loss = 0.01);
    var lift = SharedCap.cap(world, world.in(0), world.in(1), 3 * FEED);
    feeds.run(2);
    lift.run();
    feeds.run(3);

    assertOvertakenDatagramsComeOnce();
  }

  @Test
  void norAreThoseThatALossyLinkOvertakesAsItGrowsShorter() {
    begin(1, LISBON, VIRGINIA);
    feeds.loadUnevenly(4 * FEED).change(0, 1, path -> path.loss = 0.01);

    for (int millis = 200; millis > 0; millis -= 40) {
      long extraNanos = ofMillis(millis).toNanos();
      feeds.change(0, 1, path -> path.extraNanos = extraNanos);
      feeds.run(2).change(0, 1, path -> path.extraNanos = 0);
      feeds.run(2);
    }

    var totals = world.machines.getLast().process.report().relay().totals().get(feeds.home);
    assertEquals(0, totals.bytesRepeated());
  }

  @Test
  void lanesThatLeftALinkWhichGrewSlowStayOnTheDetour() {
    begin(1, LISBON, VIRGINIA, SYDNEY);
    long movesBefore = feeds.load(FEED).routeChanges(1);

    feeds.change(0, 1, path -> path.extraNanos = ofMillis(1440).toNanos());
    feeds.change(1, 0, path -> path.extraNanos = ofMillis(1440).toNanos());

    assertEquals(8, feeds.run(20).routeChanges(1) - movesBefore, "moves of the 8 lanes");
  }

  @Test
  void aBottleneckThatIsGoneIsForgottenThoughNoProbeCanShowIt() {
    begin(1, LISBON, VIRGINIA, SYDNEY);
    feeds.load(3 * FEED);
    var lift = SharedCap.cap(world, world.in(0), world.in(2), FEED);
    assertNotEquals(List.of(), bottlenecksAfter(10));
    lift.run();

    // It has no queue, so it drops most of a burst, however much room it has for the feed.
    new SharedCap(world, world.in(0), world.in(2), 600L * FEED, Duration.ZERO);

    for (int second = 1; !bottlenecksAfter(1).isEmpty(); second++)
      assertTrue(second < 65, "it is still believed after 65 s");
  }

  private List<RoutePlan.Bottleneck> bottlenecksAfter(int seconds) {
    return RelayJudge.relay(feeds.run(seconds).world.machines.getFirst()).report().bottlenecks();
  }

  private void assertLive(List<Machine> machines, int afterSeconds) {
    long lagMillis = feeds.run(afterSeconds).worstLagMillis(machines, 1);
    assertTrue(lagMillis < 2000, lagMillis + " ms behind");
  }
}
