package lantern.node.cli;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import lantern.base.config.Config;
import lantern.node.admin.ClusterView;
import lantern.node.admin.States;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands make of a replica whose config file is not the operator's. */
class OtherFilesTest {
  private static final String FILE =
      """
      cluster: boards
      auth: none
      client_tls: none
      peer_tls: none
      regions:
        lisbon: [{id: lisbon-1, client: "a:1", peer: "a:2", admin: "a:3"}]
        sydney: [{id: sydney-1, client: "b:1", peer: "b:2", admin: "b:3"}]
      """;

  @TempDir private Path folder;
  private final States lisbon = new States("lisbon", 1);
  private final States sydney = new States("sydney", 1);

  @Test
  void applyDoesNotCountItAsDoneThoughNothingIsPendingThere() throws IOException {
    sydney.configId = load(FILE).id();
    assertTrue(ConfigCommand.hasApplied(sydney.of(1), load(FILE)));
    assertFalse(ConfigCommand.hasApplied(sydney.of(1), load(FILE + "residency: {lisbon: []}")));
  }

  @Test
  void statusNamesItIfASettingDiffers() throws IOException {
    assertTrue(isNamedBeside(FILE + "retention: 1h"));
  }

  @Test
  void orIfItHasAnOldAddress() throws IOException {
    assertTrue(isNamedBeside(FILE.replace("\"a:", "\"replaced:")));
  }

  @Test
  void butNotIfItReachesAPeerThroughAProxy() throws IOException {
    assertFalse(isNamedBeside(FILE.replace("b:2", "proxy:2")));
  }

  private boolean isNamedBeside(String newer) throws IOException {
    sydney.configId = load(FILE).id();
    lisbon.configId = load(newer).id();
    sydney.machinesId = load(FILE).machinesId();
    lisbon.machinesId = load(newer).machinesId();
    var view = ClusterView.of(Instant.EPOCH, List.of(lisbon.view(0), sydney.view(0)));
    return view.problems().stream().anyMatch(it -> it.what().contains("config file"));
  }

  private Config load(String text) throws IOException {
    return Config.load(Files.writeString(folder.resolve("lantern.yaml"), text));
  }
}
