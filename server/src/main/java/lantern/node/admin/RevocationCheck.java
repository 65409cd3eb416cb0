package lantern.node.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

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

  static Optional<AdminReply> objection(Guard.Revoked revoked, TokenId token, AdminRequest request)
      throws ReplicaProbe.Stuck {
    if (!token.isRevocable()) return Optional.empty();
    String path = request.path();
    boolean mayLose =
        path.equals("/v1/config") || (path.equals("/v1/members") && mayLoseEvents(request));
    Use use =
        switch (path) {
          case "/v1/state", "/v1/cluster" -> Use.REPAIRING;
          case "/v1/members" -> mayLose ? Use.WRITING : Use.REPAIRING;
          case "/v1/topic" -> Use.READING;
          default -> Use.WRITING;
        };
    Optional<Region> home = use == Use.READING ? homeOfTopic(request) : Optional.empty();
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

  private static boolean mayLoseEvents(AdminRequest request) {
    try {
      var change = Json.read(request.body(), ChangeRequest.class);
      return change.gone() != null || change.acceptLoss();
    } catch (IOException refusedByItsRoute) {
      return false;
    }
  }

  private static Optional<Region> homeOfTopic(AdminRequest request) {
    try {
      return SupportRoutes.topicQuery(request.url()).topic().map(Topic::home);
    } catch (Refusal refusedByItsRoute) {
      return Optional.empty();
    }
  }
}
