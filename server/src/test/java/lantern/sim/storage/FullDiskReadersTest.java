package lantern.sim.storage;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import lantern.KnownBug;
import lantern.base.log.Room;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

class FullDiskReadersTest {
  @Test
  @KnownBug("full-disk-drops-readers")
  void aReplicaWhoseDiskFillsKeepsItsReaders() {
    try (var world = World.running(Settings.of(1, 3), 1).runFor(ofSeconds(3))) {
      var full = world.in(1).getFirst();

      full.room = Room.FULL;
      world.runFor(ofSeconds(5));

      assertEquals(
          0,
          full.process.replica.dismissals().viewersPerSecond(),
          full.process.report().notReady());
    }
  }
}
