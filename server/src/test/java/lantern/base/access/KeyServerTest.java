package lantern.base.access;

import static lantern.base.access.TestKeyFolder.hs256;
import static lantern.base.access.TestKeyFolder.keyPair;
import static lantern.base.access.TestKeyFolder.signed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.KeyUse;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.interfaces.ECPublicKey;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class KeyServerTest {
  private static final String CLAIMS =
      "{\"exp\":1900000000,\"iss\":\"us\",\"aud\":\"boards\",\"lantern\":{}}";

  private final AtomicInteger requests = new AtomicInteger();
  private volatile String answer = "out of order";
  private HttpServer server;
  private TestKeyFolder folder;
  private KeyPair first;
  private KeyPair second;

  @BeforeEach
  void serve(@TempDir Path dir) throws Exception {
    folder = new TestKeyFolder(dir);
    first = keyPair("EC", 256);
    second = keyPair("EC", 256);
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requests.incrementAndGet();
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(answer.getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void fetchesANewKeySoonAfterATokenNamesItButIsNotFlooded() throws Exception {
    publish(jwk(first, "one", KeyUse.SIGNATURE));
    Security security = open();
    publish(jwk(first, "one", KeyUse.SIGNATURE), jwk(second, "two", KeyUse.SIGNATURE));

    for (int seconds = 0; seconds < 5; seconds++) {
      assertFalse(accepts(security, second, "two"));
      wait(security, Duration.ofSeconds(1));
    }

    assertTrue(accepts(security, second, "two"));
    assertTrue(accepts(security, first, "one"));
    assertEquals(2, requests.get());
  }

  @Test
  void dropsAWithdrawnKeyWithinAMinute() throws Exception {
    publish(jwk(first, "one", KeyUse.SIGNATURE));
    Security security = open();
    assertTrue(accepts(security, first, "one"));

    publish(jwk(second, "two", KeyUse.SIGNATURE));
    wait(security, Duration.ofMinutes(1));

    assertFalse(accepts(security, first, "one"));
  }

  @Test
  void dropsTheLastKeyOnceTheSetHasBeenEmptyForFiveMinutesAndTakesItBack() throws Exception {
    publish(jwk(first, "one", KeyUse.SIGNATURE));
    Security security = open();

    publish();
    keepAsking(security, Duration.ofMinutes(5));
    assertTrue(accepts(security, first, "one"));
    keepAsking(security, Duration.ofMinutes(1));
    assertFalse(accepts(security, first, "one"));

    publish(jwk(first, "one", KeyUse.SIGNATURE));
    wait(security, Duration.ofSeconds(5));
    assertTrue(accepts(security, first, "one"));
  }

  @Test
  void neitherALongOutageNorSpellsOfEmptyAnswersDropAKey() throws Exception {
    Security security = open();

    for (int spell = 0; spell < 2; spell++) {
      publish(jwk(first, "one", KeyUse.SIGNATURE));
      wait(security, Duration.ofSeconds(5));
      publish();
      keepAsking(security, Duration.ofMinutes(4));
      answer = "out of order";
      keepAsking(security, Duration.ofMinutes(6));
      publish();
      wait(security, Duration.ofSeconds(5));

      assertTrue(accepts(security, first, "one"));
    }
  }

  @Test
  void aSetWithNoUsableKeyLeavesTheOldInUse() throws Exception {
    publish(jwk(first, "one", KeyUse.SIGNATURE));
    Security security = open();

    publish(jwk(second, "two", KeyUse.ENCRYPTION));
    wait(security, Duration.ofMinutes(1));

    assertTrue(security.hasKeys() && accepts(security, first, "one"));
    assertTrue(security.troubles().getFirst().contains("lists no key"));
  }

  @Test
  void startsDuringAnOutageAndKeepsItsKeysThroughTheNext() throws Exception {
    Security security = open();
    assertFalse(security.hasKeys());
    assertEquals(Verdict.NO_KEYS, security.access().verify(signed(first, "one", CLAIMS)));

    publish(jwk(first, "one", KeyUse.SIGNATURE));
    wait(security, Duration.ofSeconds(5));
    answer = "{}";
    wait(security, Duration.ofMinutes(1));

    assertTrue(accepts(security, first, "one"));
    assertEquals(1, security.troubles().size());
  }

  @Test
  @Timeout(value = 20, threadMode = SEPARATE_THREAD)
  void anAnswerThatNeverEndsIsAnOutage() throws Exception {
    publish(jwk(first, "one", KeyUse.SIGNATURE));
    Security security = open();
    server.createContext(
        "/keys",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            while (true) {
              exchange.getResponseBody().write(' ');
              exchange.getResponseBody().flush();
              LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
          }
        });

    wait(security, Duration.ofMinutes(1));

    assertTrue(accepts(security, first, "one"));
    assertEquals(1, security.troubles().size());
  }

  @Test
  void passesOverSecretsUnknownKindsAndKeysForEncryption() throws Exception {
    String secret = "s".repeat(32);
    String encoded = TestKeyFolder.encode(secret.getBytes(StandardCharsets.UTF_8));
    publish(
        "{\"kty\":\"oct\",\"k\":\"" + encoded + "\"}",
        "{\"kty\":\"future\"}",
        "null",
        "\"no object\"",
        "{\"kty\":\"RSA\",\"n\":\"AQAB\",\"e\":\"AQAB\",\"oth\":[{}]}",
        "{\"kty\":\"RSA\",\"kid\":\"lacks its numbers\"}",
        jwk(second, "two", KeyUse.ENCRYPTION),
        jwk(first, "one", KeyUse.SIGNATURE));
    Security security = open();

    assertTrue(accepts(security, first, "one"));
    assertFalse(accepts(security, second, "two"));
    assertTrue(
        security.access().verify(hs256(secret, "{\"alg\":\"HS256\"}", CLAIMS))
            instanceof Verdict.Refused);
  }

  private Security open() throws IOException {
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/keys";
    return folder.open("{jwks_url: \"" + url + "\", issuer: us, audience: boards}", "none", "none");
  }

  private void wait(Security security, Duration time) {
    folder.pass(time);
    security.refresh();
  }

  private void keepAsking(Security security, Duration time) {
    for (long s = 0; s < time.toSeconds(); s += 5) wait(security, Duration.ofSeconds(5));
  }

  private void publish(String... keys) {
    answer = "{\"keys\":[" + String.join(",", keys) + "]}";
  }

  private static String jwk(KeyPair pair, String id, KeyUse use) {
    var key = new ECKey.Builder(Curve.P_256, (ECPublicKey) pair.getPublic());
    return key.keyID(id).keyUse(use).build().toJSONString();
  }

  private static boolean accepts(Security security, KeyPair pair, String id) throws Exception {
    return security.access().verify(signed(pair, id, CLAIMS)) instanceof Verdict.Accepted;
  }
}
