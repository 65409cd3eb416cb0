package lantern.edge.port.protocol;

import java.util.HashSet;
import lantern.base.access.Access;
import lantern.base.access.Grant;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.revocation.Revocation;

/** The body of {@code POST /v1/revoke}. */
public final class RevokeBody {
  /** The caller's clock may be ahead of ours. */
  private static final long MAX_AHEAD_SECONDS = 5;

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
    if (before != null && before > nowSeconds + MAX_AHEAD_SECONDS) {
      throw Refusal.badRequest(
          "before is over 5 s ahead; give seconds since 1970, not milliseconds, or leave it out");
    }
    return Revocation.ofUser(sub, before == null ? nowSeconds : before);
  }

  /** Some issuers make it a number. */
  private static String name(JsonReader json, String field) throws Refusal {
    String name =
        json.isAtString()
            ? json.string(field)
            : String.valueOf(json.positiveInteger(field + ", unless it is a string,"));
    if (name.isEmpty()) throw Refusal.badRequest(field + " is empty");
    return name;
  }
}
