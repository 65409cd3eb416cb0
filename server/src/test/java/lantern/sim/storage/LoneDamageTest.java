package lantern.sim.storage;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.topic.Topic;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LoneDamageTest {
  @AutoClose private World world;
  private Topic topic;

  @Test
  void aHomeOfOneNamesTheDamageThatStopsIt() {
    var report = restartDamaged(1).process.report();

    assertTrue(String.valueOf(report.notReady()).contains("is damaged"), report.toString());
    assertEquals(report.notReady(), report.groups().getFirst().trouble());
  }

  @Test
  void andDoesNotTellPublishersThatItIsOverloaded() {
    var home = restartDamaged(2);

    assertEquals(Outcome.Refused.HOME_UNREACHABLE, world.publish(home, topic));
  }

  private Machine restartDamaged(int lanes) {
    world = new World(Settings.of(1).withLanes(lanes), 1);
    topic = world.topicsOf(world.topology.lanes().getFirst()).getFirst();
    var home = world.machines.getFirst();
    home.disk.useRealSizes();
    world.settle();
    for (int i = 0; i < 10; i++) {
      byte[] data = new byte[20_000];
      world.random.nextBytes(data);
      world.publish(home, List.of(new Draft(topic, data, null, OptionalLong.empty())));
    }
    world.runFor(ofSeconds(90));

    var volume = home.kill().disk.volume;
    String segment =
        volume.paths().stream()
            .filter(file -> file.startsWith("lanes/lisbon.0."))
            .max(Comparator.comparingInt(file -> volume.bytesOf(file).length))
            .orElseThrow();
    byte[] bytes = volume.bytesOf(segment);
    bytes[100_000] ^= 1;
    volume.replace(segment, bytes);
    home.wasHarmed = true;
    home.start();
    world.runFor(ofSeconds(10));

    return home;
  }
}
