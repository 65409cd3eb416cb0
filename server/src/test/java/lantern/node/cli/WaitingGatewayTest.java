package lantern.node.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WaitingGatewayTest {
  @Test
  @Timeout(120)
  void aGatewayThatWaitsForItsNameExitsCleanlyOnSigterm(@TempDir Path dir) throws Exception {
    var config =
        Files.writeString(
            dir.resolve("lantern.yaml"),
            """
            cluster: test
            auth: none
            client_tls: none
            peer_tls: none
            regions:
              lisbon:
                - {id: lisbon-1, client: "a.test:1", peer: "a.test:2", admin: "a.test:3"}
            """);
    var gateway =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + Files.createFile(dir.resolve("hosts")),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "gateway",
                "--config=" + config,
                "--region=lisbon",
                "--client=gateway.test:1",
                "--admin=gateway.test:2")
            .redirectErrorStream(true)
            .start();
    try {
      assertTrue(gateway.inputReader().lines().anyMatch(it -> it.contains("will keep trying")));

      gateway.toHandle().destroy();

      assertEquals(0, gateway.waitFor());
    } finally {
      gateway.destroyForcibly();
    }
  }
}
