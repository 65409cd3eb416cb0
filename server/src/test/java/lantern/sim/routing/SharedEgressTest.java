package lantern.sim.routing;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;

import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.sim.Feeds;
import lantern.sim.Figures;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import org.junit.jupiter.api.Test;

/** One region catches up while every region's way out is capped, with room to spare. */
class SharedEgressTest {
  private static final int FEED = 600_000;

  @Test
  void theOtherRegionsStayLive() {
    assertOthersStayLive(5L * FEED / 2);
  }

  @Test
  @KnownBug("known-catch-up-holds-back")
  void alsoWithLessToSpare() {
    assertOthersStayLive(2L * FEED);
  }

  private static void assertOthersStayLive(long egressRate) {
    var millis = Figures.of(5, seed -> worstLagOfOthers(seed, egressRate));

    millis.assertBelow(1250, 2500);
    RoutingTest.assertBelow(1250, millis.first());
  }

  private static long worstLagOfOthers(long seed, long egressRate) {
    var feeds =
        Feeds.settled(Settings.of(3, 2, 2, 2).withLanes(4), seed, LISBON, VIRGINIA, OREGON, SYDNEY);
    try (var world = feeds.world) {
      feeds.loadUnevenly(FEED);
      for (int region = 0; region < 4; region++)
        SharedCap.capEgress(world, world.in(region), egressRate);
      feeds.run(10);
      var heal = world.isolate(world.in(3));
      feeds.run(10);
      heal.run();

      var others = Stream.concat(world.in(1).stream(), world.in(2).stream()).toList();
      return feeds.worstLagMillis(others, 15);
    }
  }
}
