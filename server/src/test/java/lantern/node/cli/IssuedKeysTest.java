package lantern.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import lantern.base.access.Authority;
import lantern.base.access.Security;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The certificates and tokens that the commands make and read. */
class IssuedKeysTest {
  /** The promised 10 s, and some slack. */
  private static final Duration READ_AGAIN_WITHIN = Duration.ofSeconds(12);

  @TempDir Path dir;

  @Test
  void clientsThatTrustANewAuthorityAcceptTheClientPort() throws Exception {
    init();

    replaceAuthority();

    var shown = certificate("local-1/client-cert.pem");
    var trusted = certificate("local-1/ca.pem");
    assertDoesNotThrow(() -> shown.verify(trusted.getPublicKey()));
  }

  @Test
  void aRenewedCertificateStillNamesTheGatewaysHost() throws Exception {
    init("--gateway-host", "live.example");

    deleteClientPair("gateway");
    init("--renew");

    assertNames("gateway", "live.example");
  }

  @Test
  void aReplicaOnANewMachineGetsACertificateThatNamesIt() throws Exception {
    init("--region", "lisbon=lost.example");
    Path config = dir.resolve("lantern.yaml");

    Files.writeString(config, Files.readString(config).replace("lost.example", "new.example"));
    init();

    assertNames("lisbon-1", "new.example");
  }

  @Test
  void aMoveAndANewAuthorityKeepTheClientPortsKeyAndNames() throws Exception {
    init("--region", "lisbon=old.example", "--gateway-host", "live.example");
    Path key = dir.resolve("lisbon-1/client-key.pem");
    String before = Files.readString(key);
    Path config = dir.resolve("lantern.yaml");

    Files.writeString(config, Files.readString(config).replace("old.example", "new.example"));
    replaceAuthority();

    assertEquals(before, Files.readString(key));
    assertNames("lisbon-1", "old.example");
    assertNames("gateway", "live.example");
    assertEquals(List.of(), troubles("lisbon-1"));
  }

  @Test
  void anAuthorityThatIsReplacedInOneStepSignsTheClientPortToo() throws Exception {
    init();
    Authority.Issued fresh = Authority.create();

    Files.writeString(dir.resolve("ca.pem"), fresh.cert());
    Files.writeString(dir.resolve("ca.key"), fresh.key());
    init("--renew");

    assertEquals(List.of(), troubles("local-1"));
  }

  @Test
  void hostsThatWereNeverNotedAreLearnedFromTheCertificateOrElseAskedFor() throws Exception {
    init("--gateway-host", "live.example");
    Path noted = dir.resolve("gateway-hosts.txt");
    Files.delete(noted);
    init();
    deleteClientPair("gateway");
    init("--renew");
    assertNames("gateway", "live.example");

    Files.delete(noted);
    deleteClientPair("gateway");

    assertEquals(1, Main.commandLine().execute("init", dir.toString(), "--renew"));
    assertTrue(Files.notExists(dir.resolve("gateway/client-cert.pem")));
  }

  @Test
  void aReplicaReportsAClientCertificateOfAFormerAuthority() throws Exception {
    init();
    Path cert = dir.resolve("local-1/client-cert.pem");
    String former = Files.readString(cert);
    replaceAuthority();

    Files.writeString(cert, former);

    assertTrue(troubles("local-1").toString().contains("its authority is not in peer_tls.ca"));
  }

  @Test
  void aReplicaReportsAClientCertificateForAnotherHost() throws Exception {
    init("--region", "lisbon=lost.example");
    Path config = dir.resolve("lisbon-1/lantern.yaml");
    String text = Files.readString(config);

    Files.writeString(config, text.replace("lost.example:8080", "0.0.0.0:8080"));
    assertEquals(List.of(), troubles("lisbon-1"));
    Files.writeString(config, text.replace("lost.example", "new.example"));
    assertTrue(troubles("lisbon-1").toString().contains("does not name new.example"));
  }

  @Test
  void aClientWithAFileOfAuthoritiesChecksBothTheAuthorityAndTheHost() throws Exception {
    init("--gateway-host", "live.example");
    run("init", dir.resolve("other").toString());
    var options = CommandLine.populateCommand(new ClientOptions(), "--ca=" + dir.resolve("ca.pem"));
    try (HttpClient client = options.http()) {
      Files.writeString(dir.resolve("ca.pem"), "half written");

      assertEquals(204, status(client, "local-1"));
      assertThrows(SSLHandshakeException.class, () -> status(client, "gateway"));
      assertThrows(SSLHandshakeException.class, () -> status(client, "other/local-1"));
    }
  }

  /** A relay builds this HTTP client as it starts, and publishes through it for good. */
  @Test
  void aRelaysClientTrustsTheAuthorityThatIsNowInItsFile() throws Exception {
    init();
    var options = CommandLine.populateCommand(new ClientOptions(), "--ca=" + dir.resolve("ca.pem"));
    try (HttpClient running = options.http()) {
      deleteClientPair("local-1");
      replaceAuthority();

      HttpsServer replica = standIn(dir.resolve("local-1"));
      try (HttpClient restarted = options.http()) {
        assertEquals(204, statusOnceTrusted(restarted, replica));
        assertEquals(
            204, assertDoesNotThrow(() -> statusOnceTrusted(running, replica), "with no restart"));
      } finally {
        replica.stop(0);
      }
    }
  }

  /** The roster of docs/guides/presence.md shows {@code info.name}. */
  @Test
  void aTokensNameIsWhereTheGuidesRosterLooksForIt() {
    init();

    String config = "--config=" + dir.resolve("lantern.yaml");
    String token = run("token", config, "--presence=local/*", "--sub=u42", "--info=Ana");

    var claims = new String(Base64.getUrlDecoder().decode(token.split("\\.", -1)[1]), UTF_8);
    assertTrue(claims.contains("\"info\":{\"name\":\"Ana\"}"), claims);
  }

  /** As in docs/guides/rotate-keys.md. */
  private void replaceAuthority() throws Exception {
    Path trusted = dir.resolve("ca.pem");
    Authority.Issued fresh = Authority.create();
    Files.writeString(trusted, Files.readString(trusted) + fresh.cert());
    Files.writeString(dir.resolve("ca.key"), fresh.key());
    init("--renew");
    Files.writeString(trusted, fresh.cert());
    init();
  }

  private List<String> troubles(String replica) {
    Config config = Config.load(dir.resolve(replica).resolve("lantern.yaml"));
    try (var security = Security.open(config, new ReplicaId(replica))) {
      return security.troubles();
    }
  }

  private int status(HttpClient client, String folder) throws Exception {
    HttpsServer server = standIn(dir.resolve(folder));
    try {
      var url = URI.create("https://127.0.0.1:" + server.getAddress().getPort());
      return client
          .send(HttpRequest.newBuilder(url).build(), BodyHandlers.discarding())
          .statusCode();
    } finally {
      server.stop(0);
    }
  }

  private void deleteClientPair(String folder) throws IOException {
    Files.delete(dir.resolve(folder).resolve("client-cert.pem"));
    Files.delete(dir.resolve(folder).resolve("client-key.pem"));
  }

  private void assertNames(String folder, String host) throws Exception {
    var names = certificate(folder + "/client-cert.pem").getSubjectAlternativeNames();
    assertTrue(names.stream().anyMatch(name -> name.contains(host)), host + " is not in " + names);
  }

  private X509Certificate certificate(String file) throws Exception {
    try (var in = Files.newInputStream(dir.resolve(file))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }

  /** Shows that folder's client certificate, and answers 204. */
  private static HttpsServer standIn(Path folder) throws IOException {
    var cert = folder.resolve("client-cert.pem").toFile();
    var key = folder.resolve("client-key.pem").toFile();
    var tls = SslContextBuilder.forServer(cert, key).sslProvider(SslProvider.JDK).build();
    var server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) tls).context()));
    server.createContext("/", exchange -> exchange.sendResponseHeaders(204, -1));
    server.start();
    return server;
  }

  private static int statusOnceTrusted(HttpClient client, HttpsServer server) throws Exception {
    var url = URI.create("https://127.0.0.1:" + server.getAddress().getPort());
    var request = HttpRequest.newBuilder(url).timeout(READ_AGAIN_WITHIN).build();
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return client.send(request, BodyHandlers.discarding()).statusCode();
      } catch (SSLHandshakeException distrust) {
        if (System.nanoTime() - startNanos > READ_AGAIN_WITHIN.toNanos()) throw distrust;
        Thread.sleep(500);
      }
    }
  }

  private void init(String... flags) {
    run(Stream.concat(Stream.of("init", dir.toString()), Stream.of(flags)).toArray(String[]::new));
  }

  /** What the command prints. */
  private static String run(String... args) {
    var printed = new ByteArrayOutputStream();
    PrintStream realOut = System.out;
    System.setOut(new PrintStream(printed, true, UTF_8));
    try {
      assertEquals(0, Main.commandLine().execute(args));
    } finally {
      System.setOut(realOut);
    }
    return printed.toString(UTF_8);
  }
}
