package lantern.edge.port.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import lantern.base.access.Access;
import lantern.base.access.Grant;
import lantern.base.identity.TokenId;
import lantern.base.revoked.Revocation;
import lantern.edge.delivery.ErrorCode;

/** The body of {@code POST /v1/revoke}. */
public final class RevokeBody {
  private static final String SHAPE =
      "send {\"sub\":USER}, with an optional before, or {\"jti\":ID}";

  private RevokeBody() {}

  public static void checkSender(Access access, Grant grant) throws Refusal {
    if (!access.isOn())
      throw Refusal.badRequest("auth is off, so no token is checked and none can be revoked");
    if (!grant.mayRevoke())
      throw new Refusal(ErrorCode.FORBIDDEN, "the token's lantern claim needs \"revoke\": true");
  }

  public static Revocation parse(byte[] text, int length, long nowMillis) throws Refusal {
    var json = new JsonReader(text, length);
    json.skipByteOrderMark();
    if (!json.enter('{')) throw Refusal.badRequest("the body is one JSON object; " + SHAPE);
    String sub = null;
    String jti = null;
    Long before = null;
    var seen = new HashSet<String>();
    for (String name; (name = json.nextMember()) != null; ) {
      if (!seen.add(name)) throw Refusal.badRequest(name + " is given twice");
      switch (name) {
        case "sub" -> sub = json.takeNull() ? null : name(json, "sub");
        case "jti" -> jti = json.takeNull() ? null : name(json, "jti");
        case "before" -> before = json.takeNull() ? null : json.positiveInteger("before");
        default -> throw Refusal.badRequest("%.40s is not a field here; %s".formatted(name, SHAPE));
      }
    }
    json.expectEnd();
    if (jti != null && sub == null && before == null) return Revocation.ofToken(jti);
    if (jti != null || sub == null) throw Refusal.badRequest(SHAPE);
    long nowSeconds = Math.ceilDiv(nowMillis + 1, 1000);
    if (before != null && before > nowSeconds + TokenId.MAX_AHEAD_SECONDS) {
      throw Refusal.badRequest(
          "before is over 5 s ahead; give seconds since 1970, not milliseconds, or leave it out");
    }
    return Revocation.ofUser(sub, before == null ? nowSeconds : before);
  }

  /** Some issuers make it a number. */
  private static String name(JsonReader json, String field) throws Refusal {
    boolean isText = json.isAtString();
    String name = isText ? json.string(field) : new String(json.value(), UTF_8);
    if (!isText && !name.matches("0|-?[1-9][0-9]*"))
      throw Refusal.badRequest(field + " must be a string, or a whole number in plain digits");
    if (name.isEmpty()) throw Refusal.badRequest(field + " is empty");
    return name;
  }
}
