package lantern.sim.relay;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import lantern.sim.Feeds;
import lantern.sim.Settings;
import org.junit.jupiter.api.Test;

/**
 * A parent has restarted. The link to it is too full for orders, though each end hears the other.
 */
class HeldUpOrderTest {
  private static final int ONLY_PINGS_BYTES = 50;
  private static final int USUAL_BYTES = 1350;

  /** The answer takes 400 ms, and the word to stop is held up again. */
  @Test
  void anOrderThatGetsThroughAsItsParentIsGivenUpBringsNothingTwice() {
    var calm = withOrdersHeldUp();
    var leavesAfter = calm.world.runUntil("it leaves", () -> !calm.parents(2).contains(0));
    calm.world.close();

    for (int earlierMillis : new int[] {250, 950}) {
      var feeds = withOrdersHeldUp();
      try (var world = feeds.world) {
        world.runFor(leavesAfter.minusMillis(earlierMillis));
        feeds.change(2, 0, path -> path.carriedBytes = USUAL_BYTES);
        world.runFor(Duration.ofMillis(240));
        feeds.change(2, 0, path -> path.carriedBytes = ONLY_PINGS_BYTES);

        assertTrue(feeds.run(4).worstLagMillis(world.in(2), 1) < 1000);
        assertEquals(0, world.relayJudge.secondCopies());
      }
    }
  }

  /** Virginia is cut off until Sydney hears the new process, so that Sydney stays with it. */
  private static Feeds withOrdersHeldUp() {
    var feeds = new Feeds(Settings.of(1, 1, 1).withLanes(1), LISBON, VIRGINIA, SYDNEY).load(40_000);
    feeds.change(2, 0, path -> path.carriedBytes = ONLY_PINGS_BYTES);
    Runnable heal = feeds.cut(0, 1);
    feeds.world.in(0).getFirst().kill().start();
    feeds.run(2);
    heal.run();
    return feeds;
  }
}
