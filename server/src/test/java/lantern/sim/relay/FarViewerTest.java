package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.MUMBAI;
import static lantern.sim.Feeds.SYDNEY;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.edge.delivery.Frame;
import lantern.sim.Feeds;
import lantern.sim.Settings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sydney's distance leaves little of the second that {@code live} allows. */
class FarViewerTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itIsLiveAgainAfterACutByTheDirectLinkOrByMumbai(boolean isDirect) {
    var feeds = new Feeds(Settings.of(3, 3, 3).withLanes(8), LISBON, MUMBAI, SYDNEY).load(10_000);
    try (var world = feeds.world) {
      world.in(2).forEach(machine -> world.view(world.topics, List.of(machine)));
      var healDirect = feeds.cut(0, 2);
      var healDetour = feeds.cut(1, 2);
      assertAllAre(Frame.State.CUT_OFF, feeds.run(5));

      healDetour.run();
      if (isDirect) healDirect.run();
      feeds.run(8);

      for (int step = 0; step < 60; step++) {
        assertAllAre(Frame.State.LIVE, feeds);
        world.runFor(ofMillis(50));
      }
    }
  }

  private static void assertAllAre(Frame.State state, Feeds feeds) {
    feeds.world.viewers.forEach(it -> assertEquals(state, it.statuses.get(feeds.home).state()));
  }
}
