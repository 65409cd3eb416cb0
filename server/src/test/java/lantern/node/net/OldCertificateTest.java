package lantern.node.net;

import static lantern.node.net.Loopback.A;
import static lantern.node.net.Loopback.B;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lantern.base.access.Authority;
import lantern.base.access.Security;
import lantern.base.config.Config;
import lantern.base.config.Config.KeyFile;
import lantern.base.peer.Service;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An old machine's certificate names only its host, which today's config file has dropped. */
@Timeout(60)
class OldCertificateTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({"FENCE, 1", "RELAY, 0", "ROLL_CALL, 0"})
  void itOpensTheFencesLinkAndNoOther(Service service, int frames) throws Exception {
    var root = Authority.create();
    var authority =
        new Authority(
            new KeyFile(Files.writeString(folder.resolve("ca.pem"), root.cert()), "ca"),
            new KeyFile(Files.writeString(folder.resolve("ca.key"), root.key()), "ca"));
    Loopback.config(folder, 5, FreePorts.reserve());
    var old = configOf(authority, "old.example", "old.example");
    var today = configOf(authority, "b", "new.example");

    try (var keysOfA = Security.open(old, A);
        var keysOfB = Security.open(today, B);
        var a = new Loopback(old, A, keysOfA.peerTls());
        var b = new Loopback(today, B, keysOfB.peerTls(), _ -> {})) {
      var link = a.loop.submit(() -> a.network.dial(B, service)).get();
      while (!a.loop.submit(link::isClosed).get()) Thread.sleep(10);

      assertEquals(frames, b.frames.get());
    }
  }

  private Config configOf(Authority authority, String certified, String hostOfA) throws Exception {
    var issued = authority.issue(List.of(certified));
    Files.writeString(folder.resolve(certified + ".pem"), issued.cert());
    Files.writeString(folder.resolve(certified + ".key"), issued.key());
    String text =
        Files.readString(folder.resolve("lantern.yaml"))
            .replace("127.0.0.1:5\"", hostOfA + ":5\"")
            .replace(
                "peer_tls: none",
                "peer_tls: {ca: ca.pem, cert: %s.pem, key: %<s.key}".formatted(certified));
    return Config.load(Files.writeString(folder.resolve(certified + ".yaml"), text));
  }
}
