package lantern.edge.port.protocol;

import java.util.Optional;
import java.util.function.Consumer;
import lantern.base.access.Grant;
import lantern.base.access.Verdict;
import lantern.base.cluster.Region;
import lantern.base.identity.TokenId;
import lantern.base.topic.Freshness;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.revocation.RequestPasses;
import lantern.edge.revocation.RequestPasses.Use;

/** Refuses the HTTP requests of one thread whose tokens are revoked, or may be. */
public record RevokedTokens(RequestPasses passes, Freshness freshness) {
  /** Whether the request can be judged now. If not, {@code then} runs once it can. */
  public boolean fetch(TokenId token, Runnable then) {
    return passes.fetch(token, then);
  }

  /** Lists the homes, for a token that could read any of them here. */
  public void answerHomes(TokenId token, TopicNames names, Consumer<HttpReply> caller) {
    if (!fetch(token, () -> answerHomes(token, names, caller))) return;
    try {
      caller.accept(homes(token, names));
    } catch (Refusal refusal) {
      caller.accept(HttpReply.of(refusal));
    }
  }

  private HttpReply homes(TokenId token, TopicNames names) throws Refusal {
    for (Region home : names.topology().homesKeptIn(names.region())) {
      if (bar(token, home, Use.READING).isEmpty()) return names.homes();
    }
    throw notKnown(ErrorCode.NOT_READY, names.region());
  }

  public void checkReader(TokenId token, Region home) throws Refusal {
    if (bar(token, home, Use.READING).isPresent()) throw notKnown(ErrorCode.NOT_READY, home);
  }

  public void checkWriter(Grant grant, Region home) throws Refusal {
    if (barToWriter(grant, home).orElse(null) instanceof ErrorCode bar) throw notKnown(bar, home);
  }

  /** Present if that home's revocations are not known here. It refuses a token that is revoked. */
  public Optional<ErrorCode> barToWriter(Grant grant, Region home) throws Refusal {
    return bar(grant.id(), home, Use.WRITING);
  }

  private Optional<ErrorCode> bar(TokenId token, Region home, Use use) throws Refusal {
    var ruling = passes.rule(token, home, use);
    return switch (ruling) {
      case GOOD -> Optional.empty();
      case UNKNOWN ->
          Optional.of(
              freshness.of(home).cutOff() ? ErrorCode.HOME_UNREACHABLE : ErrorCode.NOT_READY);
      case REVOKED, TOO_OLD, UNDATED ->
          throw Refusal.unauthorized(new Verdict.Refused(ruling.cause()));
    };
  }

  static Refusal notKnown(ErrorCode code, Region home) {
    return new Refusal(
        code,
        home
            + " is not yet heard here, or waits to copy from another home, so its revoked tokens are not known; retry");
  }
}
