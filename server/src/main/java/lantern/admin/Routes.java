package lantern.admin;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lantern.access.Access;
import lantern.access.Grant;
import lantern.access.Verdict;
import lantern.config.Config;
import lantern.replica.Controls;
import lantern.replica.Controls.Change;
import org.jspecify.annotations.Nullable;

/** What each path of the admin port answers, and to whom. */
final class Routes implements HttpHandler, AutoCloseable {
  private static final Logger LOG = System.getLogger(Routes.class.getName());
  private static final Pattern BEARER = Pattern.compile("(?i)Bearer +([\\w.-]+)");
  private static final int CHANGE_MAX_BYTES = 16 * 1024;

  /** Each holds a connection to every replica. */
  private static final int VIEWS_MAX_AT_ONCE = 4;

  private final Config config;
  private final Access access;
  private final Controls controls;
  private final Probe probe;
  private final Semaphore views = new Semaphore(VIEWS_MAX_AT_ONCE);

  /** Made on first use: most replicas are never asked, and it takes time to start. */
  private @Nullable AdminClient client;

  Routes(Admin.Parts parts) {
    this.config = parts.config();
    this.access = parts.security().access();
    this.controls = parts.controls();
    this.probe = new Probe(parts);
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      answer(exchange).send(exchange);
    }
  }

  @Override
  public synchronized void close() {
    if (client != null) client.close();
  }

  private Reply answer(HttpExchange exchange) throws IOException {
    try {
      return route(exchange);
    } catch (Probe.Stuck e) {
      return Reply.error(503, "not_ready", Probe.Stuck.ADVICE);
    } catch (RuntimeException e) {
      LOG.log(Level.ERROR, "an admin request failed", e);
      return Reply.error(500, "internal", "its admin port failed; see its log");
    }
  }

  private Reply route(HttpExchange exchange) throws IOException, Probe.Stuck {
    String path = exchange.getRequestURI().getRawPath();
    Optional<String> token = bearer(exchange.getRequestHeaders());
    if (path.startsWith("/v1/") && access.isOn()) {
      Verdict verdict = token.map(access::verify).orElse(Verdict.NO_TOKEN);
      if (verdict instanceof Verdict.Refused(String cause)) {
        return Reply.error(401, "unauthorized", "needs a valid admin token: " + cause);
      }
      if (verdict instanceof Verdict.Accepted(Grant grant, _) && !grant.isAdmin()) {
        return Reply.error(403, "forbidden", "the token lacks `admin`");
      }
    }
    String method = exchange.getRequestMethod().replace("HEAD", "GET");
    return switch (method + " " + path) {
      case "GET /healthz" -> health();
      case "GET /readyz" ->
          probe.notReady().map(why -> Reply.text(503, why)).orElse(Reply.text(200, "ready"));
      case "GET /metrics" -> Metrics.of(probe.read());
      case "GET /v1/state" -> Reply.json(200, probe.read().state());
      case "GET /v1/cluster" -> cluster(token);
      case "POST /v1/members" -> change(exchange);
      default -> {
        Optional<Reply> file = method.equals("GET") ? ConsoleFiles.find(path) : Optional.empty();
        yield file.orElseGet(() -> Reply.error(404, "not_found", "no such path for this method"));
      }
    };
  }

  private Reply health() throws Probe.Stuck {
    probe.report();
    return Reply.text(200, "ok");
  }

  private Reply cluster(Optional<String> token) {
    if (!views.tryAcquire()) return Reply.error(429, "overloaded", "too many views at once; retry");
    try {
      return Reply.json(200, client().view(token));
    } finally {
      views.release();
    }
  }

  private Reply change(HttpExchange exchange) throws IOException, Probe.Stuck {
    // Browsers put an Origin on every POST, even to a host whose name the page has rebound to ours.
    Headers headers = exchange.getRequestHeaders();
    String type = headers.getFirst("Content-Type");
    if (headers.containsKey("Origin") || type == null || !type.startsWith("application/json")) {
      return Reply.error(403, "forbidden", "send application/json, and not from a web page");
    }
    Change change;
    try {
      byte[] body = exchange.getRequestBody().readNBytes(CHANGE_MAX_BYTES);
      change = Json.read(body, ChangeRequest.class).toChange();
    } catch (IOException | IllegalArgumentException e) {
      return Reply.error(
          400, "bad_request", "send {\"add\": ID}, {\"remove\": ID} or {\"gone\": [ID, ...]}");
    }
    return Probe.await(controls.change(change))
        .map(reason -> Reply.error(409, "refused", reason))
        .orElse(Reply.json(202, ChangeRequest.of(change)));
  }

  private synchronized AdminClient client() {
    if (client == null) client = new AdminClient(config);
    return client;
  }

  private static Optional<String> bearer(Headers headers) {
    return Optional.ofNullable(headers.getFirst("Authorization"))
        .map(BEARER::matcher)
        .filter(Matcher::matches)
        .map(matcher -> matcher.group(1));
  }
}
