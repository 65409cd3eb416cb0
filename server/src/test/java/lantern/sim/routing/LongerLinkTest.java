package lantern.sim.routing;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.sim.Feeds;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import org.junit.jupiter.api.Test;

/** A link whose delay grows, and which has no cap. */
class LongerLinkTest {
  @Test
  void isNotReportedAsABottleneck() {
    var feeds = new Feeds(Settings.of(1, 1).withLanes(8), LISBON, VIRGINIA).loadUnevenly(750_000);
    try (var _ = feeds.world) {
      lengthen(feeds, 0, 1, 1440);
      assertNoBottleneck(feeds);
    }
  }

  @Test
  void norIsOneThatGrowsByLittleMoreThanTheGapsInItsFlows() {
    var feeds = thinFlowsToThreeRegions();
    try (var _ = feeds.world) {
      lengthen(feeds, 0, 2, 150);
      assertNoBottleneck(feeds);
    }
  }

  @Test
  void keepsItsLanesIfNoOtherWayIsQuicker() {
    var feeds = thinFlowsToThreeRegions();
    try (var _ = feeds.world) {
      long movesBefore = feeds.routeChanges(2);
      lengthen(feeds, 0, 2, 800);
      lengthen(feeds, 1, 2, 835);
      assertNoBottleneck(feeds);
      assertEquals(movesBefore, feeds.routeChanges(2));
    }
  }

  private static Feeds thinFlowsToThreeRegions() {
    var settings = Settings.of(3, 3, 3).withLanes(8);
    return new Feeds(settings, LISBON, VIRGINIA, SYDNEY).loadUnevenly(250_000);
  }

  private static void lengthen(Feeds feeds, int one, int other, long millis) {
    feeds.change(one, other, path -> path.extraNanos = ofMillis(millis).toNanos());
    feeds.change(other, one, path -> path.extraNanos = ofMillis(millis).toNanos());
  }

  private static void assertNoBottleneck(Feeds feeds) {
    for (int second = 0; second < 15; second++) {
      var planner = feeds.run(1).world.machines.getFirst();
      assertEquals(List.of(), RelayJudge.relay(planner).report().bottlenecks());
    }
  }
}
