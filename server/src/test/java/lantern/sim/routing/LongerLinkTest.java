package lantern.sim.routing;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.LISBON;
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
    try (var world = feeds.world) {
      feeds.change(0, 1, path -> path.extraNanos = ofMillis(1440).toNanos());
      feeds.change(1, 0, path -> path.extraNanos = ofMillis(1440).toNanos());

      for (int second = 0; second < 15; second++) {
        feeds.run(1);
        assertEquals(List.of(), RelayJudge.relay(world.machines.getFirst()).report().bottlenecks());
      }
    }
  }
}
