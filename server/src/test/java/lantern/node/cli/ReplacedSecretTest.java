package lantern.node.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import lantern.base.access.Fingerprints;
import lantern.base.access.Grant;
import lantern.base.access.Mint;
import lantern.base.access.Security;
import lantern.base.access.Verdict;
import lantern.base.config.Config;
import lantern.node.admin.ClusterView;
import lantern.node.admin.States;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders reach their machines by copying, which deletes nothing. */
class ReplacedSecretTest {
  @TempDir private Path dir;
  @TempDir private Path machine;

  @BeforeEach
  void install() throws IOException {
    rollOut();
  }

  @Test
  void aSecretThatWasRotatedInIsRefusedOnceItIsReplaced() throws IOException {
    Files.writeString(dir.resolve("jwt.key.next"), "n".repeat(43));
    rollOut();
    Files.move(dir.resolve("jwt.key.next"), dir.resolve("jwt.key"), REPLACE_EXISTING);
    rollOut();
    String leaked = token();
    assertTrue(accepts(leaked));

    Files.writeString(dir.resolve("jwt.key"), "r".repeat(43));
    rollOut();

    assertFalse(accepts(leaked));
    assertTrue(accepts(token()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\uFEFF \r\n"})
  void aNextFileThatAnEditorHasEmptiedIsNoSecret(String left) throws IOException {
    Files.writeString(dir.resolve("jwt.key.next"), left);
    rollOut();

    assertTrue(accepts(token()));
  }

  @Test
  void statusNamesASecretThatAnEarlierReleaseLeftOnEveryMachine() throws IOException {
    Files.writeString(machine.resolve("jwt.key.next"), "n".repeat(43));
    assertEquals(List.of("local-1", "local-2", "local-3"), named(states("local", 3)));

    rollOut();

    assertEquals(List.of(), named(states("local", 3)));
  }

  @Test
  void statusNamesAReplicaThatStillTrustsAnOldAdminKeyOrAuthority(@TempDir Path other)
      throws IOException {
    assertEquals(0, Main.commandLine().execute("init", other.toString()));
    for (String name : List.of("admin.pem", "ca.pem")) {
      rollOut();
      var most = states("local", 3);
      Path file = machine.resolve(name);
      Files.writeString(file, Files.readString(file) + Files.readString(other.resolve(name)));

      assertEquals(List.of("far-1"), named(most, states("far", 1)), name);
    }
  }

  private List<String> named(States... regions) {
    var views = Stream.of(regions).map(it -> it.view(0)).toList();
    return ClusterView.of(Instant.EPOCH, views)
        .comparedWithSecrets(Fingerprints.ofSecrets(configIn(dir)))
        .problems()
        .stream()
        .filter(it -> it.what().contains("secret") || it.what().contains("trusted keys"))
        .flatMap(it -> it.replicas().stream())
        .toList();
  }

  private States states(String region, int size) {
    var states = new States(region, size);
    try (var security = Security.open(configIn(machine))) {
      states.trustedKeys = security.trustedKeys();
    }
    return states;
  }

  private boolean accepts(String token) {
    try (var security = Security.open(configIn(machine))) {
      return security.access().verify(token) instanceof Verdict.Accepted;
    }
  }

  private String token() {
    return Mint.of(configIn(dir).auth().orElseThrow()).orElseThrow().token(Grant.EVERYTHING);
  }

  private void rollOut() throws IOException {
    assertEquals(0, Main.commandLine().execute("init", dir.toString()));
    try (var files = Files.list(dir.resolve("local-1"))) {
      for (Path file : files.toList())
        Files.copy(file, machine.resolve(file.getFileName()), REPLACE_EXISTING);
    }
  }

  private static Config configIn(Path folder) {
    return Config.load(folder.resolve("lantern.yaml"));
  }
}
