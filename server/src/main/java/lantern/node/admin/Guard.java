package lantern.node.admin;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lantern.base.access.Access;
import lantern.base.access.Grant;
import lantern.base.access.Verdict;
import lantern.base.cluster.Region;
import lantern.base.identity.TokenId;
import lantern.edge.revocation.RequestPasses.Ruling;
import lantern.edge.revocation.RequestPasses.Use;

/** Keeps {@code /v1/} for admin tokens, and turns a failure into a reply. */
public record Guard(Access access, Revoked revoked, Router router) implements HttpHandler {
  private static final Logger LOG = System.getLogger(Guard.class.getName());
  private static final Pattern BEARER = Pattern.compile("(?i)Bearer +([\\w.-]+)");

  /** For a process that has no copy of the revocations. */
  public Guard(Access access, Router router) {
    this(access, (_, _, _) -> CompletableFuture.completedFuture(Ruling.GOOD), router);
  }

  /** Says whether a token is revoked. */
  public interface Revoked {
    /**
     * @param home empty for the process's own
     */
    CompletableFuture<Ruling> ruleOn(TokenId token, Optional<Region> home, Use use);
  }

  /** The paths of a replica's admin port, or of a gateway's. */
  public interface Router extends AutoCloseable {
    /** Empty if there is no such path for this method. */
    Optional<AdminReply> route(String method, String path, HttpExchange exchange)
        throws IOException, ReplicaProbe.Stuck;

    @Override
    default void close() {}
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      answer(exchange).send(exchange);
    }
  }

  static Optional<String> bearer(Headers headers) {
    return Optional.ofNullable(headers.getFirst("Authorization"))
        .map(BEARER::matcher)
        .filter(Matcher::matches)
        .map(matcher -> matcher.group(1));
  }

  private AdminReply answer(HttpExchange exchange) throws IOException {
    try {
      return route(exchange);
    } catch (ReplicaProbe.Stuck e) {
      return AdminReply.error(503, "not_ready", ReplicaProbe.Stuck.ADVICE);
    } catch (RuntimeException e) {
      LOG.log(Level.ERROR, "an admin request failed", e);
      return AdminReply.error(500, "internal", "its admin port failed; see its log");
    }
  }

  private AdminReply route(HttpExchange exchange) throws IOException, ReplicaProbe.Stuck {
    String path = exchange.getRequestURI().getRawPath();
    if (path.startsWith("/v1/") && access.isOn()) {
      Verdict verdict =
          bearer(exchange.getRequestHeaders()).map(access::verify).orElse(Verdict.NO_TOKEN);
      if (verdict instanceof Verdict.Refused(String cause)) {
        return AdminReply.error(401, "unauthorized", "needs a valid admin token: " + cause);
      }
      if (verdict instanceof Verdict.Accepted(Grant grant, _)) {
        if (!grant.isAdmin())
          return AdminReply.error(
              403, "forbidden", "the token lacks `admin`, or auth.admin_key has not signed it");
        var objection = RevocationCheck.objection(revoked, grant.id(), exchange);
        if (objection.isPresent()) return objection.get();
      }
    }
    // HAProxy's health checks are OPTIONS by default.
    String method = exchange.getRequestMethod().replace("HEAD", "GET").replace("OPTIONS", "GET");
    return (path.equals("/") ? root(method, exchange) : router.route(method, path, exchange))
        .orElseGet(() -> AdminReply.error(404, "not_found", "no such path for this method"));
  }

  /** Most load balancers check {@code /} by default, so only a browser is spared a 503 there. */
  private Optional<AdminReply> root(String method, HttpExchange exchange)
      throws IOException, ReplicaProbe.Stuck {
    Optional<AdminReply> page = router.route(method, "/", exchange);
    var accept = exchange.getRequestHeaders().getOrDefault("Accept", List.of());
    if (page.isPresent() && accept.stream().anyMatch(line -> line.contains("text/html")))
      return page;
    return router
        .route(method, "/readyz", exchange)
        .map(readiness -> readiness.status() == 200 ? page.orElse(readiness) : readiness);
  }
}
