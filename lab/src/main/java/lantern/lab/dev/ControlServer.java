package lantern.lab.dev;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import lantern.node.admin.AdminReply;
import lantern.node.admin.ConsoleFiles;

/** The dev cluster's own port: its state, its orders, and a console that outlives any replica. */
final class ControlServer implements AutoCloseable {
  private static final String ORDERS = "/dev/";
  private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(5);

  /** These ask every process up to three times. */
  private static final Duration INQUIRY_TIMEOUT = VIEW_TIMEOUT.multipliedBy(2);

  private final DevCluster cluster;
  private final HttpServer server;
  private final Set<String> ownHosts;
  private final HttpClient http = DevCluster.newHttpClient();
  private final DemoBoards boards;

  ControlServer(DevCluster cluster, int port) throws IOException {
    this.cluster = cluster;
    try {
      this.server = HttpServer.create(Ports.address(port), 0);
    } catch (BindException e) {
      throw Ports.taken(port);
    }
    this.boards = new DemoBoards(cluster, http);
    int bound = server.getAddress().getPort();
    this.ownHosts = Set.of(Ports.HOST + ":" + bound, "localhost:" + bound);
    server.createContext("/", this::handle);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  URI url() {
    return URI.create("http://" + Ports.HOST + ":" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
    boards.close();
    http.shutdownNow();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      var reply = isOwn(exchange) ? answer(exchange) : AdminReply.text(403, "not for other sites");
      reply.forEachHeader(exchange.getResponseHeaders()::set);
      boolean headOnly = exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(reply.status(), headOnly ? -1 : reply.body().length);
      if (!headOnly) exchange.getResponseBody().write(reply.body());
    }
  }

  /**
   * A browser names the page's origin on every POST. Checking the host as well stops a site that
   * points its own name at the loopback address.
   */
  private boolean isOwn(HttpExchange exchange) {
    var host = exchange.getRequestHeaders().getFirst("Host");
    var origin = exchange.getRequestHeaders().getFirst("Origin");
    return host != null
        && ownHosts.contains(host)
        && (origin == null || origin.equals("http://" + host));
  }

  private AdminReply answer(HttpExchange exchange) throws IOException {
    var path = exchange.getRequestURI().getPath();
    var method = exchange.getRequestMethod();
    if (method.equals("POST") && path.startsWith(ORDERS))
      return obey(List.of(path.substring(ORDERS.length()).split("/", -1)));
    if (!method.equals("GET"))
      return AdminReply.text(405, "POST to /dev/ORDER/..., and GET the rest");
    return switch (path) {
      case "/dev/board" ->
          boards
              .snapshot(String.valueOf(exchange.getRequestURI().getQuery()))
              .map(board -> AdminReply.json(200, board))
              .orElse(AdminReply.text(503, "the board's home does not answer"));
      case "/dev/token" -> demoToken(exchange);
      case "/dev/state" -> AdminReply.json(200, DevState.of(cluster));
      case "/v1/cluster", "/v1/topic" -> passOn(exchange, VIEW_TIMEOUT);
      case "/v1/cluster/connections", "/v1/cluster/usage" -> passOn(exchange, INQUIRY_TIMEOUT);
      default -> ConsoleFiles.find(path).orElse(AdminReply.text(404, "no such page"));
    };
  }

  private AdminReply demoToken(HttpExchange exchange) {
    String shown = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
    String user = String.valueOf(exchange.getRequestURI().getQuery());
    return DemoUsers.tokenFor(user, shown.replaceFirst("^Bearer ", ""), cluster.config())
        .map(token -> AdminReply.json(200, token))
        .orElse(AdminReply.text(403, "this needs the token that `lantern dev --auth` printed"));
  }

  private AdminReply obey(List<String> words) {
    try {
      new Faults(cluster).obey(words.getFirst(), words.subList(1, words.size()));
      return AdminReply.json(200, DevState.of(cluster));
    } catch (DevException | IllegalArgumentException e) {
      return AdminReply.text(400, String.valueOf(e.getMessage()));
    }
  }

  /** The first replica that answers gathers the view, and judges the token. */
  private AdminReply passOn(HttpExchange exchange, Duration timeout) {
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    URI asked = exchange.getRequestURI();
    String path = asked.getPath() + (asked.getRawQuery() == null ? "" : "?" + asked.getRawQuery());
    for (var replica : cluster.replicas()) {
      if (replica.state() != ReplicaProcess.State.RUNNING) continue;
      var request = HttpRequest.newBuilder(replica.adminUrl().resolve(path)).timeout(timeout);
      if (authorization != null) request.header("Authorization", authorization);
      var response =
          http.sendAsync(request.build(), BodyHandlers.ofByteArray())
              .exceptionally(_ -> null)
              .join();
      if (response != null)
        return new AdminReply(response.statusCode(), "application/json", response.body());
    }
    return AdminReply.text(503, "no replica answers");
  }
}
