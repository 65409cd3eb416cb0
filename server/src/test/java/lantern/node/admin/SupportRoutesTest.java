package lantern.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lantern.base.config.Config;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SupportRoutesTest {
  private static final String CONFIG =
      """
      cluster: test
      auth: none
      client_tls: none
      peer_tls: none
      allowed_hosts: [console.example]
      regions:
        lisbon: [{id: lisbon-1, client: "a:1", peer: "a:2", admin: "lis1.example:3"}]
        sydney: [{id: sydney-1, client: "b:1", peer: "b:2", admin: "syd1.example:3"}]
      """;

  @Test
  void withAuthOffAPageThatPointsItsOwnNameAtThePortLearnsNothing(@TempDir Path dir)
      throws IOException {
    try (var replica =
        new FakeReplica(Config.load(Files.writeString(dir.resolve("lantern.yaml"), CONFIG)))) {
      for (String path :
          List.of("connections", "usage", "topic", "cluster/connections", "cluster/usage")) {
        assertEquals("403", status(replica, path, "stranger.example"));
      }
      for (String host : List.of("127.0.0.1:3", "lis1.example:3", "console.example")) {
        assertEquals("200", status(replica, "connections", host));
      }
    }
  }

  private static String status(FakeReplica replica, String path, String host) throws IOException {
    var address = replica.admin.address();
    try (var socket = new Socket(address.getAddress(), address.getPort())) {
      socket
          .getOutputStream()
          .write("GET /v1/%s HTTP/1.1\r\nHost: %s\r\n\r\n".formatted(path, host).getBytes(UTF_8));
      return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
    }
  }
}
