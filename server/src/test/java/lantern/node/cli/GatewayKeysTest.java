package lantern.node.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import lantern.base.access.Grant;
import lantern.base.access.Mint;
import lantern.base.access.Security;
import lantern.base.access.Verdict;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayKeysTest {
  @Test
  void whatInitGivesAGatewayCannotSignAnAdminToken(@TempDir Path dir) {
    assertEquals(0, Main.commandLine().execute("init", dir.toString()));
    var gateway = Config.load(dir.resolve("gateway/lantern.yaml"));
    var forged = gateway.auth().flatMap(Mint::of).map(it -> it.token(Grant.EVERYTHING));

    try (var replica = Security.open(Config.load(dir.resolve("local-1/lantern.yaml")))) {
      assertFalse(
          forged.map(replica.access()::verify).orElse(null) instanceof Verdict.Accepted it
              && it.grant().isAdmin(),
          "a replica takes an admin token that a gateway has signed");
    }
    assertThrows(ConfigException.class, () -> gateway.auth().flatMap(Mint::forAdmins));
  }

  @Test
  void aReplicasFolderSignsAdminTokensForAllAndTheSecretSignsTheOthers(@TempDir Path dir) {
    assertEquals(0, Main.commandLine().execute("init", dir.toString()));
    var auth = Config.load(dir.resolve("local-1/lantern.yaml")).auth().orElseThrow();
    String admins = Mint.forAdmins(auth).orElseThrow().token(Grant.EVERYTHING);
    String backends = Mint.of(auth).orElseThrow().token(Grant.EVERYTHING);
    assertEquals(0, Main.commandLine().execute("init", dir.toString()));

    for (String folder : List.of("local-2", "gateway")) {
      try (var process = Security.open(Config.load(dir.resolve(folder + "/lantern.yaml")))) {
        assertTrue(((Verdict.Accepted) process.access().verify(admins)).grant().isAdmin());
        var grant = ((Verdict.Accepted) process.access().verify(backends)).grant();
        assertEquals(List.of("*"), grant.publish());
        assertFalse(grant.isAdmin());
      }
    }
  }
}
