package lantern.sim.storage;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** A snapshot that waits for the disk until its heads have been given up. */
class LateInstallTest {
  @Test
  void aVoterKeepsItsLaneAndAsksForTheSnapshotAgain() {
    try (var world = World.running(Settings.of(3).withRetention(ofSeconds(10), ofMinutes(30)), 1)) {
      var lane = world.topology.lanes().getFirst();
      var leader = world.leaders(lane).getFirst();
      var victim = world.machines.stream().filter(it -> it != leader).findFirst().orElseThrow();
      var log = victim.logs.get(lane);
      var heal = world.isolate(List.of(victim));
      world.runFor(ofSeconds(5)).publish(leader, world.topicsOf(lane).getFirst());
      world.runFor(ofSeconds(90));
      assertTrue(leader.logs.get(lane).firstPosition() > log.last().position() + 1);

      victim.disk.volume.syncFailureRate = 1;
      heal.run();
      world.runFor(ofSeconds(90));
      assertTrue(log.hardState().isSuperseded(), "the snapshot has come");
      assertFalse(log.wasInstalled);
      victim.disk.volume.syncFailureRate = 0;
      world.settle();

      assertTrue(log.wasInstalled);
      assertFalse(log.wasDropped);
    }
  }
}
