package lantern.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jwt.SignedJWT;
import java.security.KeyPairGenerator;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The verifiers are those of the library that the server uses. */
class TokenBuilderTest {
  private final TokenBuilder token =
      new TokenBuilder().subscribe("a/\"b").info("{\"name\":\"é\"}").maxEventsPerSecond(5);

  @Test
  void aSecretsLineEndingIsNoPartOfIt() throws Exception {
    var secret = "s".repeat(32);
    for (var ending : List.of("", "\n", "\r\n")) {
      var jwt = SignedJWT.parse(token.sign((secret + ending).getBytes(UTF_8)));
      assertTrue(jwt.verify(new MACVerifier(secret)));
      assertEquals(
          Map.of(
              "subscribe",
              List.of("a/\"b"),
              "info",
              Map.of("name", "é"),
              "limits",
              Map.of("events_per_s", 5L)),
          jwt.getJWTClaimsSet().getClaim("lantern"));
    }
  }

  @Test
  void theKeyDecidesTheAlgorithm() throws Exception {
    var rsa = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    var byRsa = SignedJWT.parse(token.sign(rsa.getPrivate()));
    assertTrue(byRsa.verify(new RSASSAVerifier((RSAPublicKey) rsa.getPublic())));
    var curves = KeyPairGenerator.getInstance("EC");
    curves.initialize(256);
    var p256 = curves.generateKeyPair();
    var byCurve = SignedJWT.parse(token.sign(p256.getPrivate()));
    assertTrue(byCurve.verify(new ECDSAVerifier((ECPublicKey) p256.getPublic())));
    curves.initialize(384);
    var p384 = curves.generateKeyPair().getPrivate();
    assertThrows(IllegalArgumentException.class, () -> token.sign(p384));
  }
}
