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
import java.util.Set;
import lantern.base.admission.Draft;
import lantern.base.cluster.Residency;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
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

  private final Machine staying = world.in(0).getFirst();
  private final Machine leaving = world.in(1).getFirst();
  private final ConfigFiles files = new ConfigFiles(world);
  private final Config without = files.listing(List.of(staying), RETENTION);

  @Test
  void aReplicaThatDiesAsARegionIsRemovedErasesItsKeptValuesOnItsReturn() {
    stopBothOnceTheyHaveAValue();
    staying.start();
    world.runFor(ofMinutes(5));

    assertEquals(List.of(), filesWithTheValue(staying));
  }

  @Test
  void itAlsoDoesIfThatNameIsSoonAddedAgainWithAListThatBarsIt() {
    stopBothOnceTheyHaveAValue();
    files.start(staying, without, ConfigRecord.known(without));
    world.runFor(ofSeconds(20));
    var barring = new Residency(Map.of(leaving.region, Set.of()), Set.of());

    files.give(staying, () -> files.listing(world.machines, RETENTION).with(barring));
    world.runFor(ofMinutes(5));

    assertEquals(List.of(), filesWithTheValue(staying));
  }

  private void stopBothOnceTheyHaveAValue() {
    var topic = world.topicsOf(world.topology.lanes(leaving.region).getFirst()).getFirst();
    var draft = new Draft(topic, SECRET.getBytes(ISO_8859_1), null, OptionalLong.empty());
    world.runFor(ofSeconds(30)).publish(leaving, List.of(draft.keptFor(3600)));
    world.runFor(ofMinutes(3));
    assertTrue(filesWithTheValue(staying).stream().anyMatch(file -> file.endsWith(".heads")));

    leaving.kill();
    staying.kill().ownFile = without.topology();
  }

  private static List<String> filesWithTheValue(Machine machine) {
    return machine.snapshot().files().entrySet().stream()
        .filter(file -> new String(file.getValue(), ISO_8859_1).contains(SECRET))
        .map(Map.Entry::getKey)
        .toList();
  }
}
