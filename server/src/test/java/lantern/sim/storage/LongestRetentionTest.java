package lantern.sim.storage;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.base.topic.Topic;
import lantern.replication.consensus.Retention;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica starts with the world's short retention, as it would with its config file's. */
class LongestRetentionTest {
  private static final Retention.Policy LONG = new Retention.Policy(ofMinutes(10), ofMinutes(30));

  @AutoClose
  private final World world =
      World.running(Settings.of(3).withLanes(8).withRetention(ofSeconds(3), ofMinutes(30)), 1);

  @Test
  void aReplicaOnAnEmptyFolderExpiresNothingUntilItsNeighboursWould() {
    var replaced = world.machines.getLast();
    var others = world.machines.subList(0, 2);
    world.machines.forEach(machine -> adopt(machine, LONG));
    world.topics.forEach(topic -> world.publish(replaced, topic));

    replaced.kill().wipe();
    world.settle().runFor(ofSeconds(20));
    assertTrue(
        world.topology.lanes().stream().anyMatch(it -> world.leaders(it).contains(replaced)));
    assertEquals(List.of(), expired());

    var heal = world.isolate(List.of(replaced));
    world.runFor(ofSeconds(15));
    heal.run();
    world.settle().runFor(ofSeconds(20));
    assertEquals(List.of(), expired());

    adopt(others.getFirst(), world.settings.retention());
    assertFalse(world.runFor(ofSeconds(5)).judge.hasExpired(world.topics.getFirst(), 1));
    others.getLast().kill();
    world.runFor(ofSeconds(5));
    assertEquals(world.topics, expired());
  }

  private List<Topic> expired() {
    return world.topics.stream().filter(topic -> world.judge.hasExpired(topic, 1)).toList();
  }

  private static void adopt(Machine machine, Retention.Policy policy) {
    machine.process.replica.adopt(policy);
  }
}
