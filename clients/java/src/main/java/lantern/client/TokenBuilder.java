package lantern.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.interfaces.ECKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Makes a token. A pattern is a topic, {@code *}, or a prefix such as {@code lisbon/acme/*}. Once
 * it is set up, any thread may sign with it, and each token's life starts then.
 *
 * {@snippet :
 * String jwt = new TokenBuilder().subject("u42").subscribe("lisbon/acme/roadmap").sign(secret);
 * }
 */
public final class TokenBuilder {
  private static final int SHORTEST_SECRET_BYTES = 32;

  private final Map<String, Object> header = new LinkedHashMap<>();
  private final Map<String, Object> claims = new LinkedHashMap<>();
  private final Map<String, Object> grants = new LinkedHashMap<>();
  private final Map<String, Object> limits = new LinkedHashMap<>();
  private Duration ttl = Duration.ofMinutes(15);

  /** The user, by whom the token can be revoked. */
  public TokenBuilder subject(String sub) {
    return put(claims, "sub", sub);
  }

  /** A name for this token alone, by which it can be revoked. */
  public TokenBuilder id(String jti) {
    return put(claims, "jti", jti);
  }

  public TokenBuilder audience(String... audience) {
    return put(claims, "aud", List.of(audience));
  }

  public TokenBuilder issuer(String issuer) {
    return put(claims, "iss", issuer);
  }

  /** Names the signing key within a key set. */
  public TokenBuilder keyId(String kid) {
    return put(header, "kid", kid);
  }

  /** How long the token lasts: 15 minutes by default. */
  public TokenBuilder ttl(Duration ttl) {
    if (ttl.toSeconds() < 1) throw new IllegalArgumentException("ttl must be at least a second");
    this.ttl = ttl;
    return this;
  }

  public TokenBuilder subscribe(String... patterns) {
    return put(grants, "subscribe", List.of(patterns));
  }

  public TokenBuilder publish(String... patterns) {
    return put(grants, "publish", List.of(patterns));
  }

  /** With {@link #publish}, lets a reset skip numbers, and an event name a writer. */
  public TokenBuilder reset(String... patterns) {
    return put(grants, "reset", List.of(patterns));
  }

  public TokenBuilder presence(String... patterns) {
    return put(grants, "presence", List.of(patterns));
  }

  /** What rosters show beside the user, as the text of one JSON value. */
  public TokenBuilder info(String json) {
    Wire.requireOneValue(json);
    return put(grants, "info", new JsonText(json));
  }

  /** Grants revoking any user or token. */
  public TokenBuilder revoke() {
    return put(grants, "revoke", true);
  }

  /** Grants the admin port. */
  public TokenBuilder admin() {
    return put(grants, "admin", true);
  }

  public TokenBuilder maxEventsPerSecond(long events) {
    return limit("events_per_s", events);
  }

  public TokenBuilder maxBytesPerSecond(long bytes) {
    return limit("bytes_per_s", bytes);
  }

  public TokenBuilder maxTopics(long topics) {
    return limit("topics", topics);
  }

  /** Signs by HS256, with the content of the cluster's {@code hmac_secret_file}. */
  public String sign(byte[] secret) {
    // The server reads its file in the same way: only text can have a line ending from Windows.
    var latin1 = new String(secret, ISO_8859_1);
    var newline = latin1.matches("\\p{Print}*\r\n") ? "\r\n" : "\n";
    int length = secret.length - (latin1.endsWith(newline) ? newline.length() : 0);
    if (length < SHORTEST_SECRET_BYTES) {
      throw new IllegalArgumentException("the secret is under 32 bytes");
    }
    var text = unsigned("HS256");
    try {
      var mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret, 0, length, "HmacSHA256"));
      return text + "." + base64(mac.doFinal(text.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HmacSHA256", e);
    }
  }

  /** Signs by RS256 with an RSA key, or by ES256 with a key on the curve P-256. */
  public String sign(PrivateKey key) {
    if (key instanceof ECKey ec && ec.getParams().getOrder().bitLength() != 256) {
      throw new IllegalArgumentException("the key is not on the curve P-256");
    }
    boolean isRsa = key.getAlgorithm().equals("RSA");
    var text = unsigned(isRsa ? "RS256" : "ES256");
    try {
      var signer = Signature.getInstance(isRsa ? "SHA256withRSA" : "SHA256withECDSAinP1363Format");
      signer.initSign(key);
      signer.update(text.getBytes(UTF_8));
      return text + "." + base64(signer.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("the key is neither RSA nor P-256", e);
    }
  }

  private TokenBuilder limit(String name, long value) {
    grants.put("limits", limits);
    return put(limits, name, value);
  }

  private TokenBuilder put(Map<String, Object> part, String name, Object value) {
    part.put(name, value);
    return this;
  }

  private String unsigned(String algorithm) {
    long now = Instant.now().getEpochSecond();
    return encode(header, Map.of("alg", algorithm))
        + "."
        + encode(claims, Map.of("iat", now, "exp", now + ttl.toSeconds(), "lantern", grants));
  }

  private static String encode(Map<String, Object> given, Map<String, Object> added) {
    var members = new LinkedHashMap<>(given);
    members.putAll(added);
    return base64(JsonText.of(members).getBytes(UTF_8));
  }

  private static String base64(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
