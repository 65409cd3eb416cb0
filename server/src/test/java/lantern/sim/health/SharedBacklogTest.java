package lantern.sim.health;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A region returns from a cut, and one of its replicas takes longer than the rest to catch up. */
class SharedBacklogTest {
  private static final int FEED = 600_000;

  private final Feeds feeds = new Feeds(Settings.of(1, 5).withLanes(1)).load(FEED);
  @AutoClose private final World world = feeds.world;
  private final List<Machine> region = world.in(1);

  /** It is early in line, so it copies the backlog from the puller, whose path to it is capped. */
  private final Machine last =
      world
          .topology
          .preferenceOrder(region.getFirst().region, world.topology.lanes().getFirst())
          .stream()
          .map(world::machine)
          .filter(it -> HealthTest.duties(it) == 0)
          .findFirst()
          .orElseThrow();

  private final List<Machine> pullers =
      region.stream().filter(it -> !it.process.report().relay().feeds().isEmpty()).toList();

  @Test
  void itIsNotSickWhileItGains() {
    healWithTheLastAt(3 * FEED);

    world.runUntil(
        "it is level",
        () -> {
          assertFalse(last.process.replica.isSick());
          return feeds.lagMillis(last) < 500;
        });
  }

  private void healWithTheLastAt(int bytesPerSecond) {
    Runnable heal = world.isolate(region);
    feeds.run(20);
    new SharedCap(world, pullers, List.of(last), bytesPerSecond, ofMillis(100));
    heal.run();
    world.runUntil("the puller is level", () -> feeds.lagMillis(pullers.getFirst()) < 500);
    assertTrue(feeds.lagMillis(last) > 8000, feeds.lagMillis(last) + " ms are left");
  }
}
