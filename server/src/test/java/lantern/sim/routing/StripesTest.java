package lantern.sim.routing;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.replication.relay.Inspection;
import lantern.sim.Delays;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.Strain;
import lantern.sim.ThinLinks;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Neither way to Sydney has room for the home's only lane. */
class StripesTest {
  private static final int FEED = 1_000_000;
  private static final int FAR = 2;

  private Feeds feeds;
  private World world;
  private List<Runnable> lifts;
  private long detourNanos;

  private void split(Integer... replicas) {
    feeds = Feeds.justStarted(Settings.of(replicas).withLanes(1), 1, LISBON, VIRGINIA, SYDNEY);
    world = feeds.world;
    feeds.change(VIRGINIA, FAR, path -> path.delayNanos += detourNanos);
    feeds.run(3).loadUnevenly(FEED);
    lifts =
        List.of(
            SharedCap.cap(world, world.in(LISBON), world.in(FAR), FEED * 8 / 10),
            SharedCap.cap(world, world.in(VIRGINIA), world.in(FAR), FEED * 95 / 100));
    feeds.run(12);
    assertTrue(isSplit());
  }

  @AfterEach
  void close() {
    if (world != null) world.close();
  }

  @Test
  void twoLanesAreAsQuickAsEight() {
    var p99 = Strain.TWO_CAPS.play(1, 2);

    assertBelow(800, p99.firstMillis());
    assertBelow(300, p99.settledMillis());
  }

  @Test
  void eachStripeComesOnceAndTheLaneIsWholeAgainWhenTheCapsEnd() {
    split(1, 1, 1);
    assertBelow(400, p99Millis(10));

    lifts.forEach(Runnable::run);
    feeds.run(15);
    assertFalse(isSplit());
    assertEquals(List.of(LISBON), feeds.parents(FAR));
    assertBelow(220, p99Millis(3));
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void aStripeThatComesByAMuchLongerWayIsWaitedFor() {
    detourNanos = 200_000_000;
    split(1, 1, 1);
    feeds.run(5);

    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void aHelperThatIsCutOffFromTheHomeGivesItsStripesBack() {
    split(1, 1, 1);
    lifts.getFirst().run();
    feeds.cut(LISBON, VIRGINIA);

    assertBelow(1500, p99Millis(5));
  }

  @Test
  void aHelperThatFallsSilentCostsOneRepair() {
    split(1, 2, 1);
    lifts.getFirst().run();
    feeds.cut(VIRGINIA, FAR);

    assertBelow(1200, p99Millis(5));
  }

  @Test
  void aPullerThatHandsOverFetchesNothingTwice() {
    split(1, 1, 2);
    var lane = world.topology.lanes(feeds.home).getFirst();
    Machine puller =
        world.in(FAR).stream()
            .filter(it -> Inspection.isPuller(RelayJudge.relay(it), lane, it.nowNanos()))
            .findAny()
            .orElseThrow();
    RelayJudge.relay(puller).drain(puller.nowNanos());
    feeds.run(15);

    assertFalse(Inspection.isPuller(RelayJudge.relay(puller), lane, puller.nowNanos()));
    assertBelow(400, p99Millis(3));
    assertEquals(0, world.relayJudge.secondCopies());
  }

  @Test
  void theJudgesRulesHoldThroughRandomFaults() {
    for (long seed = 1; seed <= 4; seed++)
      assertTrue(ThinLinks.run(seed).containsKey("seconds with a lane in stripes"));
  }

  private boolean isSplit() {
    return world.in(FAR).stream().anyMatch(it -> ThinLinks.isSplitAt(feeds, it));
  }

  private long p99Millis(int seconds) {
    var delays = new Delays(world, feeds.home);
    long fromNanos = world.time.nowNanos();
    long untilNanos = feeds.run(seconds).world.time.nowNanos();
    feeds.run(2);
    return delays.worstP99Millis(world.in(FAR), fromNanos, untilNanos);
  }
}
