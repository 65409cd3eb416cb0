package lantern.base.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.AsymmetricJWK;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.security.Provider;
import java.security.PublicKey;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bouncycastle.jcajce.provider.asymmetric.ec.BCECPublicKey;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.jspecify.annotations.Nullable;

/**
 * The keys that may sign tokens. Each key fixes its own algorithm, so a token's header cannot talk
 * a public key into serving as a secret.
 */
final class Verifiers {
  /** RFC 7518, section 3.3. */
  private static final int RSA_MIN_BITS = 2048;

  private record Key(@Nullable String id, JWSAlgorithm algorithm, JWSVerifier verifier) {
    boolean suits(JWSHeader header) {
      return algorithm.equals(header.getAlgorithm())
          && (id == null || header.getKeyID() == null || id.equals(header.getKeyID()));
    }
  }

  private final List<Key> keys;

  /** Empty for a key set, which each process fetches in its own time. */
  private final List<String> fingerprints;

  private Verifiers(List<Key> keys, List<String> fingerprints) {
    this.keys = keys;
    this.fingerprints = fingerprints;
  }

  static Verifiers none() {
    return new Verifiers(List.of(), List.of());
  }

  static Verifiers ofSecrets(List<KeyBytes> files) {
    var keys = new ArrayList<Key>();
    var fingerprints = new ArrayList<String>();
    for (KeyBytes file : files) {
      try {
        byte[] secret = file.secret();
        keys.add(new Key(null, JWSAlgorithm.HS256, new MACVerifier(secret)));
        fingerprints.add(Fingerprints.ofSecret(secret));
      } catch (JOSEException e) {
        throw file.mistake(String.valueOf(e.getMessage()));
      }
    }
    return new Verifiers(keys, fingerprints);
  }

  static Verifiers ofPublicKeys(KeyBytes file) {
    try {
      var keys = new ArrayList<Key>();
      var fingerprints = new ArrayList<String>();
      for (PublicKey publicKey : file.publicKeys()) {
        fingerprints.add(Fingerprints.of("public key", publicKey.getEncoded()));
        keys.add(
            key(null, publicKey)
                .orElseThrow(
                    () -> file.mistake("a key must be P-256, or RSA of 2048 bits or more")));
      }
      return new Verifiers(keys, fingerprints);
    } catch (JOSEException e) {
      throw file.mistake(String.valueOf(e.getMessage()));
    }
  }

  static Verifiers ofKeySet(String json) throws ParseException {
    var keys = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(json), "keys");
    if (keys == null) throw new ParseException("the answer has no `keys`", 0);
    return new Verifiers(
        keys.stream().flatMap(entry -> usable(entry).stream()).toList(), List.of());
  }

  /** RFC 7517, section 5: a key that is malformed, or of another kind or use, is passed over. */
  @SuppressWarnings("unchecked") // A JSON object's keys are text.
  private static Optional<Key> usable(@Nullable Object entry) {
    if (!(entry instanceof Map<?, ?> fields)) return Optional.empty();
    try {
      JWK jwk = JWK.parse((Map<String, Object>) fields);
      return jwk instanceof AsymmetricJWK pair
          ? key(jwk.getKeyID(), pair.toPublicKey()).filter(key -> isMeantFor(jwk, key.algorithm()))
          : Optional.empty();
    } catch (ParseException | JOSEException | RuntimeException e) {
      // The parser meets some malformed fields with an unchecked exception.
      return Optional.empty();
    }
  }

  List<String> fingerprints() {
    return fingerprints;
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  boolean signed(JWSObject token) throws JOSEException {
    for (Key key : keys) {
      if (key.suits(token.getHeader()) && token.verify(key.verifier())) return true;
    }
    return false;
  }

  String whyNotSigned(JWSHeader header) {
    if (keys.isEmpty()) return Verdict.NO_KEYS.cause();
    if (keys.stream().noneMatch(key -> key.algorithm().equals(header.getAlgorithm()))) {
      var algorithms = keys.stream().map(Key::algorithm).distinct().toList();
      return "the token's alg is not among those of this cluster's keys: " + algorithms;
    }
    return keys.stream().noneMatch(key -> key.suits(header))
        ? "the token's kid is not in the key set; if the key is new, retry in 5 s"
        : "the token's signature does not match this cluster's keys";
  }

  private static boolean isMeantFor(JWK jwk, JWSAlgorithm algorithm) {
    return (jwk.getKeyUse() == null || jwk.getKeyUse().equals(KeyUse.SIGNATURE))
        && (jwk.getKeyOperations() == null || jwk.getKeyOperations().contains(KeyOperation.VERIFY))
        && (jwk.getAlgorithm() == null || algorithm.equals(jwk.getAlgorithm()));
  }

  /** Bouncy Castle keeps a table for each public key, which the JDK works out for every token. */
  private static final class Ecdsa {
    private static final Provider PROVIDER = new BouncyCastleProvider();

    static JWSVerifier verifier(ECPublicKey key) throws JOSEException {
      var verifier = new ECDSAVerifier(new BCECPublicKey(key, BouncyCastleProvider.CONFIGURATION));
      verifier.getJCAContext().setProvider(PROVIDER);
      return verifier;
    }
  }

  private static Optional<Key> key(@Nullable String id, PublicKey key) throws JOSEException {
    return switch (key) {
      case RSAPublicKey rsa when rsa.getModulus().bitLength() >= RSA_MIN_BITS ->
          Optional.of(new Key(id, JWSAlgorithm.RS256, new RSASSAVerifier(rsa)));
      case ECPublicKey ec when Curve.P_256.equals(Curve.forECParameterSpec(ec.getParams())) ->
          Optional.of(new Key(id, JWSAlgorithm.ES256, Ecdsa.verifier(ec)));
      default -> Optional.empty();
    };
  }
}
