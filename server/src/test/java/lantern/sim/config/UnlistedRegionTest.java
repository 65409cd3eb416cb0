package lantern.sim.config;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.sim.ConfigFiles;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

class UnlistedRegionTest {
  /** The second region hears of the third only by way of the first. */
  @Test
  void wordOfARegionThatTheirFileLacksPartsNoNeighbours() {
    try (var world = new World(Settings.of(3, 3, 1).withLanes(4), 1)) {
      var files = new ConfigFiles(world);
      var whole = files.listing(world.machines, ofMinutes(10));
      var older = files.listing(world.machines.subList(0, 6), ofMinutes(10));
      var behind = world.in(1);
      world.machines.forEach(it -> files.start(it, behind.contains(it) ? older : whole));
      world.runFor(ofSeconds(3));

      for (int step = 0; step < 400; step++) {
        world.runFor(ofMillis(50));
        behind.forEach(
            it -> assertEquals(List.of(), it.process.report().relay().silentNeighbours()));
      }
    }
  }
}
