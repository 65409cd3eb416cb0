package lantern.node.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Path;
import lantern.KnownBug;
import lantern.base.access.Grant;
import lantern.base.access.Mint;
import lantern.base.access.Security;
import lantern.base.access.Verdict;
import lantern.base.config.Config;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayKeysTest {
  @Test
  @KnownBug("gateway-signs-admin-tokens")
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
  }
}
