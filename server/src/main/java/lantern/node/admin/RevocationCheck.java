package lantern.node.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.base.identity.TokenId;
import lantern.base.topic.Topic;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.revocation.RequestPasses.Ruling;
import lantern.edge.revocation.RequestPasses.Use;

/** Refuses a revoked token. One that cannot be judged gets only what a home's repair needs. */
final class RevocationCheck {
  private static final AdminReply NOT_KNOWN =
      AdminReply.error(503, "not_ready", "it has yet to learn which tokens are revoked; retry");

  private static final AdminReply NEEDS_OWN_TOKEN =
      AdminReply.error(
          409,
          "refused",
          "it cannot learn which tokens are revoked; give a token with no sub and no jti, as the"
              + " command makes if it can read the admin_key");

  private static final long RULING_SECONDS = 4;

  private RevocationCheck() {}

  static Optional<AdminReply> objection(Guard.Revoked revoked, TokenId token, HttpExchange exchange)
      throws IOException, ReplicaProbe.Stuck {
    if (!token.isRevocable()) return Optional.empty();
    String path = exchange.getRequestURI().getRawPath();
    boolean mayLose =
        path.equals("/v1/config") || (path.equals("/v1/members") && mayLoseEvents(exchange));
    Use use =
        switch (path) {
          case "/v1/state", "/v1/cluster" -> Use.REPAIRING;
          case "/v1/members" -> mayLose ? Use.WRITING : Use.REPAIRING;
          case "/v1/topic" -> Use.READING;
          default -> Use.WRITING;
        };
    Optional<Region> home = use == Use.READING ? homeOfTopic(exchange) : Optional.empty();
    // A new token may wait as long for its lookups as the port waits for a stuck thread.
    Ruling ruling =
        revoked
            .ruleOn(token, home, use)
            .completeOnTimeout(Ruling.UNKNOWN, RULING_SECONDS, SECONDS)
            .join();
    return switch (ruling) {
      case GOOD -> Optional.empty();
      case UNKNOWN -> {
        boolean needsOwnToken =
            mayLose
                && ReplicaProbe.await(revoked.ruleOn(token, home, Use.REPAIRING)) == Ruling.GOOD;
        yield Optional.of(needsOwnToken ? NEEDS_OWN_TOKEN : NOT_KNOWN);
      }
      case REVOKED, TOO_OLD, UNDATED ->
          Optional.of(AdminReply.error(401, "unauthorized", ruling.cause()));
    };
  }

  /** It leaves the body to be read again. */
  private static boolean mayLoseEvents(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(Routes.CHANGE_MAX_BYTES);
    exchange.setStreams(new ByteArrayInputStream(body), null);
    try {
      var request = Json.read(body, ChangeRequest.class);
      return request.gone() != null || request.acceptLoss();
    } catch (IOException refusedByItsRoute) {
      return false;
    }
  }

  private static Optional<Region> homeOfTopic(HttpExchange exchange) {
    try {
      return SupportRoutes.topicQuery(exchange.getRequestURI()).topic().map(Topic::home);
    } catch (Refusal refusedByItsRoute) {
      return Optional.empty();
    }
  }
}
