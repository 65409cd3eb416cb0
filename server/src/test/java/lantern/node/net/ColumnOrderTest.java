package lantern.node.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.base.config.ConfigRecord;
import lantern.base.config.InForceFile;
import lantern.base.config.LiveConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Folders and peers hold a config file to the columns in which homes of one lane are kept. */
class ColumnOrderTest {
  private static final Region LARGE = new Region("large");

  @TempDir Path folder;

  @Test
  void aRegionThatIsAddedLastMovesNothing() throws IOException {
    var before = config("lanes: 1", "a", "large", "b");
    var after = config("lanes: 1", "a", "large", "b", "c");

    assertEquals(List.of(0, 1, 2), columns(start(before, after)));
    assertEquals(Optional.empty(), conflict(before, after));
  }

  @Test
  void aRemovalThatWouldMoveAHomeIsRefusedWithTheLineThatMendsIt() throws IOException {
    var before = config("lanes: 1", "a", "large", "b", "c");
    var careless = config("lanes: 1", "large", "b", "c");
    String refusal =
        assertThrows(ConfigException.class, () -> start(before, careless)).getMessage();
    assertTrue(conflict(before, careless).orElseThrow().contains("lanes of b in other columns"));

    var mended = config("lanes: 1\n" + refusal.split("`")[1], "large", "b", "c");
    assertEquals(List.of(0, 1, 2), columns(start(before, mended)));
    assertEquals(List.of(1, 2), columns(start(mended, mended)));
    assertEquals(Optional.empty(), conflict(before, mended));
  }

  @Test
  void theOrderIsFreeWithEnoughLanesOrWithNoColumns() throws IOException {
    var wide = config("", "b", "large", "a");
    assertEquals(wide, start(config("", "a", "large", "b"), wide));
    var small = config("lanes: 1", "c", "b", "a");
    assertEquals(Optional.empty(), conflict(config("lanes: 1", "a", "b", "c"), small));
  }

  /** What is in force once a process starts with a file, on a folder that recalls another. */
  private Config start(Config former, Config file) throws IOException {
    var record = new InForceFile(folder);
    record.save(ConfigRecord.known(former));
    return new LiveConfig(record.read(file).orElseThrow().config(), file, LARGE, Optional.empty())
        .get();
  }

  private static Optional<String> conflict(Config theirs, Config own) {
    return HomeSizes.of(theirs.topology()).conflictWith(own.topology());
  }

  private static List<Integer> columns(Config config) {
    var topology = config.topology();
    return topology.lanes().stream()
        .filter(lane -> !lane.home().equals(LARGE))
        .map(lane -> topology.columnIndex(LARGE, lane))
        .toList();
  }

  private Config config(String settings, String... regions) throws IOException {
    var text = new StringBuilder("cluster: c\nauth: none\nclient_tls: none\npeer_tls: none\n");
    text.append(settings).append("\nregions:\n");
    for (String region : regions) {
      text.append("  " + region + ":\n");
      for (int i = 0; i < (region.equals(LARGE.name()) ? 32 : 1); i++) {
        text.append(
            "    - {id: %s, client: '%1$s:1', peer: '%1$s:2', admin: '%1$s:3'}\n"
                .formatted(region + i));
      }
    }
    return Config.load(Files.writeString(folder.resolve("lantern.yaml"), text));
  }
}
