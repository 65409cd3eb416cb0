package lantern.lab.dev;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import lantern.base.access.Grant;
import lantern.base.access.Mint;
import lantern.base.access.Security;
import lantern.base.access.Verdict;
import lantern.base.config.Config;

/** Stands in for an app's login, so that the demo board has users who can be revoked. */
final class DemoUsers {
  private DemoUsers() {}

  /**
   * Gives the holder of a token that may revoke another like it, for a user named {@code demo-…}.
   * Anyone else gets none, so this port gives away no right.
   */
  static Optional<String> tokenFor(String user, String holdersToken, Config config) {
    var mint = config.auth().flatMap(Mint::of);
    if (mint.isEmpty() || !user.matches("demo-[\\w.-]+")) return Optional.empty();
    try (var security = Security.open(config)) {
      if (!(security.access().verify(holdersToken) instanceof Verdict.Accepted(Grant grant, _))
          || !grant.mayRevoke()
          // This process cannot tell whether it has been.
          || grant.id().isRevocable()) {
        return Optional.empty();
      }
      return Optional.of(
          mint.get().token(grant, Map.of("sub", user, "iat", Instant.now().getEpochSecond())));
    }
  }
}
