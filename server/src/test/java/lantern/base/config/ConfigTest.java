package lantern.base.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config.TokenKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigTest {
  private static final String GOOD =
      """
      retention: 90s
      auth: {hmac_secret_file: keys/jwt.key, audience: boards}
      client_tls: none
      peer_tls: {ca: ca.pem, cert: cert.pem, key: /etc/key.pem}
      allowed_origins: ["HTTPS://Boards.example:443/", "http://[::1]:3000"]
      regions:
        sydney:
          - {id: sydney-1, client: "syd1.example:8080", peer: "[::1]:7400", admin: "10.0.0.1:9400"}
        no:
          - {id: 010, client: "a:1", peer: "a:2", admin: "a:3"}
      cluster: boards
      """;

  @TempDir Path dir;

  @Test
  void readsEverySettingAndFillsInDefaults() throws IOException {
    Config config = load(GOOD.getBytes(UTF_8));

    assertEquals(Duration.ofSeconds(90), config.retention());
    assertEquals(Duration.ofMinutes(30), config.maxHold());
    assertEquals(Duration.ofSeconds(20), config.drain());
    assertEquals(Optional.empty(), config.clientTls());
    assertEquals(Optional.of("boards"), config.auth().orElseThrow().parties().audience());
    assertEquals(List.of("https://boards.example", "http://[::1]:3000"), config.allowedOrigins());
  }

  @Test
  void refusesMoreRegionsThanCanBePlanned() {
    var text = new StringBuilder(GOOD);
    for (int i = 0; i < 31; i++) {
      text.insert(
          text.indexOf("cluster:"),
          "  r#:\n    - {id: r#, client: 'r#:1', peer: 'r#:2', admin: 'r#:3'}\n"
              .replace("#", "" + i));
    }

    var refusal = assertThrows(ConfigException.class, () -> load(text.toString().getBytes(UTF_8)));
    assertTrue(refusal.getMessage().contains("at most 32 regions"), refusal.getMessage());
  }

  @Test
  void aHomeIsInItsFirstLifeUnlessTheFileRaisesIt() throws IOException {
    var plain = load(GOOD.getBytes(UTF_8));
    var first = load((GOOD + "lives: {sydney: 1}").getBytes(UTF_8));
    var raised = load((GOOD + "lives: {sydney: 12, no: 1}").getBytes(UTF_8));

    assertEquals(plain.id(), first.id());
    assertNotEquals(plain.id(), raised.id());
    assertEquals("lives: {sydney: 12}", raised.topology().copy().lives().line());
  }

  @Test
  void aRemovedRegionKeepsItsLife() throws IOException {
    assertEquals(
        2, load((GOOD + "lives: {oslo: 2}").getBytes(UTF_8)).lives().of(new Region("oslo")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "2 | a number for each home",
        "{sydney: 0} | expected 1 to 999999",
        "{sydney: 1000000} | expected 1 to 999999"
      })
  void aWrongLifeIsRefused(String lives, String says) {
    byte[] file = (GOOD + "lives: " + lives).getBytes(UTF_8);

    var refusal = assertThrows(ConfigException.class, () -> load(file));
    assertTrue(refusal.getMessage().contains(says), refusal.getMessage());
  }

  @Test
  void aDayIsAUnit() {
    assertEquals(Duration.ofDays(7), Notation.duration("7d"));
  }

  @Test
  void startsRelativePathsAtTheFilesFolder() throws IOException {
    Config config = load(GOOD.getBytes(UTF_8));

    var secret = (TokenKeys.HmacSecret) config.auth().orElseThrow().keys();
    assertEquals(dir.resolve("keys/jwt.key"), secret.file().path());
    assertEquals(Path.of("/etc/key.pem"), config.peerTls().orElseThrow().identity().key().path());
  }

  @Test
  void keepsNamesAndOrderAsWrittenAndResolvesNoHost() throws IOException {
    Config config = load(GOOD.getBytes(UTF_8));

    assertEquals(List.of(new Region("sydney"), new Region("no")), config.topology().regions());
    assertEquals(List.of(new ReplicaId("010")), config.topology().replicas(new Region("no")));
    Config.Replica sydney = config.replica(new ReplicaId("sydney-1"));
    assertTrue(sydney.client().isUnresolved());
    assertEquals("[::1]:7400", Notation.hostAndPort(sydney.peer()));
  }

  @Test
  void readsWhatOtherEditorsSave() throws IOException {
    Config expected = load(GOOD.getBytes(UTF_8));

    assertEquals(expected, load(("\uFEFF" + GOOD.replace("\n", "\r\n")).getBytes(UTF_8)));
    assertEquals(expected, load(GOOD.getBytes(UTF_16)));
    assertEquals(expected, load(GOOD.strip().getBytes(UTF_8)));
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '\'',
      textBlock =
          """
          retention:        | retenshun:          | 1: retenshun: unknown setting; did you mean retention?
          90s               | soon                | 1: retention: expected a whole number of ms, s, m, h or d
          90s               | 90                  | 1: retention: expected a whole number
          90s               | 0s                  | 1: retention: must be at least 1s
          90s               | 999999999h          | 1: retention: expected at most ten years
          90s               | ''                  | 1: retention: has no value
          cluster: boards   | ''                  | 1: cluster is missing; give each cluster a name
          cluster: boards   | 'cluster: ""'       | 11: cluster:
          client_tls: none  | ''                  | 1: client_tls is missing; set it to
          client_tls: none  | client_tls: false   | 3: client_tls: expected {cert: FILE, key: FILE}, or none
          client_tls: none  | client_tls: {}      | 3: client_tls: cert is missing
          client_tls: none  | retention: 1m       | 3: retention: is already set on line 1
          audience: boards  | public_key_file: k  | 2: auth: needs exactly one of
          hmac_secret_file: keys/jwt.key | jwks_url: http://keys.example | 2: auth.jwks_url: expected an https URL
          hmac_secret_file: keys/jwt.key | jwks_url: https://keys.example | 2: auth: jwks_url needs issuer too
          hmac_secret_file: keys/jwt.key, audience: boards | jwks_url: https://keys.example, issuer: us | 2: auth: jwks_url needs audience too
          allowed_origins   | allowed_hosts       | 5: allowed_hosts: expected a host name with no scheme
          443/              | 443/app             | 5: allowed_origins: expected an origin with no path
          'sydney:'         | 'syd/ney:'          | 7: regions.syd/ney: expected up to 63 letters
          id: 010           | id: ../x            | 10: regions.no.id: expected up to 63 letters
          id: 010           | id: SYDNEY-1        | 10: regions.no.id: the id SYDNEY-1 is already used on line 8
          a:2               | a:1                 | 10: regions.no.peer: the address a:1 is already used on line 10
          a:2               | a:70000             | 10: regions.no.peer: expected a port from 1 to 65535
          a:2               | a..b:2              | 10: regions.no.peer: expected a valid host name
          a:2               | http://a:2          | 10: regions.no.peer: expected host:port
          'a:3"}'           | 'a:3"'              | 11: not valid YAML
          """)
  void namesTheLineAndTheCause(String good, String bad, String expected) {
    byte[] text = GOOD.replace(good, bad).getBytes(UTF_8);

    String message = assertThrows(ConfigException.class, () -> load(text)).getMessage();

    assertTrue(message.startsWith(dir.resolve("lantern.yaml") + ":" + expected), message);
  }

  @Test
  void namesANoBreakSpace() {
    byte[] text = "# pasted\ncluster:\u00a0boards\nauth: none\n".getBytes(UTF_8);

    String message = assertThrows(ConfigException.class, () -> load(text)).getMessage();

    assertTrue(message.contains("line 2 has a no-break space"), message);
  }

  @Test
  void namesAReplicaThatIsNotListed() throws IOException {
    Config config = load(GOOD.getBytes(UTF_8));

    var mistake =
        assertThrows(ConfigException.class, () -> config.replica(new ReplicaId("sydny-1")));

    assertEquals("the config has no replica sydny-1; did you mean sydney-1?", mistake.getMessage());
  }

  @Test
  void anyDamageGivesAConfigOrAnErrorThatNamesTheFile() throws IOException {
    String[] debris = {
      "&a ",
      "*a",
      "!!binary ",
      "<<: ",
      "? ",
      "---\n",
      "\"\\U9999999",
      "\"\\UFFFFFFFF\"",
      "\"\\0\"",
      "[",
      "]",
      "{",
      "}",
      "\t",
      "\n",
      "\0",
      "\uFFFF",
      "|",
      "%YAML 9",
      "~",
      ": ",
      "#",
      "- ",
      "'",
      "[".repeat(500)
    };
    var random = new SplittableRandom(1);
    int refused = 0;
    for (int run = 0; run < 3000; run++) {
      var text = new StringBuilder(GOOD);
      for (int edit = random.nextInt(3); edit >= 0; edit--) {
        int at = random.nextInt(text.length());
        text.replace(at, at + random.nextInt(12), debris[random.nextInt(debris.length)]);
      }
      try {
        assertTrue(load(text.toString().getBytes(UTF_8)).topology().regions().size() > 0);
      } catch (ConfigException e) {
        assertTrue(e.getMessage().contains("lantern.yaml:"), e.getMessage());
        refused++;
      }
    }
    assertTrue(refused > 2000, "most damage is noticed");
  }

  private Config load(byte[] text) throws IOException {
    return Config.load(Files.write(dir.resolve("lantern.yaml"), text));
  }
}
