package lantern.base.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lantern.base.access.TestKeyFolder.hs256;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import lantern.OutsideFaultModel;
import lantern.base.access.Verdict.Accepted;
import lantern.base.access.Verdict.Refused;
import lantern.base.identity.RevocationKey;
import lantern.base.identity.RevocationKey.Claim;
import lantern.edge.port.protocol.RevokeBody;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A token that has a name is taken only if a revocation can reach it. It is now 1800000000. */
class RevocableTokensTest {
  private static final String SECRET = "0123456789abcdef".repeat(2);

  private TestKeyFolder folder;
  private Access access;

  @BeforeEach
  void open(@TempDir Path dir) throws IOException {
    folder = new TestKeyFolder(dir);
    folder.write("jwt.key", SECRET);
    access = folder.open("{hmac_secret_file: jwt.key}", "none", "none").access();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "sub":"bo", "iat":1800000006             | iat is over 5 s ahead
          "sub":"bo", "jti":"9f", "iat":1800003600 | iat is over 5 s ahead
          "sub":42.0                               | sub must be
          "sub":1e3                                | sub must be
          "sub":["bo"]                             | sub must be
          "sub":"bo", "jti":{"id":1}               | jti must be
          "sub":""                                 | is empty
          "sub":"", "jti":""                       | is empty
          """)
  void oneThatNoRevocationCouldReachIsRefusedWithItsCause(String claims, String cause)
      throws Exception {
    String given = assertInstanceOf(Refused.class, verify(claims)).cause();
    assertTrue(given.contains(cause) && given.length() <= 123, given);
  }

  @ParameterizedTest
  @CsvSource({"0", "-7", "9007199254740993", "12345678901234567891", "-12345678901234567891"})
  void aNumberIsNamedByAllItsDigits(String digits) throws Exception {
    var token = (Accepted) verify("\"sub\":%s,\"jti\":%s".formatted(digits, digits));
    assertEquals(RevocationKey.of(Claim.SUB, digits), token.grant().id().user());
    assertEquals(RevocationKey.of(Claim.JTI, digits), token.grant().id().token());
    assertEquals(digits, token.user());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "sub":"bo", "iat":1800000005.9         | 1800000005
          "sub":"bo", "jti":"", "iat":1700000000 | 1700000000
          "sub":"bo", "iat":1800000000000        | 0
          "jti":"9f", "iat":1800003600           | 0
          "iat":1800003600                       | 0
          """)
  void noTokenIsDatedPastWhatARevocationCanName(String claims, long second) throws Exception {
    assertEquals(second, ((Accepted) verify(claims)).grant().id().issuedAtSeconds());
  }

  @Test
  void oneThatWasShownEarlyHasItsDateOnceThatHasCome() throws Exception {
    String claims = "\"jti\":\"9f\",\"iat\":1800000008";
    assertTrue(((Accepted) verify(claims)).grant().id().isUndated());

    folder.pass(Duration.ofSeconds(3));

    assertEquals(1800000008, ((Accepted) verify(claims)).grant().id().issuedAtSeconds());
  }

  @Test
  @OutsideFaultModel("future-iat-works-later")
  void aCallWithTheIssuersTimeReachesATokenThatWillBeTakenLater() throws Exception {
    byte[] call = "{\"sub\":\"bo\",\"before\":1800000001}".getBytes(UTF_8);
    var madeEarlier = RevokeBody.parse(call, call.length, (1_800_000_000L - 15) * 1000);
    var token = (Accepted) verify("\"sub\":\"bo\",\"iat\":1800000000");
    assertTrue(token.grant().id().issuedAtSeconds() < madeEarlier.before());
  }

  @Test
  @OutsideFaultModel("future-iat-works-later")
  void aCallWithNoTimeReachesATokenThatWillBeTakenLater() throws Exception {
    byte[] call = "{\"sub\":\"bo\"}".getBytes(UTF_8);
    var madeEarlier = RevokeBody.parse(call, call.length, (1_800_000_000L - 15) * 1000);
    var token = (Accepted) verify("\"sub\":\"bo\",\"iat\":1800000000");
    assertTrue(token.grant().id().issuedAtSeconds() < madeEarlier.before());
  }

  private Verdict verify(String claims) throws Exception {
    String payload = "{\"exp\":1800009000,\"lantern\":{}," + claims + "}";
    return access.verify(hs256(SECRET, "{\"alg\":\"HS256\"}", payload));
  }
}
