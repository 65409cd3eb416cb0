package lantern.sim.routing;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import lantern.KnownBug;
import lantern.sim.Delays;
import lantern.sim.Feeds;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.ThinLinks;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Lisbon's link to Sydney is capped below its feed. Whatever else happens, one way stays free. */
class WayRoundTest {
  private static final int FAR = 3;
  private static final int PROMISED_MILLIS = 1000;

  @AutoClose private World world;
  private Feeds feeds;

  @Test
  @KnownBug("one-way-cut-to-a-helper")
  void aOneWayCutToTheHelperCostsUnderASecond() {
    int helper = capAndFindTheHelper();

    world.cutOneWay(world.in(FAR), world.in(helper));

    assertBelow(PROMISED_MILLIS, p99Millis(10));
  }

  private void start() {
    var settings = Settings.of(1, 1, 1, 1).withLanes(2);
    feeds = Feeds.settled(settings, 1, LISBON, VIRGINIA, OREGON, SYDNEY).loadUnevenly(750_000);
    world = feeds.world;
  }

  private void cap() {
    SharedCap.cap(world, world.in(LISBON), world.in(FAR), 500_000);
  }

  /** The region that brings Sydney most of what the direct link has no room for. */
  private int capAndFindTheHelper() {
    start();
    cap();
    feeds.run(10);
    var ways =
        IntStream.of(VIRGINIA, OREGON)
            .mapToObj(
                it ->
                    new SharedCap(
                        world, world.in(it), world.in(FAR), Long.MAX_VALUE, ofMillis(100)))
            .toList();
    feeds.run(2);
    assertTrue(ThinLinks.isSplitAt(feeds, world.in(FAR).getFirst()), "no lane comes by two ways");
    return ways.getFirst().passedBytes > ways.getLast().passedBytes ? VIRGINIA : OREGON;
  }

  private long p99Millis(int seconds) {
    var delays = new Delays(world, feeds.home);
    long fromNanos = world.time.nowNanos();
    long untilNanos = feeds.run(seconds).world.time.nowNanos();
    feeds.run(2);
    return delays.worstP99Millis(world.in(FAR), fromNanos, untilNanos);
  }
}
