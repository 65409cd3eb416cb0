package lantern.node.admin;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Exemplars;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import lantern.base.cluster.Region;
import lantern.base.config.LiveConfig;
import lantern.base.meter.Histogram;
import lantern.base.meter.Meters;
import lantern.base.meter.ProjectUsage;
import lantern.edge.port.PortReport;
import lantern.node.admin.Reading.Lag;
import lantern.slices.consume.UpstreamReport;

/**
 * Builds Prometheus text, and knows the metrics that replicas and gateways share. Clients name only
 * projects, of which few are kept, so series stay few.
 */
public final class Exposition {
  private static final PrometheusRegistry PROCESS = new PrometheusRegistry();

  static {
    ProcessMetrics.builder().register(PROCESS);
    JvmMemoryMetrics.builder().register(PROCESS);
    JvmBufferPoolMetrics.builder().register(PROCESS);
    JvmGarbageCollectorMetrics.builder().register(PROCESS);
  }

  private final MetricSnapshots.Builder all = MetricSnapshots.builder();

  /** Adds the metrics of the process itself. */
  public AdminReply toReply() throws IOException {
    PROCESS.scrape().forEach(all::metricSnapshot);
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, all.build());
    return new AdminReply(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  /**
   * @param kind {@code replica} or {@code gateway}
   */
  void identity(String kind, String name, Region region, boolean ready) {
    var identity = Labels.of(kind, name, "region", region.name(), "version", Reading.VERSION);
    gauge(kind, "Always 1; the labels say which " + kind + " this is.", Map.of(identity, 1));
    gauge("ready", "1 if it takes clients.", ready ? 1 : 0);
  }

  void config(LiveConfig.InForce inForce) {
    gauge(
        "config_refused",
        "1 while it refuses its changed config file, with the cause.",
        by(
            "reason",
            Map.of(inForce.refusal().orElse(""), inForce.refusal().isPresent() ? 1L : 0L)));
    gauge(
        "config_pending",
        "Changes that would delete data, and wait for an order.",
        inForce.pending().size());
  }

  void keys(List<String> troubles, Map<String, Instant> certificateExpiries) {
    gauge("key_troubles", "Key files or servers that cannot be loaded.", troubles.size());
    var expiries = new HashMap<Labels, Long>();
    certificateExpiries.forEach(
        (setting, at) -> expiries.put(Labels.of("setting", setting), at.getEpochSecond()));
    gauge("certificate_expiry_timestamp_seconds", "When the certificate in use ends.", expiries);
  }

  void lags(List<Lag> lags) {
    gauge(
        "lag_seconds",
        "How far it is behind a home; +Inf if it never heard it.",
        byHome(
            lags,
            lag -> lag.behind().map(d -> d.toNanos() / 1e9).orElse(Double.POSITIVE_INFINITY)));
    gauge(
        "cut_off",
        "1 if a home is out of reach or has no majority.",
        byHome(lags, l -> l.cutOff() ? 1 : 0));
  }

  void clients(PortReport port) {
    gauge("connections", "Open WebSockets and event streams.", port.connections());
    gauge("max_connections", "Sockets that it takes before it refuses.", port.maxConnections());
    gauge("slow_connections", "Connections whose socket is full.", port.laggards());
    gauge("subscriptions", "Subscriptions on all connections.", port.subscriptions());
    counter("deliveries", "Events written to subscribers.", port.deliveries());
    counter("resets", "Subscribers that missed events for good.", by("reason", port.resets()));
    counter("publishes", "Events offered through this process.", by("result", port.publishes()));
    counter(
        "publish_requests",
        "Requests to publish through this process.",
        by("result", port.publishRequests()));
    counter("refusals", "Clients told to come back later.", by("limit", port.refusals()));
    counter("seals_shown", "Seals that clients brought.", port.seals().shown());
    var judged = new HashMap<String, Long>();
    port.seals().judged().forEach((it, n) -> judged.put(it.name().toLowerCase(Locale.ROOT), n));
    counter("seals_judged", "Seals of its own home that it judged.", by("verdict", judged));
  }

  void meters(Meters.Snapshot meters) {
    var used = new HashMap<Labels, Long>();
    var max = new HashMap<Labels, Long>();
    for (var usage : meters.limits()) {
      used.put(Labels.of("limit", usage.limit()), usage.used());
      max.put(Labels.of("limit", usage.limit()), usage.max());
    }
    gauge("limit_used", "How much of a limit is taken.", used);
    gauge("limit_max", "Where it starts to refuse.", max);
    var refused = new HashMap<Labels, Long>();
    for (var one : meters.refused()) {
      refused.put(Labels.of("project", one.project(), "limit", one.limit()), one.count());
    }
    counter("project_refusals", "For the projects refused most in the last minute.", refused);
    projects(meters.busiestProjects().get());
    histogram(
        "ack_seconds", "From reading a publish to acknowledging it.", meters.acknowledgement());
    histogram("delivery_seconds", "From an event's arrival here to its write.", meters.delivery());
    var revoking = meters.revocations();
    counter(
        "revocations",
        "Calls to revoke, by whether every home stored them.",
        by(
            "result",
            Map.of("stored", revoking.stored.sum(), "incomplete", revoking.incomplete.sum())));
    counter("revoked_uses", "Connections ended and requests refused.", revoking.refused.sum());
    counter(
        "revocation_lookups", "Stored revocations looked up for a token.", revoking.lookups.sum());
    var presence = meters.presence();
    gauge("presence_members", "Its clients' places in rosters.", presence.members.sum());
    counter(
        "presence_notes",
        "Its reports of members to their homes.",
        by(
            "result",
            Map.of("taken", presence.notesTaken.sum(), "failed", presence.notesFailed.sum())));
    counter("presence_rosters", "Rosters written to members.", presence.rosters.sum());
  }

  private void projects(List<ProjectUsage> busiest) {
    Function<ToLongFunction<ProjectUsage>, Map<Labels, Long>> each =
        value ->
            by(
                "project",
                busiest.stream()
                    .collect(Collectors.toMap(ProjectUsage::project, value::applyAsLong)));
    counter(
        "project_published",
        "Events stored, for the busiest projects.",
        each.apply(ProjectUsage::published));
    counter(
        "project_published_bytes",
        "The data of those events.",
        each.apply(ProjectUsage::publishedBytes));
    counter(
        "project_delivered",
        "Events written to their subscribers.",
        each.apply(ProjectUsage::delivered));
    counter(
        "project_socket_seconds",
        "Their viewers' time connected.",
        each.apply(ProjectUsage::socketSeconds));
  }

  static Map<Labels, Double> byHome(List<Lag> lags, ToDoubleFunction<Lag> value) {
    var values = new HashMap<Labels, Double>();
    lags.forEach(lag -> values.put(Labels.of("home", lag.home().name()), value.applyAsDouble(lag)));
    return values;
  }

  void sources(UpstreamReport upstream) {
    var replicas = new HashMap<Labels, Integer>();
    for (var source : upstream.sources()) {
      var column =
          Labels.of(
              "column",
              source.column().count() == 1 ? "any" : String.valueOf(source.column().number()));
      replicas.merge(
          column, source.spares().size() + (source.replica().isPresent() ? 1 : 0), Math::min);
    }
    gauge("column_sources", "Replicas that it takes a column's lanes from, or could.", replicas);
  }

  static Map<Labels, Long> by(String label, Map<String, Long> counts) {
    var values = new HashMap<Labels, Long>();
    counts.forEach((name, count) -> values.put(Labels.of(label, name), count));
    return values;
  }

  public void gauge(String name, String help, Number value) {
    gauge(name, help, Map.of(Labels.EMPTY, value));
  }

  public void gauge(String name, String help, Map<Labels, ? extends Number> values) {
    var gauge = GaugeSnapshot.builder().name("lantern_" + name).help(help);
    values.forEach(
        (labels, value) ->
            gauge.dataPoint(new GaugeDataPointSnapshot(value.doubleValue(), labels, null)));
    all.metricSnapshot(gauge.build());
  }

  public void counter(String name, String help, Number value) {
    counter(name, help, Map.of(Labels.EMPTY, value));
  }

  void histogram(String name, String help, Histogram.Snapshot values) {
    var buckets = ClassicHistogramBuckets.of(Histogram.boundsSeconds(), values.counts());
    var point =
        new HistogramDataPointSnapshot(
            buckets, values.sumSeconds(), Labels.EMPTY, Exemplars.EMPTY, 0);
    all.metricSnapshot(
        HistogramSnapshot.builder().name("lantern_" + name).help(help).dataPoint(point).build());
  }

  /** The writer adds {@code _total} to the name. */
  public void counter(String name, String help, Map<Labels, ? extends Number> values) {
    var counter = CounterSnapshot.builder().name("lantern_" + name).help(help);
    values.forEach(
        (labels, value) ->
            counter.dataPoint(new CounterDataPointSnapshot(value.doubleValue(), labels, null, 0)));
    all.metricSnapshot(counter.build());
  }
}
