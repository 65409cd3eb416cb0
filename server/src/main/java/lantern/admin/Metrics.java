package lantern.admin;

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
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import lantern.admin.Reading.Lag;
import lantern.consensus.GroupReport;
import lantern.health.Stall;
import lantern.meter.Histogram;
import lantern.meter.Meters;
import lantern.relay.RelayReport.Totals;

/**
 * A reading as Prometheus text. Clients name only projects, of which few are kept, so series stay
 * few.
 */
final class Metrics {
  private static final PrometheusRegistry PROCESS = new PrometheusRegistry();

  static {
    ProcessMetrics.builder().register(PROCESS);
    JvmMemoryMetrics.builder().register(PROCESS);
    JvmBufferPoolMetrics.builder().register(PROCESS);
    JvmGarbageCollectorMetrics.builder().register(PROCESS);
  }

  private final Reading now;
  private final MetricSnapshots.Builder all = MetricSnapshots.builder();

  private Metrics(Reading now) {
    this.now = now;
  }

  static Reply of(Reading now) throws IOException {
    var metrics = new Metrics(now);
    metrics.replica();
    metrics.clients();
    metrics.lanes();
    metrics.homes();
    metrics.storage();
    metrics.meters(now.meters());
    PROCESS.scrape().forEach(metrics.all::metricSnapshot);
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, metrics.all.build());
    return new Reply(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private void replica() {
    var identity =
        Labels.of(
            "replica", now.replica().id().name(),
            "region", now.region().name(),
            "version", Reading.VERSION);
    gauge("replica", "Always 1; the labels say which replica this is.", Map.of(identity, 1));
    gauge("ready", "1 if it takes clients.", now.notReady().isEmpty() ? 1 : 0);
    var sicknesses = new HashMap<Labels, Integer>();
    for (var cause : EnumSet.complementOf(EnumSet.of(Stall.NONE))) {
      var labels = Labels.of("cause", cause.name().toLowerCase(Locale.ROOT));
      sicknesses.put(labels, now.replica().sickness() == cause ? 1 : 0);
    }
    gauge("sick", "1 while it leaves its duties to its neighbours.", sicknesses);
    gauge("key_troubles", "Key files or servers that cannot be loaded.", now.keyTroubles().size());
    var expiries = new HashMap<Labels, Long>();
    now.certificateExpiries()
        .forEach((setting, at) -> expiries.put(Labels.of("setting", setting), at.getEpochSecond()));
    gauge("certificate_expiry_timestamp_seconds", "When the certificate in use ends.", expiries);
  }

  private void clients() {
    var port = now.gateway();
    gauge("connections", "Open WebSockets and event streams.", port.connections());
    gauge("max_connections", "Sockets that it takes before it refuses.", port.maxConnections());
    gauge("slow_connections", "Connections whose socket is full.", port.laggards());
    gauge("subscriptions", "Subscriptions on all connections.", port.subscriptions());
    counter("deliveries", "Events written to subscribers.", port.deliveries());
    counter("resets", "Subscribers that missed events for good.", by("reason", port.resets()));
    counter("publishes", "Events offered through this replica.", by("result", port.publishes()));
    counter("refusals", "Clients told to come back later.", by("limit", port.refusals()));
  }

  private void lanes() {
    List<GroupReport> groups = now.replica().groups();
    gauge("lanes_led", "Home lanes that it leads.", now.leads().size());
    gauge("lanes_stalled", "Home lanes that it sees no leader of.", count(g -> g.leader() == null));
    gauge(
        "lanes_unconfirmed",
        "Home lanes where its vote does not count.",
        count(g -> !g.confirmed()));
    gauge(
        "voters",
        "The size of its region, as the lanes record it.",
        groups.stream().mapToInt(group -> group.voters().size()).max().orElse(0));
    gauge(
        "silent_neighbours",
        "Replicas of its region that it cannot hear.",
        now.replica().relay().silentNeighbours().size());
    counter(
        "elections",
        "Elections that it won, handovers aside.",
        groups.stream().mapToLong(GroupReport::elections).sum());
  }

  private void homes() {
    gauge(
        "lag_seconds",
        "How far it is behind a home; +Inf if it never heard it.",
        byHome(lag -> lag.behind().map(d -> d.toNanos() / 1e9).orElse(Double.POSITIVE_INFINITY)));
    gauge(
        "cut_off",
        "1 if a home is out of reach or has no majority.",
        byHome(l -> l.cutOff() ? 1 : 0));
    counter("events_applied", "Events that it took in.", byHome(l -> now.eventsApplied(l.home())));
    relayCounter("events_received", "Events read from another region.", Totals::eventsReceived);
    relayCounter("events_admitted", "Of those, events new to the region.", Totals::eventsAdmitted);
    relayCounter("received_bytes", "Bytes read from another region.", Totals::bytesReceived);
    relayCounter("route_changes", "Times that a lane got another parent.", Totals::routeChanges);
    var feeds = new HashMap<Labels, Integer>();
    for (var feed : now.replica().relay().feeds()) {
      var labels = Labels.of("home", feed.lane().home().name(), "parent", feed.parent().name());
      feeds.merge(labels, 1, Integer::sum);
    }
    gauge("relay_feeds", "Lanes that it pulls into its region.", feeds);
  }

  private void storage() {
    var disk = now.disk();
    int pressure =
        switch (now.replica().room()) {
          case PLENTY -> 0;
          case SHORT -> 1;
          case FULL -> 2;
        };
    gauge("disk_pressure", "0 with room to spare, 1 when short of it, 2 when full.", pressure);
    gauge("disk_used_bytes", "What the lanes' logs take up.", disk.usedBytes());
    gauge("disk_free_bytes", "What is left on their file system.", disk.freeBytes());
    counter("disk_fsyncs", "Calls of fsync.", disk.fsyncs().count());
    counter("disk_fsync_seconds", "Time spent in them.", disk.fsyncs().sumSeconds());
    histogram("fsync_seconds", "How long each fsync took.", disk.fsyncs());
    counter("disk_write_failures", "Writes that failed.", disk.writeFailures());
    counter("disk_damaged_reads", "Stretches of a log found damaged.", disk.damagedReads());
    counter("disk_repairs", "Damaged stretches fetched again from a peer.", disk.repairs());
    var index = now.index();
    gauge("topics", "Topics whose last number it keeps.", index.topics());
    gauge("publish_keys", "Keys remembered for safe retries.", index.keys());
    gauge("index_bytes", "Memory outside the heap for topics and keys.", index.tableBytes());
    gauge("replay_reads_waiting", "Reads of old events that wait.", index.replayReadsWaiting());
    counter("replay_read_bytes", "Bytes of the log read for replay.", index.replayBytesRead());
  }

  private void meters(Meters.Snapshot meters) {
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
    histogram(
        "ack_seconds", "From reading a publish to acknowledging it.", meters.acknowledgement());
    histogram("delivery_seconds", "From an event's arrival here to its write.", meters.delivery());
  }

  private long count(Predicate<GroupReport> test) {
    return now.replica().groups().stream().filter(test).count();
  }

  private Map<Labels, Double> byHome(ToDoubleFunction<Lag> value) {
    var values = new HashMap<Labels, Double>();
    now.lags()
        .forEach(lag -> values.put(Labels.of("home", lag.home().name()), value.applyAsDouble(lag)));
    return values;
  }

  private static Map<Labels, Long> by(String label, Map<String, Long> counts) {
    var values = new HashMap<Labels, Long>();
    counts.forEach((name, count) -> values.put(Labels.of(label, name), count));
    return values;
  }

  private void relayCounter(String name, String help, ToLongFunction<Totals> value) {
    var values = byHome(lag -> (double) value.applyAsLong(now.relayed(lag.home())));
    values.remove(Labels.of("home", now.region().name()));
    counter("relay_" + name, help, values);
  }

  private void gauge(String name, String help, Number value) {
    gauge(name, help, Map.of(Labels.EMPTY, value));
  }

  private void gauge(String name, String help, Map<Labels, ? extends Number> values) {
    var gauge = GaugeSnapshot.builder().name("lantern_" + name).help(help);
    values.forEach(
        (labels, value) ->
            gauge.dataPoint(new GaugeDataPointSnapshot(value.doubleValue(), labels, null)));
    all.metricSnapshot(gauge.build());
  }

  private void counter(String name, String help, Number value) {
    counter(name, help, Map.of(Labels.EMPTY, value));
  }

  private void histogram(String name, String help, Histogram.Snapshot values) {
    var buckets = ClassicHistogramBuckets.of(Histogram.boundsSeconds(), values.counts());
    var point =
        new HistogramDataPointSnapshot(
            buckets, values.sumSeconds(), Labels.EMPTY, Exemplars.EMPTY, 0);
    all.metricSnapshot(
        HistogramSnapshot.builder().name("lantern_" + name).help(help).dataPoint(point).build());
  }

  /** The writer adds {@code _total} to the name. */
  private void counter(String name, String help, Map<Labels, ? extends Number> values) {
    var counter = CounterSnapshot.builder().name("lantern_" + name).help(help);
    values.forEach(
        (labels, value) ->
            counter.dataPoint(new CounterDataPointSnapshot(value.doubleValue(), labels, null, 0)));
    all.metricSnapshot(counter.build());
  }
}
