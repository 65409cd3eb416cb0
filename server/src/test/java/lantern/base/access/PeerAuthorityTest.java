package lantern.base.access;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import lantern.base.config.Config.KeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerAuthorityTest {
  @Test
  void aNewFileOfAuthoritiesThatRefusesItsOwnCertificateIsATrouble(@TempDir Path dir)
      throws Exception {
    var folder = new TestKeyFolder(dir);
    var root = Authority.create();
    folder.write("ca.pem", root.cert());
    folder.write("ca.key", root.key());
    var authority =
        new Authority(
            new KeyFile(dir.resolve("ca.pem"), "ca"), new KeyFile(dir.resolve("ca.key"), "key"));
    var own = authority.issue(List.of("lisbon-1"));
    folder.write("cert.pem", own.cert());
    folder.write("key.pem", own.key());

    try (var security = folder.open("none", "none", "{ca: ca.pem, cert: cert.pem, key: key.pem}")) {
      folder.write("ca.pem", Authority.create().cert());
      TestKeyFolder.settle(security);

      assertEquals(1, security.troubles().size());

      folder.write("ca.pem", root.cert());
      TestKeyFolder.settle(security);
      assertEquals(List.of(), security.troubles());
    }
  }
}
