package lantern.base.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.util.JSONArrayUtils;
import java.text.ParseException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.access.Verdict.Accepted;
import lantern.base.access.Verdict.Refused;
import lantern.base.config.Config.Parties;
import lantern.base.identity.TokenId;
import lantern.base.topic.Sha256;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/** A grant as the claims of a JWT (RFC 7519). A claim of the wrong shape voids the token. */
final class TokenClaims {
  /** Many issuers set {@code nbf} to their own clock's now, which may be ahead of ours. */
  private static final long NOT_BEFORE_LEEWAY_MILLIS = 5000;

  /** Any time since 1978, given in milliseconds by mistake, reads as later than this. */
  private static final long YEAR_10000_SECONDS = 253_402_300_800L;

  /** Each connection keeps its user's name, so a longer one is replaced by its digest. */
  private static final int MAX_USER_LENGTH = 128;

  /** A token that names this too is good both before and after {@code auth.audience} is set. */
  private static final String DEFAULT_AUDIENCE = "lantern";

  private static final List<String> PATTERN_CLAIMS =
      List.of("subscribe", "publish", "reset", "presence");

  private TokenClaims() {}

  static Map<String, Object> of(Grant grant, Parties parties) {
    var rights = new LinkedHashMap<String, Object>();
    if (!grant.subscribe().isEmpty()) rights.put("subscribe", grant.subscribe());
    if (!grant.publish().isEmpty()) rights.put("publish", grant.publish());
    if (!grant.reset().isEmpty()) rights.put("reset", grant.reset());
    if (!grant.presence().isEmpty()) rights.put("presence", grant.presence());
    if (grant.info() != null) rights.put("info", parsed(grant.info()));
    if (grant.isAdmin()) rights.put("admin", true);
    if (grant.mayRevoke()) rights.put("revoke", true);
    if (!grant.limits().toClaim().isEmpty()) rights.put("limits", grant.limits().toClaim());
    var claims = new LinkedHashMap<String, Object>();
    claims.put(
        "exp", Math.min(Math.ceilDiv(grant.expiresAtEpochMillis(), 1000), YEAR_10000_SECONDS - 1));
    parties.issuer().ifPresent(name -> claims.put("iss", name));
    // The operator's commands must reach every process while the setting is being rolled out.
    boolean isOnlyAdmin = rights.keySet().equals(Set.of("admin"));
    parties
        .audience()
        .ifPresent(name -> claims.put("aud", isOnlyAdmin ? List.of(name, DEFAULT_AUDIENCE) : name));
    claims.put("lantern", rights);
    return claims;
  }

  /**
   * Leaves it to the caller to see whether the grant has expired.
   *
   * @param signed the token's header and payload. Its signature can be spelt in many ways
   * @param mayBeAdmin the key that signed it may grant {@code admin}
   */
  static Verdict judge(
      byte[] signed,
      Map<String, Object> claims,
      Parties parties,
      boolean mayBeAdmin,
      long nowMillis) {
    if (!parties.issuer().map(name -> name.equals(claims.get("iss"))).orElse(true)) {
      return new Refused("the token's iss is not exactly this cluster's auth.issuer");
    }
    if (!parties.audience().map(name -> names(claims.get("aud"), name)).orElse(true)) {
      return new Refused("the token's aud does not name this cluster's auth.audience");
    }
    Object aud = claims.get("aud");
    if (parties.audience().isEmpty() && aud != null && !names(aud, DEFAULT_AUDIENCE)) {
      return new Refused("the token's aud does not name lantern, and auth.audience is not set");
    }
    if (!(claims.get("exp") instanceof Number expiry)) {
      return new Refused("the token needs an exp, as a number of seconds since 1970");
    }
    if (expiry.doubleValue() >= YEAR_10000_SECONDS) {
      return new Refused("the token's exp is after the year 9999; give seconds, not milliseconds");
    }
    if (!hasBegun(claims.get("nbf"), nowMillis)) {
      return new Refused("the token's nbf is not a number, or over 5 s ahead; check the clocks");
    }
    if (TokenNames.objection(claims).orElse(null) instanceof String cause)
      return new Refused(cause);
    long issuedAt = issuedAt(claims);
    if (issuedAt > nowMillis / 1000 + TokenId.MAX_AHEAD_SECONDS) {
      if (claims.get("sub") != null) {
        return new Refused(
            "the token's iat is over 5 s ahead, so it could not be revoked; check the clocks");
      }
      issuedAt = 0; // A jti is revoked whatever its date.
    }
    if (claims.get("lantern") == null) {
      return new Refused("the token has no claim named exactly lantern at its top level");
    }
    if (!(claims.get("lantern") instanceof Map<?, ?> rights)) {
      return new Refused("the token's lantern claim must be a JSON object, not text or a list");
    }
    for (String part : PATTERN_CLAIMS) {
      if (!isListOfStrings(rights.get(part))) {
        return new Refused("the token's lantern." + part + " must be a list of strings");
      }
    }
    String info = rights.get("info") instanceof Object value ? json(value) : null;
    if (info != null && info.getBytes(UTF_8).length > Grant.MAX_INFO_BYTES) {
      return new Refused("the token's lantern.info is over 128 bytes as JSON; shorten it");
    }
    String user = user(claims.get("sub"), signed);
    var limits = TokenLimits.ofClaim(rights.get("limits"), user);
    if (limits.isEmpty()) return new Refused(TokenLimits.RULE);
    var grant =
        new Grant(
            patterns(rights.get("subscribe")),
            patterns(rights.get("publish")),
            patterns(rights.get("reset")),
            patterns(rights.get("presence")),
            info,
            mayBeAdmin && Boolean.TRUE.equals(rights.get("admin")),
            Boolean.TRUE.equals(rights.get("revoke")),
            millis(expiry),
            TokenNames.id(claims, issuedAt),
            limits.get());
    return new Accepted(grant, user);
  }

  /** It counts as undated only because it came early. */
  static boolean awaitsItsDate(TokenId id, Map<String, Object> claims) {
    return id.isUndated() && issuedAt(claims) != 0;
  }

  /** An {@code iat} in milliseconds counts as none. Otherwise no revocation could reach it. */
  private static long issuedAt(Map<String, Object> claims) {
    long second = claims.get("iat") instanceof Number at ? at.longValue() : 0;
    return second > 0 && second < YEAR_10000_SECONDS ? second : 0;
  }

  /** The library writes and reads only arrays and objects. */
  private static String json(Object value) {
    String array = JSONArrayUtils.toJSONString(List.of(value));
    return array.substring(1, array.length() - 1);
  }

  private static Object parsed(String json) {
    try {
      return JSONArrayUtils.parse("[" + json + "]").getFirst();
    } catch (ParseException e) {
      throw new IllegalArgumentException("a grant's info is not JSON", e);
    }
  }

  /** Some issuers make {@code sub} a number. */
  private static String user(@Nullable Object subject, byte[] signed) {
    return subject == null ? "token " + digest(signed) : userNamed(subject.toString());
  }

  static String userNamed(String name) {
    return name.length() <= MAX_USER_LENGTH ? name : "sub " + digest(name.getBytes(UTF_8));
  }

  private static String digest(byte[] bytes) {
    return HexFormat.of().toHexDigits(Sha256.of(bytes).getLong());
  }

  private static boolean hasBegun(@Nullable Object notBefore, long nowMillis) {
    return notBefore == null
        || (notBefore instanceof Number at && millis(at) <= nowMillis + NOT_BEFORE_LEEWAY_MILLIS);
  }

  private static boolean names(@Nullable Object aud, String audience) {
    return aud instanceof List<?> several ? several.contains(audience) : audience.equals(aud);
  }

  private static boolean isListOfStrings(@Nullable Object claim) {
    return claim == null
        || (claim instanceof List<?> list && list.stream().allMatch(String.class::isInstance));
  }

  /** One that is longer than any topic matches none, and is not kept. */
  private static List<String> patterns(@Nullable Object claim) {
    if (!(claim instanceof List<?> list)) return List.of();
    return list.stream()
        .map(String.class::cast)
        .filter(it -> it.length() <= Topic.MAX_BYTES)
        .toList();
  }

  /** A NumericDate may have a fraction. The cast saturates, so a huge one cannot wrap around. */
  private static long millis(Number seconds) {
    return (long) (seconds.doubleValue() * 1000);
  }
}
