package lantern.base.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static lantern.base.access.TestKeyFolder.hs256;
import static lantern.base.access.TestKeyFolder.keyPair;
import static lantern.base.access.TestKeyFolder.pem;
import static lantern.base.access.TestKeyFolder.settle;
import static lantern.base.access.TestKeyFolder.signed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import lantern.Race;
import lantern.base.config.Config;
import lantern.base.config.Config.KeyFile;
import lantern.base.config.Config.Parties;
import lantern.base.config.ConfigException;
import lantern.base.topic.Topic;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokensTest {
  private static final String SECRET = "0123456789abcdef".repeat(2);
  private static final String HS256 = "{\"alg\":\"HS256\"}";
  private static final String CLAIMS =
      "{\"exp\":1800000060,\"aud\":\"boards\",\"lantern\":{\"publish\":[\"*\"]}}";

  private TestKeyFolder folder;
  private Security security;
  private Access access;

  @BeforeEach
  void openWithASecret(@TempDir Path dir) throws IOException {
    folder = new TestKeyFolder(dir);
    folder.write("jwt.key", SECRET + "\n");
    open("{hmac_secret_file: jwt.key, audience: boards}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | "exp":1800000001, "aud":"boards", "lantern":{}
          true  | "exp":1800000000.5, "aud":["billing","boards"], "lantern":{}
          false | "exp":1e300, "aud":"boards", "lantern":{}
          false | "exp":1800000060000, "aud":"boards", "lantern":{}
          false | "exp":253402300800, "aud":"boards", "lantern":{}
          false | "exp":1800000060, "aud":"boards", "lantern":{"reset":true}
          true  | "exp":253402300799, "aud":"boards", "lantern":{}, "other":[1]
          true  | "exp":1800000060, "nbf":1800000004, "aud":"boards", "lantern":{}
          false | "exp":1800000060, "nbf":1800000030, "aud":"boards", "lantern":{}
          false | "exp":1800000060, "nbf":"now", "aud":"boards", "lantern":{}
          false | "exp":1800000000, "aud":"boards", "lantern":{}
          false | "exp":-9223372036854775807, "aud":"boards", "lantern":{}
          false | "exp":"1800000060", "aud":"boards", "lantern":{}
          false | "aud":"boards", "lantern":{}
          false | "exp":1800000060, "aud":"Boards", "lantern":{}
          false | "exp":1800000060, "lantern":{}
          false | "exp":1800000060, "aud":"boards"
          false | "exp":1800000060, "aud":"boards", "lantern":{"publish":"*"}
          false | "exp":1800000060, "aud":"boards", "lantern":{"subscribe":["*",null]}
          """)
  void judgesClaims(boolean accepted, String claims) throws Exception {
    assertEquals(accepted, accepts(hs256(SECRET, HS256, "{" + claims + "}")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"alg":"none"}
          {"alg":"HS512"}
          {"alg":"RS256"}
          {"alg":"HS256","crit":["unknown"],"unknown":1}
          {"alg":null}
          null
          """)
  void refusesOtherAlgorithmsAndCriticalHeaders(String header) throws Exception {
    assertFalse(accepts(hs256(SECRET, header, CLAIMS)));
  }

  @ParameterizedTest
  @CsvSource({
    "*, a/b, true",
    "a/b, a/b, true",
    "a/b, a/b/c, false",
    "a/b/*, a/b/c/d, true",
    "a/b/*, a/b, false",
    "a/b/*, a/bc/d, false",
    "a/b*, a/bc, false",
    "*/b, a/b, false",
    "a/B, a/b, false"
  })
  void matchesPatternsForTheirOwnUseOnly(String pattern, String name, boolean covered) {
    var grant = new Grant(List.of(pattern), List.of(), true, 0);
    Topic topic = Topic.parse(name).orElseThrow();

    assertEquals(covered, grant.maySubscribe(topic));
    assertFalse(grant.mayPublish(topic));
  }

  @Test
  void noThreadRemembersATokenPastTheReplacementOfItsKey() throws Exception {
    String token = hs256(SECRET, HS256, CLAIMS);
    Race.Task rotate =
        () -> {
          for (int i = 0; i < 20; i++) {
            boolean isOurs = i % 2 == 1;
            folder.write("jwt.key", isOurs ? SECRET : "x".repeat(32));
            settle(security);
            assertEquals(isOurs, accepts(token));
          }
        };
    Race.during(rotate, () -> accepts(token), () -> accepts(token));
  }

  @Test
  void theSecretIsTheFileLessOneFinalNewline() throws Exception {
    var secretByFile =
        Map.of(
            SECRET,
            SECRET,
            SECRET + "\r\n",
            SECRET,
            SECRET + "\n\n",
            SECRET + "\n",
            "\0" + SECRET + "\r\n",
            "\0" + SECRET + "\r");
    for (var file : secretByFile.entrySet()) {
      folder.write("jwt.key", file.getKey());
      settle(security);

      assertTrue(accepts(hs256(file.getValue(), HS256, CLAIMS)));
    }
  }

  @Test
  void aRememberedTokenStillExpires() throws Exception {
    String token = hs256(SECRET, HS256, CLAIMS);
    assertEquals(1_800_000_060_000L, accepted(token).grant().expiresAtEpochMillis());

    folder.pass(Duration.ofSeconds(60));

    assertFalse(accepts(token));
  }

  @Test
  void aConnectionRemembersItsTokenAmongThousandsUntilItsKeyOrItsTimeIsOver() throws Exception {
    Access own = access.forConnection();
    String token = hs256(SECRET, HS256, CLAIMS);
    Verdict first = own.verify(token);
    for (int i = 0; i < 5000; i++)
      assertTrue(accepts(hs256(SECRET, HS256, "{\"n\":" + i + "," + CLAIMS.substring(1))));
    assertSame(first, own.verify(token));
    assertInstanceOf(Verdict.Refused.class, own.verify(hs256("x".repeat(32), HS256, CLAIMS)));

    assertEquals(first, own.verify(token));
    folder.write("jwt.key", "n".repeat(40));
    settle(security);
    assertInstanceOf(Verdict.Refused.class, own.verify(token));

    String next = hs256("n".repeat(40), HS256, CLAIMS);
    assertInstanceOf(Verdict.Accepted.class, own.verify(next));
    folder.pass(Duration.ofSeconds(60));
    assertEquals(Verdict.EXPIRED, own.verify(next));
  }

  @Test
  void aNewSecretEndsRememberedTokens() throws Exception {
    String old = hs256(SECRET, HS256, CLAIMS);
    assertTrue(accepts(old));

    folder.write("jwt.key", "n".repeat(40));
    settle(security);

    assertFalse(accepts(old));
    assertTrue(accepts(hs256("n".repeat(40), HS256, CLAIMS)));
  }

  @Test
  void theNextSecretOverlapsUntilItReplacesTheOld() throws Exception {
    String old = hs256(SECRET, HS256, CLAIMS);
    folder.write("jwt.key.next", "n".repeat(40) + "\n");
    settle(security);
    var auth = Config.load(folder.dir.resolve("lantern.yaml")).auth().orElseThrow();
    String minted = Mint.of(auth).orElseThrow().token(Grant.EVERYTHING);
    assertTrue(accepts(old) && accepts(minted));

    Files.move(folder.dir.resolve("jwt.key.next"), folder.dir.resolve("jwt.key"), ATOMIC_MOVE);
    settle(security);

    assertTrue(accepts(minted));
    assertFalse(accepts(old));
  }

  @Test
  void aMissingOrBadFileLeavesTheOldSecretInUse() throws Exception {
    Files.delete(folder.dir.resolve("jwt.key"));
    settle(security);
    assertTrue(security.troubles().getFirst().endsWith("jwt.key: no such file"));

    folder.write("jwt.key", "short");
    settle(security);
    assertTrue(security.troubles().getFirst().contains("at least 32 bytes"));
    assertTrue(accepts(hs256(SECRET, HS256, CLAIMS)));

    folder.write("jwt.key", SECRET);
    settle(security);
    assertEquals(List.of(), security.troubles());
  }

  @Test
  void severalPublicKeysOverlapAndNoneServesAsASecret() throws Exception {
    KeyPair rsa = keyPair("RSA", 2048);
    KeyPair ec = keyPair("EC", 256);
    String file = pem(rsa.getPublic()) + pem(ec.getPublic());
    folder.write("keys.pem", file);
    open("{public_key_file: keys.pem, audience: boards}");

    assertTrue(accepts(signed(rsa, "any", CLAIMS)));
    assertTrue(accepts(signed(ec, "any", CLAIMS)));
    assertFalse(accepts(signed(keyPair("EC", 256), "any", CLAIMS)));
    assertFalse(accepts(hs256(file, HS256, CLAIMS)));
    String zeroes =
        signed(ec, "any", CLAIMS).replaceFirst("[^.]*$", TestKeyFolder.encode(new byte[64]));
    assertFalse(accepts(zeroes));
    assertThrows(ConfigException.class, () -> open("{hmac_secret_file: keys.pem}"));
  }

  @Test
  void refusesWeakPublicKeys() throws Exception {
    folder.write("keys.pem", pem(keyPair("RSA", 1024).getPublic()));

    var mistake = assertThrows(ConfigException.class, () -> open("{public_key_file: keys.pem}"));

    assertTrue(mistake.getMessage().contains("lantern.yaml:1: auth.public_key_file"));
  }

  @Test
  void readsBackWhatItMints() throws Exception {
    KeyPair pair = keyPair("EC", 256);
    folder.write("keys.pem", pem(pair.getPublic()));
    folder.write("signer.pem", pem("PRIVATE KEY", pair.getPrivate().getEncoded()));
    open("{public_key_file: keys.pem, audience: boards, issuer: us}");
    var grant =
        new Grant(List.of("a/é\"/*"), List.of("b/c"), List.of("b/*"), true, 1_800_000_060_000L);

    var mint =
        Mint.ofPrivateKey(
            new KeyFile(folder.dir.resolve("signer.pem"), ""),
            new Parties(Optional.of("us"), Optional.of("boards")));

    assertEquals(grant, accepted(mint.token(grant)).grant());
  }

  @Test
  void noDamageToATokenThrowsOrWidensItsGrant() throws Exception {
    String good = hs256(SECRET, HS256, CLAIMS);
    Grant granted = accepted(good).grant();
    var random = new SplittableRandom(1);
    for (int run = 0; run < 20_000; run++) {
      var token = new StringBuilder(good);
      int at = random.nextInt(token.length());
      token.replace(at, at + random.nextInt(3), Character.toString(random.nextInt(160)));
      if (accepts(token.toString())) assertEquals(granted, accepted(token.toString()).grant());
    }
    for (String header : List.of("[".repeat(20_000), "{\"a\":".repeat(5000), "{\"jwk\":{}}", "")) {
      assertFalse(accepts(TestKeyFolder.encode(header.getBytes(UTF_8)) + ".e30.c2ln"));
      assertFalse(accepts(hs256(SECRET, HS256, header)));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "aud":"boards"  | "aud":"billing"                  | aud
          "iss":"us"      | "iss":"them"                     | iss
          "iss":"us"      | "x":1                            | iss
          1800000060      | 1799999999                       | expired
          1800000060      | 1800000060000                    | milliseconds
          1800000060      | "soon"                           | exp
          1800000060      | 1800000060,"nbf":1800000030      | nbf
          "lantern"       | "https://boards.example/lantern" | no claim named
          {"publish":[]}  | "{}"                             | JSON object
          []              | "a/b"                            | lantern.publish
          HS256           | HS512                            | alg
          """)
  void aRefusalNamesItsCauseInWhatACloseFrameHolds(String good, String bad, String cause)
      throws Exception {
    open("{hmac_secret_file: jwt.key, audience: boards, issuer: us}");
    String claims =
        "{\"exp\":1800000060,\"aud\":\"boards\",\"iss\":\"us\",\"lantern\":{\"publish\":[]}}";
    assertTrue(accepts(hs256(SECRET, HS256, claims)));

    var refused =
        (Verdict.Refused)
            access.verify(hs256(SECRET, HS256.replace(good, bad), claims.replace(good, bad)));

    assertTrue(refused.cause().contains(cause) && refused.cause().length() <= 123, refused.cause());
  }

  @Test
  void theUserIsTheSubjectOrElseTheToken() throws Exception {
    String named = CLAIMS.replace("{\"exp", "{\"sub\":\"ana\",\"exp");
    assertEquals("ana", accepted(hs256(SECRET, HS256, named)).user());
    assertNotEquals(
        accepted(hs256(SECRET, HS256, CLAIMS)).user(),
        accepted(hs256(SECRET, HS256, CLAIMS.replace("060", "061"))).user());
  }

  @Test
  void aTokenIsOneUserHoweverItsSignatureIsSpelt() throws Exception {
    String token = hs256(SECRET, HS256, CLAIMS);
    assertEquals(accepted(token).user(), accepted(token + "=").user());
    assertEquals(accepted(token).user(), accepted(token + "~=").user());
  }

  @Test
  void longSubjectsStayApartAndAreNotKept() throws Exception {
    String named = CLAIMS.replace("{\"exp", "{\"sub\":\"" + "x".repeat(9000) + "%d\",\"exp");
    String user = accepted(hs256(SECRET, HS256, named.formatted(1))).user();
    assertTrue(user.length() <= 128, user);
    assertNotEquals(user, accepted(hs256(SECRET, HS256, named.formatted(2))).user());
  }

  private Verdict.Accepted accepted(String token) {
    return (Verdict.Accepted) access.verify(token);
  }

  private void open(String auth) throws IOException {
    security = folder.open(auth, "none", "none");
    access = security.access();
  }

  private boolean accepts(String token) {
    return access.verify(token) instanceof Verdict.Accepted;
  }
}
