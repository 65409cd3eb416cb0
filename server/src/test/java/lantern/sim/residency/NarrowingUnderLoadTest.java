package lantern.sim.residency;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Map;
import java.util.Set;
import lantern.base.cluster.Residency;
import lantern.sim.ConfigFiles;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

class NarrowingUnderLoadTest {
  /** The judge of settings fails the test if the barred region's copy reaches the narrowing. */
  @Test
  void aFeedEndsBeforeTheNarrowingThoughTheBarredRegionGoesOnAsking() {
    for (int seed = 1; seed <= 3; seed++) {
      try (var world = new World(Settings.of(3, 1), seed)) {
        var files = new ConfigFiles(world);
        var home = world.in(0);
        var abroad = world.in(1).getFirst();
        var region = home.getFirst().region;
        var wide = files.listing(world.machines, ofMinutes(10));
        var narrow = wide.with(new Residency(Map.of(region, Set.of()), Set.of()));
        world.machines.forEach(it -> files.start(it, wide));
        world.settle().author.start(ofMillis(20).toNanos());

        world.machines.forEach(it -> files.give(it, () -> narrow));
        world.runUntil(
            "all have read the file",
            () -> home.stream().allMatch(it -> files.inForce(it).file().equals(narrow)));
        files.applyUntilDone(narrow);

        assertFalse(abroad.running().keeps(region));
      }
    }
  }
}
