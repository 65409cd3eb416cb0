package lantern.node.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import lantern.base.access.Authority;
import lantern.base.access.Security;
import lantern.base.config.Config;
import lantern.base.config.Config.KeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InitCommandTest {
  @TempDir Path dir;
  private final StringWriter errors = new StringWriter();

  @Test
  void eachReplicasFolderIsCompleteAndLacksTheAuthoritysKey() throws IOException {
    assertEquals(0, init("--region", "lisbon=a.example,a.example", "--region", "sydney=[::1]"));

    for (String id : new String[] {"lisbon-1", "lisbon-2", "sydney-1"}) {
      try (var security = Security.open(Config.load(dir.resolve(id + "/lantern.yaml")))) {
        assertTrue(security.access().isOn());
        assertTrue(security.clientTls().isPresent() && security.peerTls().isPresent());
      }
      assertFalse(Files.exists(dir.resolve(id + "/ca.key")));
      var mode = Files.getPosixFilePermissions(dir.resolve(id + "/jwt.key"));
      assertEquals("rw-------", PosixFilePermissions.toString(mode));
    }
  }

  @Test
  void aSecondRunAddsNewReplicasAndKeepsEveryKey() throws IOException {
    init();
    String keys = read("local-1/jwt.key") + read("local-1/ca.pem") + read("local-1/peer-key.pem");
    Files.writeString(
        dir.resolve("lantern.yaml"),
        "    - {id: local-4, client: \"d:1\", peer: \"d:2\", admin: \"d:3\"}\n",
        StandardOpenOption.APPEND);

    assertEquals(0, init());

    assertEquals(
        keys, read("local-4/jwt.key") + read("local-4/ca.pem") + read("local-1/peer-key.pem"));
    assertTrue(read("local-1/lantern.yaml").contains("local-4"));
  }

  @Test
  void aNewClusterHasTwoLanesAndAFileWithNoCountKeepsItsEight() throws IOException {
    init();
    assertEquals(2, Config.load(dir.resolve("local-1/lantern.yaml")).lanes().usual());
    Files.writeString(dir.resolve("lantern.yaml"), read("lantern.yaml").replace("lanes: 2\n", ""));

    assertEquals(0, init());

    assertEquals(8, Config.load(dir.resolve("local-1/lantern.yaml")).lanes().usual());
  }

  @Test
  void aClusterWithALargeRegionHasEight() {
    assertEquals(0, init("--pods", "lisbon=3", "--pods", "sydney=16"));
    assertEquals(8, Config.load(dir.resolve("lantern.yaml")).lanes().usual());
  }

  @Test
  void aPublicKeyReachesEveryFolder() throws IOException {
    init();
    Files.copy(dir.resolve("ca.pem"), dir.resolve("pub.pem"));
    Files.writeString(
        dir.resolve("lantern.yaml"),
        read("lantern.yaml").replace("hmac_secret_file: jwt.key", "public_key_file: pub.pem"));

    assertEquals(0, init());

    assertEquals(read("pub.pem"), read("local-3/pub.pem"));
    assertEquals(read("pub.pem"), read("gateway/pub.pem"));
  }

  @Test
  void soDoesANewSecretThatTheConfigNamesByItsInstalledPath() throws IOException {
    init();
    Files.writeString(dir.resolve("jwt.key"), "n".repeat(43));
    Files.writeString(
        dir.resolve("lantern.yaml"),
        read("lantern.yaml").replace("jwt.key", "/etc/lantern/jwt.key"));

    assertEquals(0, init());

    assertEquals("n".repeat(43), read("local-3/jwt.key"));
  }

  @Test
  void aSecretThatIsBeingRotatedInReachesEveryFolder() throws IOException {
    init();
    Files.writeString(dir.resolve("jwt.key.next"), "n".repeat(43));

    assertEquals(0, init());

    assertEquals(read("jwt.key.next"), read("local-3/jwt.key.next"));
  }

  @Test
  void andLeavesThemOnceTheRotationIsOver() throws IOException {
    init();
    Files.writeString(dir.resolve("jwt.key.next"), "n".repeat(43));
    init();
    Files.delete(dir.resolve("jwt.key"));
    Files.move(dir.resolve("jwt.key.next"), dir.resolve("jwt.key"));

    assertEquals(0, init());

    for (String folder : List.of("local-3/", "gateway/")) {
      assertEquals("n".repeat(43), read(folder + "jwt.key"));
      assertEquals("", read(folder + "jwt.key.next"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"jwt.key", "ca.pem"})
  void aMissingFileThatReplicasHoldIsNotMadeAnew(String name) throws IOException {
    init();
    String keys = read("ca.key") + read("local-1/" + name);
    Files.delete(dir.resolve(name));

    assertEquals(1, init());

    assertEquals(keys, read("ca.key") + read("local-1/" + name));
    assertTrue(errors.toString().contains("local-1/" + name), errors.toString());
  }

  @Test
  void renewingReplacesOnlyThePeerCertificates() throws IOException {
    init();
    String peer = read("local-1/peer-cert.pem");
    String client = read("local-1/client-cert.pem");

    assertEquals(0, init("--renew"));

    assertNotEquals(peer, read("local-1/peer-cert.pem"));
    assertEquals(client, read("local-1/client-cert.pem"));
  }

  @Test
  void newGatewayHostsReplaceAnIssuedPairButNeverTheOperatorsOwn() throws Exception {
    init();
    String issued = read("gateway/client-cert.pem");
    assertEquals(0, init("--gateway-host", "gw.example"));
    assertNotEquals(issued, read("gateway/client-cert.pem"));
    // From another authority, with every name that an issued one has. Its key comes first.
    var company = Authority.create();
    var cert = new KeyFile(Files.writeString(dir.resolve("company.pem"), company.cert()), "cert");
    var key = new KeyFile(Files.writeString(dir.resolve("company.key"), company.key()), "key");
    var own = new Authority(cert, key).issueForBrowsers(List.of("gw.example"));

    Files.writeString(dir.resolve("gateway/client-key.pem"), own.key());
    assertEquals(0, init("--gateway-host", "gw.example"));
    Files.writeString(dir.resolve("gateway/client-cert.pem"), own.cert());
    assertEquals(0, init("--gateway-host", "gw.example"));

    assertEquals(own.cert(), read("gateway/client-cert.pem"));
    assertEquals(own.key(), read("gateway/client-key.pem"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gateway/client", "local-1/client", "local-1/peer"})
  void aKeyThatAwaitsItsCertificateIsKept(String pair) throws IOException {
    init();
    String key = read(pair + "-key.pem");
    Files.delete(dir.resolve(pair + "-cert.pem"));

    assertEquals(1, init());

    assertEquals(key, read(pair + "-key.pem"));
    assertTrue(errors.toString().contains(pair + "-cert.pem is missing"), errors.toString());
  }

  @Test
  void neverWritesOverAConfig() throws IOException {
    init();
    String before = read("lantern.yaml");

    assertEquals(1, init("--region", "other=b.example"));

    assertEquals(before, read("lantern.yaml"));
  }

  @Test
  void aBadRegionLeavesNothingBehind() throws IOException {
    assertEquals(1, init("--region", "lisbon=a\", peer: \"b"));
    assertEquals(1, init("--region", "lisbon=a", "--region", "lisbon=b"));

    assertTrue(errors.toString().startsWith("lantern: --region lisbon="), errors.toString());
    try (var files = Files.list(dir)) {
      assertEquals(0, files.count());
    }
  }

  @Test
  void aRegionsPodsShareAFolderThatAlsoSuitsLaterPods() throws IOException {
    String domain = "a-namespace-whose-name-is-longer-than-most-would-be.svc.cluster.local";
    assertEquals(0, init("--pods", "lisbon=2," + domain, "--region", "sydney=b.example"));
    String certificate = read("lisbon/peer-cert.pem");
    Files.writeString(
        dir.resolve("lantern.yaml"), read("lantern.yaml").replace("lisbon-1", "lisbon-7"));
    assertEquals(0, init());

    assertEquals(1, init("--pods", "lisbon=5"), "it must not ignore the option");
    assertEquals(certificate, read("lisbon/peer-cert.pem"));
    assertFalse(Files.exists(dir.resolve("lisbon-0")));
    assertTrue(read("sydney-1/lantern.yaml").contains("lisbon-7.lisbon." + domain + ":7400"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"lisbon", "lisbon=0", "lisbon=three", "lisbon=3,example.com", "Lis_bon=3", "no=3"})
  void podsThatKubernetesCannotNameAreRefused(String pods) {
    assertEquals(1, init("--pods", pods));

    assertTrue(errors.toString().startsWith("lantern: --pods " + pods + ": "), errors.toString());
  }

  private int init(String... options) {
    var words = Stream.concat(Stream.of("init", dir.toString()), Stream.of(options));
    return Main.commandLine().setErr(new PrintWriter(errors)).execute(words.toArray(String[]::new));
  }

  private String read(String name) throws IOException {
    return Files.readString(dir.resolve(name));
  }
}
