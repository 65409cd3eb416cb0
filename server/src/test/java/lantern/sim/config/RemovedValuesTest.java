package lantern.sim.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RemovedValuesTest {
  private static final Duration RETENTION = ofSeconds(3);
  private static final String SECRET = "account 4711";

  @AutoClose
  private final World world =
      World.running(Settings.of(1, 1).withRetention(RETENTION, ofMinutes(1)), 1);

  @Test
  void aReplicaThatDiesAsARegionIsRemovedErasesItsKeptValuesOnItsReturn() {
    Machine staying = world.in(0).getFirst();
    Machine leaving = world.in(1).getFirst();
    var topic = world.topicsOf(world.topology.lanes(leaving.region).getFirst()).getFirst();
    var draft = new Draft(topic, SECRET.getBytes(ISO_8859_1), null, OptionalLong.empty());
    world.runFor(ofSeconds(30)).publish(leaving, List.of(draft.keptFor(3600)));
    world.runFor(ofMinutes(3));
    assertTrue(filesWithTheValue(staying).stream().anyMatch(file -> file.endsWith(".heads")));

    leaving.kill();
    staying.kill().ownFile = new ConfigFiles(world).listing(List.of(staying), RETENTION).topology();
    staying.start();
    world.runFor(ofMinutes(5));

    assertEquals(List.of(), filesWithTheValue(staying));
  }

  private static List<String> filesWithTheValue(Machine machine) {
    return machine.snapshot().files().entrySet().stream()
        .filter(file -> new String(file.getValue(), ISO_8859_1).contains(SECRET))
        .map(Map.Entry::getKey)
        .toList();
  }
}
