package lantern.sim.delivery;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.edge.delivery.WatchPace;
import lantern.sim.Settings;
import lantern.sim.Viewer;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Two regions in columns, each with a gateway. Events last 2 s. Each watcher checks its frames. */
class WatchingTest {
  @AutoClose
  private final World world =
      new World(Settings.of(3, 4).inColumns().withRetention(ofSeconds(2), ofMinutes(30)), 1);

  WatchingTest() {
    world.topology.regions().forEach(world::addGateway);
    world.settle();
  }

  @Test
  void watchersEverywhereEndWithTheNewestEventOrHearThatItHasExpired() {
    world.author.resets = true;
    world.author.start(MILLISECONDS.toNanos(30));
    for (var pace : WatchPace.values()) {
      watchEverywhere(pace);
      world.runFor(ofSeconds(1));
    }
    world.author.stop();
    world.runFor(ofSeconds(10));
    watchEverywhere(WatchPace.AT_ONCE);
    world.runFor(ofSeconds(2));

    assertTrue(world.viewers.stream().allMatch(Viewer::hasEverything));
  }

  @Test
  void deltasRebuildEveryValueThroughFaults() {
    world.author.fields = 20;
    world.author.resets = true;
    world.author.start(MILLISECONDS.toNanos(30));
    watchEverywhere(WatchPace.AT_ONCE);
    watchEverywhere(WatchPace.QUARTER_SECOND);
    for (var machine : world.machines) {
      world.runFor(ofSeconds(1));
      machine.kill().start();
    }
    world.author.stop();
    world.runFor(ofSeconds(10));

    assertTrue(world.viewers.stream().allMatch(Viewer::hasEverything));
    assertTrue(world.counts.get("deltas delivered") > 100);
  }

  private void watchEverywhere(WatchPace pace) {
    for (var host : world.hosts()) world.watch(world.topics, List.of(host), pace);
  }
}
