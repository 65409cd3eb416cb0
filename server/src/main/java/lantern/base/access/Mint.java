package lantern.base.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import java.security.interfaces.ECPrivateKey;
import java.security.interfaces.RSAPrivateKey;
import java.util.Map;
import java.util.Optional;
import lantern.base.config.Config;
import lantern.base.config.Config.KeyFile;
import lantern.base.config.Config.TokenKeys;

/** Signs tokens. */
public final class Mint {
  private final JWSAlgorithm algorithm;
  private final JWSSigner signer;
  private final Config.Parties parties;

  private Mint(JWSAlgorithm algorithm, JWSSigner signer, Config.Parties parties) {
    this.algorithm = algorithm;
    this.signer = signer;
    this.parties = parties;
  }

  /** Empty if the config holds only public keys. While two secrets overlap, the new one signs. */
  public static Optional<Mint> of(Config.Auth auth) {
    if (!(auth.keys() instanceof TokenKeys.HmacSecret secret)) return Optional.empty();
    return Optional.of(ofSecret(KeyBytes.read(secret.files().getLast()), auth.parties()));
  }

  /** The same for an admin token, which the config may give a key of its own. */
  public static Optional<Mint> forAdmins(Config.Auth auth) {
    return auth.adminKey()
        .map(it -> ofPrivateKey(it.privateHalf(), auth.parties()))
        .or(() -> of(auth));
  }

  static Mint ofSecret(KeyBytes secret, Config.Parties parties) {
    try {
      return new Mint(JWSAlgorithm.HS256, new MACSigner(secret.secret()), parties);
    } catch (JOSEException e) {
      throw secret.file().mistake(String.valueOf(e.getMessage()));
    }
  }

  public static Mint ofPrivateKey(KeyFile file, Config.Parties parties) {
    try {
      return switch (KeyBytes.read(file).privateKey()) {
        case RSAPrivateKey rsa -> new Mint(JWSAlgorithm.RS256, new RSASSASigner(rsa), parties);
        case ECPrivateKey ec when ec.getParams().getOrder().bitLength() == 256 ->
            new Mint(JWSAlgorithm.ES256, new ECDSASigner(ec), parties);
        default -> throw file.mistake("the key must be P-256 or RSA");
      };
    } catch (JOSEException | IllegalArgumentException e) {
      throw file.mistake(String.valueOf(e.getMessage()));
    }
  }

  public String token(Grant grant) {
    return token(grant, Map.of());
  }

  /** With more claims, such as {@code sub}. A grant holds only digests of those. */
  public String token(Grant grant, Map<String, Object> more) {
    var claims = TokenClaims.of(grant, parties);
    claims.putAll(more);
    var header = new JWSHeader.Builder(algorithm).type(JOSEObjectType.JWT).build();
    var token = new JWSObject(header, new Payload(claims));
    try {
      token.sign(signer);
    } catch (JOSEException e) {
      throw new IllegalStateException("a key that was accepted cannot sign", e);
    }
    return token.serialize();
  }
}
