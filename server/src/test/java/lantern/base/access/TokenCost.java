package lantern.base.access;

import static lantern.base.access.TestKeyFolder.hs256;
import static lantern.base.access.TestKeyFolder.keyPair;
import static lantern.base.access.TestKeyFolder.pem;
import static lantern.base.access.TestKeyFolder.signed;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Prints what it costs to check the tokens of a reconnect storm. Run it with {@code mvn test
 * -Dtest=TokenCost}.
 */
class TokenCost {
  private static final int CLIENTS = 15_000;
  private static final String SECRET = "s".repeat(64);
  private static final String CLAIMS =
      "{\"exp\":1900000000,\"sub\":\"user-%d\",\"lantern\":{\"subscribe\":[\"lisbon/acme/*\"]}}";

  @ParameterizedTest
  @ValueSource(strings = {"HS256", "RS256", "ES256"})
  void ofAStorm(String algorithm, @TempDir Path dir) throws Exception {
    var folder = new TestKeyFolder(dir);
    boolean hmac = algorithm.equals("HS256");
    KeyPair pair = algorithm.equals("RS256") ? keyPair("RSA", 2048) : keyPair("EC", 256);
    folder.write("key", hmac ? SECRET : pem(pair.getPublic()));
    String auth = hmac ? "{hmac_secret_file: key}" : "{public_key_file: key}";
    var tokens = new ArrayList<String>();
    for (int user = 0; user < CLIENTS; user++) {
      String claims = CLAIMS.formatted(user);
      tokens.add(hmac ? hs256(SECRET, "{\"alg\":\"HS256\"}", claims) : signed(pair, "k", claims));
    }
    Access access = folder.open(auth, "none", "none").access();

    System.out.printf(
        "%s, microseconds a token: first storm %.1f, second %.1f, one token again %.2f%n",
        algorithm,
        microsEach(access, tokens),
        microsEach(access, tokens),
        microsEach(access, Collections.nCopies(100 * CLIENTS, tokens.getFirst())));
  }

  private static double microsEach(Access access, List<String> tokens) {
    var threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    for (String token : tokens) assertTrue(access.verify(token) instanceof Verdict.Accepted);
    return (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / tokens.size();
  }
}
