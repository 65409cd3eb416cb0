package lantern.outbox;

import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.text.ParseException;
import java.util.List;
import java.util.Map;
import lantern.base.access.Grant;
import lantern.base.topic.Topic;

/**
 * Foresees which topics Lantern will refuse, from their names and the relay's own token. A refusal
 * fails its whole request, so such topics are kept apart. Those that are well formed are still
 * sent: Lantern decides.
 */
public final class Permits {
  private record Read(String token, Grant grant, double eventsPerSecond, double bytesPerSecond) {}

  private volatile Read last = unlimited("");

  final TokenPace pace = new TokenPace(this::eventsPerSecond);

  /** Notes the token that is in use, and returns it. */
  public String noting(String token) {
    if (!token.equals(last.token())) last = read(token);
    return token;
  }

  /** No token may publish to such a name, or subscribe to it. */
  static boolean isMalformed(String topic) {
    return Topic.parse(topic).map(Topic::isHidden).orElse(true);
  }

  boolean cover(String topic) {
    return !isMalformed(topic) && Topic.parse(topic).filter(last.grant()::mayPublish).isPresent();
  }

  /** To name a writer takes the reset grant too. */
  boolean coverBoard(String topic) {
    return cover(topic) && Topic.parse(topic).filter(last.grant()::maySkipNumbers).isPresent();
  }

  /** It is the same for tokens that differ only in when they expire. */
  Grant grant() {
    return last.grant();
  }

  /** The token's limit, or infinity. */
  double eventsPerSecond() {
    return last.eventsPerSecond();
  }

  /** Whether Lantern would take the row's data from this token. */
  boolean fits(Row row) {
    return row.isReset()
        || (!row.data().isEmpty() && DataSize.of(row.data()).fits(last.bytesPerSecond()));
  }

  /** A token that cannot be read sets no topic apart from the others. */
  private static Read read(String token) {
    try {
      var claims = JWSObject.parse(token.strip()).getPayload().toJSONObject();
      var own = claims == null ? null : JSONObjectUtils.getJSONObject(claims, "lantern");
      if (own == null || own.get("publish") == null) return unlimited(token);
      var reset = JSONObjectUtils.getStringList(own, "reset");
      var grant =
          new Grant(
              List.of(),
              JSONObjectUtils.getStringList(own, "publish"),
              reset == null ? List.of() : reset,
              false,
              0);
      return new Read(token, grant, limit(own, "events_per_s"), limit(own, "bytes_per_s"));
    } catch (ParseException | RuntimeException e) {
      // The library throws unchecked exceptions for some malformed headers.
      return unlimited(token);
    }
  }

  private static double limit(Map<String, Object> grant, String name) {
    return grant.get("limits") instanceof Map<?, ?> limits
            && limits.get(name) instanceof Number limit
        ? Math.max(1, limit.doubleValue())
        : Double.POSITIVE_INFINITY;
  }

  private static Read unlimited(String token) {
    return new Read(token, Grant.EVERYTHING, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
  }
}
