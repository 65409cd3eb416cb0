package lantern.outbox;

import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.text.ParseException;
import java.util.List;
import lantern.base.access.Grant;
import lantern.base.topic.Topic;

/**
 * Foresees which topics Lantern will refuse, from their names and the relay's own token. A refusal
 * fails its whole request, so such topics are kept apart. They are still sent: Lantern decides.
 */
public final class Permits {
  private record Read(String token, Grant grant) {}

  private volatile Read last = new Read("", Grant.EVERYTHING);

  /** Notes the token that is in use, and returns it. */
  public String noting(String token) {
    if (!token.equals(last.token())) last = new Read(token, grantOf(token.strip()));
    return token;
  }

  boolean cover(String topic) {
    return Topic.parse(topic).filter(last.grant()::mayPublish).isPresent();
  }

  /** To name a writer takes the reset grant too. */
  boolean coverBoard(String topic) {
    return cover(topic) && Topic.parse(topic).filter(last.grant()::maySkipNumbers).isPresent();
  }

  /** It is the same for tokens that differ only in when they expire. */
  Grant grant() {
    return last.grant();
  }

  /** A token that cannot be read sets no topic apart from the others. */
  private static Grant grantOf(String token) {
    try {
      var claims = JWSObject.parse(token).getPayload().toJSONObject();
      var own = claims == null ? null : JSONObjectUtils.getJSONObject(claims, "lantern");
      if (own == null || own.get("publish") == null) return Grant.EVERYTHING;
      var reset = JSONObjectUtils.getStringList(own, "reset");
      return new Grant(
          List.of(),
          JSONObjectUtils.getStringList(own, "publish"),
          reset == null ? List.of() : reset,
          false,
          0);
    } catch (ParseException | RuntimeException e) {
      // The library throws unchecked exceptions for some malformed headers.
      return Grant.EVERYTHING;
    }
  }
}
