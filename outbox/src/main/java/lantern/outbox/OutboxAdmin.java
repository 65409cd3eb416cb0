package lantern.outbox;

import static java.util.stream.Collectors.toMap;

import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import lantern.base.access.Access;
import lantern.node.admin.Admin;
import lantern.node.admin.AdminReply;
import lantern.node.admin.AdminRequest;
import lantern.node.admin.Exposition;
import lantern.node.admin.Guard;

/** An outbox relay's admin port: its probes and metrics. */
public record OutboxAdmin(Supplier<Report> relay) {
  public Admin listen(InetSocketAddress bind) throws IOException {
    var resolved = new InetSocketAddress(bind.getHostString(), bind.getPort());
    return Admin.start(resolved, new Guard(Access.OFF, this::route));
  }

  private Optional<AdminReply> route(String method, String path, AdminRequest request)
      throws IOException {
    return Optional.ofNullable(
        switch (method + " " + path) {
          case "GET /healthz" -> AdminReply.text(200, "ok");
          case "GET /readyz" ->
              AdminReply.readiness(relay.get().troubles().stream().reduce((a, b) -> a + "\n" + b));
          case "GET /metrics" -> metrics(relay.get());
          default -> null;
        });
  }

  private static AdminReply metrics(Report report) throws IOException {
    var out = new Exposition();
    out.gauge(
        "outbox_ready", "1 if rows and heartbeats flow.", report.troubles().isEmpty() ? 1 : 0);
    out.gauge(
        "outbox_oldest_row_seconds",
        "How long some board has had rows waiting.",
        byHome(report, home -> home.oldestRow().toMillis() / 1e3));
    out.gauge(
        "outbox_waiting_boards", "Boards with rows.", byHome(report, Report.Home::waitingBoards));
    out.counter("outbox_rows", "Rows that Lantern stored.", byHome(report, Report.Home::published));
    out.counter(
        "outbox_generations",
        "Times that it told all pages to reload.",
        byHome(report, Report.Home::generations));
    out.counter("outbox_resets", "Boards whose rows it replaced with a reset.", report.resets());
    return out.toReply();
  }

  private static Map<Labels, Number> byHome(Report report, Function<Report.Home, Number> value) {
    return report.homes().stream().collect(toMap(home -> Labels.of("home", home.name()), value));
  }
}
