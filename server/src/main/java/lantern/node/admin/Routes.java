package lantern.node.admin;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import lantern.base.access.Origins;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.LiveConfig;
import lantern.node.replica.Controls;
import lantern.node.replica.Controls.Change;
import org.jspecify.annotations.Nullable;

/** What each path of a replica's admin port answers. */
final class Routes implements Guard.Router {
  /** Each holds the state of every replica. */
  private static final int VIEWS_MAX_AT_ONCE = 16;

  private static final AdminReply NOT_FROM_TOOL =
      AdminReply.error(403, "forbidden", "send application/json, and not from a web page");

  private interface Gathering {
    AdminReply reply() throws ReplicaProbe.Stuck;
  }

  private final LiveConfig config;
  private final ReplicaId self;
  private final Controls controls;
  private final ReplicaProbe probe;
  private final SupportRoutes support;
  private final Semaphore views = new Semaphore(VIEWS_MAX_AT_ONCE);

  /** Made on first use: most replicas are never asked, and it takes time to start. */
  private @Nullable AdminClient client;

  Routes(Admin.Parts parts) {
    this.config = parts.config();
    this.self = parts.self();
    this.controls = parts.controls();
    this.probe = new ReplicaProbe(parts);
    var listed = config.get().replica(self);
    this.support =
        new SupportRoutes(
            self.name(),
            listed.region(),
            parts.security().access(),
            () -> Origins.of(config.get(), listed.admin()),
            parts.desk(),
            parts.freshness(),
            parts.meters().usage);
  }

  @Override
  public synchronized void close() {
    if (client != null) client.close();
  }

  @Override
  public boolean isSurelyReady() {
    return probe.isSurelyReady();
  }

  @Override
  public Optional<AdminReply> route(String method, String path, AdminRequest request)
      throws IOException, ReplicaProbe.Stuck {
    var forSupport = support.route(method, path, request);
    if (forSupport.isPresent()) return forSupport;
    var token = Guard.bearer(request.headers());
    return Optional.ofNullable(
        switch (method + " " + path) {
          case "GET /healthz" -> health();
          case "GET /readyz" -> AdminReply.readiness(probe.notReady());
          case "GET /votez" ->
              probe
                  .notVoting("non_voter=ok".equals(request.url().getQuery()))
                  .map(why -> AdminReply.text(503, why))
                  .orElse(AdminReply.text(200, "ok"));
          case "GET /stopz" ->
              probe
                  .report()
                  .whyNeeded()
                  .map(why -> AdminReply.text(409, why + "; bring the other replicas back first"))
                  .orElse(AdminReply.text(200, "ok"));
          case "GET /metrics" -> Metrics.of(probe.read());
          case "GET /v1/state" -> AdminReply.json(200, probe.read().state());
          case "GET /v1/cluster" -> askingAll(() -> AdminReply.json(200, client().view(token)));
          case "GET /v1/cluster/connections" ->
              askingAll(
                  () ->
                      support.reply(
                          url -> new ClusterInquiry(client(), token).connections(url), request));
          case "GET /v1/cluster/usage" ->
              askingAll(
                  () ->
                      support.reply(
                          url -> new ClusterInquiry(client(), token).usage(url), request));
          case "POST /v1/members" -> isFromTool(request) ? change(request) : NOT_FROM_TOOL;
          case "POST /v1/upgrade" -> isFromTool(request) ? finishUpgrade() : NOT_FROM_TOOL;
          case "POST /v1/config" -> isFromTool(request) ? apply(request) : NOT_FROM_TOOL;
          default -> method.equals("GET") ? ConsoleFiles.find(path).orElse(null) : null;
        });
  }

  private AdminReply health() throws ReplicaProbe.Stuck {
    probe.report();
    return AdminReply.text(200, "ok");
  }

  private AdminReply askingAll(Gathering gathering) throws ReplicaProbe.Stuck {
    if (!views.tryAcquire())
      return AdminReply.error(429, "overloaded", "too many views at once; retry");
    try {
      return gathering.reply();
    } finally {
      views.release();
    }
  }

  /**
   * Browsers put an Origin on every POST, even to a host whose name the page has rebound to ours.
   */
  private static boolean isFromTool(AdminRequest request) {
    var headers = request.headers();
    String type = headers.get("Content-Type");
    return !headers.contains("Origin") && type != null && type.startsWith("application/json");
  }

  private AdminReply apply(AdminRequest request) {
    ApplyRequest order;
    try {
      order = Json.read(request.body(), ApplyRequest.class);
    } catch (IOException e) {
      order = new ApplyRequest(null);
    }
    if (order.apply() == null)
      return AdminReply.error(400, "bad_request", "send {\"apply\": CONFIG_ID}");
    if (config.apply(order.apply())) return AdminReply.json(202, Map.of("apply", order.apply()));
    return AdminReply.error(409, "refused", self + " has another config file");
  }

  private AdminReply finishUpgrade() {
    controls.finishUpgrade();
    return AdminReply.json(202, Map.of());
  }

  private AdminReply change(AdminRequest request) throws ReplicaProbe.Stuck {
    ChangeRequest order;
    Change change;
    try {
      order = Json.read(request.body(), ChangeRequest.class);
      change = order.toChange();
    } catch (IOException | IllegalArgumentException e) {
      return AdminReply.error(
          400,
          "bad_request",
          "send {\"add\": ID}, {\"remove\": ID}, {\"gone\": [ID, ...]} or {\"form\": [ID, ...]}");
    }
    if (order.cluster() != null && !order.cluster().equals(config.get().cluster())) {
      return AdminReply.error(
          409,
          "refused",
          "%s is of the cluster \"%s\"; check the config's addresses"
              .formatted(self, config.get().cluster()));
    }
    return ReplicaProbe.await(controls.change(change))
        .map(reason -> AdminReply.error(409, "refused", reason))
        .orElse(AdminReply.json(202, order));
  }

  private synchronized AdminClient client() {
    if (client == null) client = new AdminClient(config, 0);
    return client;
  }
}
