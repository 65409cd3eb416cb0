package lantern.base.access;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config.KeyFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnNameTest {
  @ParameterizedTest
  @CsvSource({
    "lisbon-1, lisbon-1, 0",
    "lisbon-1, *.peers.example, 0",
    "lisbon-1, elsewhere.example, 1",
    "lisbon-1, lisbon-2, 1",
    "lisbon-1, gateway.lantern.invalid, 1",
    "gateway, gateway.lantern.invalid, 0",
    "gateway, lisbon-2, 0",
    "gateway, elsewhere.example, 1"
  })
  void aRenewalThatPeersWouldRefuseForItsNamesIsATrouble(
      String process, String name, int troubles, @TempDir Path dir) throws Exception {
    var folder = new TestKeyFolder(dir);
    var root = Authority.create();
    folder.write("ca.pem", root.cert());
    folder.write("ca.key", root.key());
    var authority =
        new Authority(
            new KeyFile(dir.resolve("ca.pem"), "ca"), new KeyFile(dir.resolve("ca.key"), "key"));
    install(folder, authority.issue(List.of("lisbon-1")));
    var self = Optional.of(process).filter(it -> !it.equals("gateway")).map(ReplicaId::new);

    try (var security =
        folder.open("none", "none", "{ca: ca.pem, cert: cert.pem, key: key.pem}", self)) {
      install(folder, authority.issue(List.of(name)));
      TestKeyFolder.settle(security);

      assertEquals(troubles, security.troubles().size());
    }
  }

  private static void install(TestKeyFolder folder, Authority.Issued issued) throws Exception {
    folder.write("cert.pem", issued.cert());
    folder.write("key.pem", issued.key());
  }
}
