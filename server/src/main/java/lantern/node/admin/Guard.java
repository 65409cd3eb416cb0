package lantern.node.admin;

import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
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
public record Guard(Access access, Revoked revoked, Router router) {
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
    Optional<AdminReply> route(String method, String path, AdminRequest request)
        throws IOException, ReplicaProbe.Stuck;

    /** Whether {@code /readyz} would give 200, if that is known. It must not block. */
    default boolean isSurelyReady() {
      return false;
    }

    @Override
    default void close() {}
  }

  /** Whether it is a balancer's check, and is known with no wait to get a 200. */
  boolean passesAtOnce(String method, String url) {
    return url.equals("/readyz") && routedAs(method).equals("GET") && router.isSurelyReady();
  }

  static Optional<String> bearer(HttpHeaders headers) {
    return Optional.ofNullable(headers.get("Authorization"))
        .map(BEARER::matcher)
        .filter(Matcher::matches)
        .map(matcher -> matcher.group(1));
  }

  AdminReply answer(AdminRequest request) {
    try {
      return route(request);
    } catch (ReplicaProbe.Stuck e) {
      return AdminReply.error(503, "not_ready", ReplicaProbe.Stuck.ADVICE);
    } catch (IOException | RuntimeException e) {
      LOG.log(Level.ERROR, "an admin request failed", e);
      return AdminReply.error(500, "internal", "its admin port failed; see its log");
    }
  }

  private AdminReply route(AdminRequest request) throws IOException, ReplicaProbe.Stuck {
    String path = request.path();
    if (path.startsWith("/v1/") && access.isOn()) {
      Verdict verdict = bearer(request.headers()).map(access::verify).orElse(Verdict.NO_TOKEN);
      if (verdict instanceof Verdict.Refused(String cause)) {
        return AdminReply.error(401, "unauthorized", "needs a valid admin token: " + cause);
      }
      if (verdict instanceof Verdict.Accepted(Grant grant, _)) {
        if (!grant.isAdmin())
          return AdminReply.error(
              403, "forbidden", "the token lacks `admin`, or auth.admin_key has not signed it");
        var objection = RevocationCheck.objection(revoked, grant.id(), request);
        if (objection.isPresent()) return objection.get();
      }
    }
    String method = routedAs(request.method());
    return (path.equals("/") ? root(method, request) : router.route(method, path, request))
        .orElseGet(() -> AdminReply.error(404, "not_found", "no such path for this method"));
  }

  /** HAProxy's health checks are OPTIONS by default. */
  private static String routedAs(String method) {
    return method.replace("HEAD", "GET").replace("OPTIONS", "GET");
  }

  /** Most load balancers check {@code /} by default, so only a browser is spared a 503 there. */
  private Optional<AdminReply> root(String method, AdminRequest request)
      throws IOException, ReplicaProbe.Stuck {
    Optional<AdminReply> page = router.route(method, "/", request);
    var accept = request.headers().getAll("Accept");
    if (page.isPresent() && accept.stream().anyMatch(line -> line.contains("text/html")))
      return page;
    return router
        .route(method, "/readyz", request)
        .map(readiness -> readiness.status() == 200 ? page.orElse(readiness) : readiness);
  }
}
