package lantern.base.access;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AudienceTest {
  /** RFC 7519, section 4.1.3: whoever is not named in a token's audience must reject it. */
  @Test
  void withNoAudienceSetATokenForAnotherServiceIsRefused(@TempDir Path dir) throws Exception {
    var folder = new TestKeyFolder(dir);
    String secret = "s".repeat(32);
    folder.write("jwt.key", secret);
    String claims = "{\"exp\":1800000060,\"aud\":\"billing\",\"lantern\":{}}";

    try (var security = folder.open("{hmac_secret_file: jwt.key}", "none", "none")) {
      var verdict =
          security.access().verify(TestKeyFolder.hs256(secret, "{\"alg\":\"HS256\"}", claims));

      assertInstanceOf(Verdict.Refused.class, verdict);
    }
  }

  @Test
  void oneTokenIsGoodBothBeforeAndAfterAnAudienceIsSet(@TempDir Path dir) throws Exception {
    var folder = new TestKeyFolder(dir);
    String secret = "s".repeat(32);
    folder.write("jwt.key", secret);
    String claims = "{\"exp\":1800000060,\"aud\":[\"boards\",\"lantern\"],\"lantern\":{}}";
    String token = TestKeyFolder.hs256(secret, "{\"alg\":\"HS256\"}", claims);

    for (String audience : List.of("", ", audience: boards")) {
      try (var security =
          folder.open("{hmac_secret_file: jwt.key" + audience + "}", "none", "none")) {
        assertInstanceOf(Verdict.Accepted.class, security.access().verify(token));
      }
    }
  }
}
