package lantern.node.admin;

import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import lantern.replication.consensus.GroupReport;
import lantern.replication.health.Stall;
import lantern.replication.relay.state.RelayReport.Totals;
import lantern.storage.disk.GuardState;

/** A replica's reading as metrics. */
final class Metrics {
  private final Reading now;
  private final Exposition out = new Exposition();

  private Metrics(Reading now) {
    this.now = now;
  }

  static AdminReply of(Reading now) throws IOException {
    var metrics = new Metrics(now);
    metrics.replica();
    metrics.out.clients(now.gateway());
    metrics.lanes();
    metrics.homes();
    metrics.columns();
    metrics.storage();
    metrics.out.meters(now.meters());
    return metrics.out.toReply();
  }

  private void replica() {
    out.identity("replica", now.replica().id().name(), now.region(), now.notReady().isEmpty());
    out.config(now.inForce());
    out.keys(now.keyTroubles(), now.certificateExpiries());
    out.gauge("gateways", "Gateways that use it.", now.gateways().size());
    out.gauge(
        "feature_level",
        "The feature level that is in force.",
        now.replica().upgrade().inForce().number());
    var sicknesses = new HashMap<Labels, Integer>();
    for (var cause : EnumSet.complementOf(EnumSet.of(Stall.NONE))) {
      var labels = Labels.of("cause", cause.name().toLowerCase(Locale.ROOT));
      sicknesses.put(labels, now.replica().sickness() == cause ? 1 : 0);
    }
    out.gauge("sick", "1 while it leaves its duties to its neighbours.", sicknesses);
    out.gauge(
        "processor_withheld_ratio",
        "The share of the last half second for which its host kept it from a processor.",
        now.replica().withheldShare());
  }

  private void lanes() {
    List<GroupReport> groups = now.replica().groups();
    out.gauge("lanes_led", "Home lanes that it leads.", now.leads().size());
    out.gauge(
        "lanes_stalled", "Home lanes that it sees no leader of.", count(g -> g.leader() == null));
    out.gauge(
        "lanes_at_risk",
        "Home lanes that work, but would lose their majority without it.",
        count(g -> g.leader() != null && g.isNeeded()));
    out.gauge(
        "lanes_unconfirmed",
        "Home lanes where its vote does not count.",
        count(g -> !g.confirmed()));
    out.gauge(
        "voters",
        "The size of its region, as the lanes record it.",
        groups.stream().mapToInt(group -> group.voters().size()).max().orElse(0));
    out.gauge(
        "silent_neighbours",
        "Replicas of its region that it cannot hear.",
        now.replica().relay().silentNeighbours().size());
    out.counter(
        "elections",
        "Elections that it won, handovers aside.",
        groups.stream().mapToLong(GroupReport::elections).sum());
  }

  private void homes() {
    out.lags(now.lags());
    out.counter(
        "events_applied",
        "Events that it took in.",
        Exposition.byHome(now.lags(), l -> now.eventsApplied(l.home())));
    relayCounter("events_received", "Events read from another region.", Totals::eventsReceived);
    relayCounter("events_admitted", "Of those, events new to the region.", Totals::eventsAdmitted);
    relayCounter("received_bytes", "Bytes read from another region.", Totals::bytesReceived);
    relayCounter(
        "repeated_bytes", "Of those, bytes that had arrived before.", Totals::bytesRepeated);
    relayCounter("route_changes", "Times that a lane got another parent.", Totals::routeChanges);
    var feeds = new HashMap<Labels, Integer>();
    for (var feed : now.replica().relay().feeds()) {
      var labels = Labels.of("home", feed.lane().home().name(), "parent", feed.parent().name());
      feeds.merge(labels, 1, Integer::sum);
    }
    out.gauge("relay_feeds", "Lanes that it pulls into its region.", feeds);
    var capacities = new HashMap<Labels, Long>();
    var loads = new HashMap<Labels, Long>();
    var full = new HashMap<Labels, Integer>();
    for (var it : now.bottlenecks()) {
      var labels = Labels.of("from", it.from(), "to", it.to() == null ? "*" : it.to());
      capacities.put(labels, it.capacity());
      loads.put(labels, it.load());
      full.put(labels, it.full() ? 1 : 0);
    }
    out.gauge("relay_capacity_bytes_per_second", "Of links and egresses seen full.", capacities);
    out.gauge("relay_load_bytes_per_second", "What the trees send through those.", loads);
    out.gauge("relay_full", "1 while one of those holds bytes back.", full);
  }

  private void columns() {
    if (!(now.column() instanceof ReplicaState.Column own)) return;
    var keepers = new HashMap<Labels, Integer>();
    for (int number = 0; number < own.count(); number++) {
      keepers.put(Labels.of("column", String.valueOf(number)), own.wholeKeepers().get(number));
    }
    out.gauge("column", "Its column's number.", own.number());
    out.gauge("whole_keepers", "Replicas that it hears hold all of a column's lanes.", keepers);
    out.gauge(
        "surplus_lanes", "Other columns' lanes that it has yet to delete.", own.surplusLanes());
    var taken = now.otherColumns();
    out.sources(taken);
    out.gauge("column_topics", "Topics of other columns that it follows.", taken.topics());
    out.counter("column_moves", "Moves to another keeper.", Exposition.by("reason", taken.moves()));
  }

  private void storage() {
    var disk = now.disk();
    int pressure =
        switch (now.replica().room()) {
          case PLENTY -> 0;
          case SHORT -> 1;
          case FULL -> 2;
        };
    out.gauge("disk_pressure", "0 with room to spare, 1 when short of it, 2 when full.", pressure);
    out.gauge("disk_used_bytes", "What the lanes' logs take up.", disk.usedBytes());
    out.gauge("disk_free_bytes", "What is left on their file system.", disk.freeBytes());
    out.counter("disk_fsyncs", "Calls of fsync.", disk.fsyncs().count());
    out.counter("disk_fsync_seconds", "Time spent in them.", disk.fsyncs().sumSeconds());
    out.histogram("fsync_seconds", "How long each fsync took.", disk.fsyncs());
    out.counter("disk_write_failures", "Writes that failed.", disk.writeFailures());
    out.counter("disk_damaged_reads", "Stretches of a log found damaged.", disk.damagedReads());
    out.counter("disk_repairs", "Damaged stretches fetched again from a peer.", disk.repairs());
    var guard = new HashMap<Labels, Integer>();
    for (var state : GuardState.values()) {
      guard.put(Labels.of("state", state.label()), disk.rollbackGuard() == state ? 1 : 0);
    }
    out.gauge("rollback_guard", "1 for the state that its rollback guard is in.", guard);
    var index = now.index();
    out.gauge("topics", "Topics whose last number it keeps.", index.topics());
    out.gauge("publish_keys", "Keys remembered for safe retries.", index.keys());
    out.gauge("kept_bytes", "Kept values, as they count against their limit.", index.keptBytes());
    out.gauge("index_bytes", "Memory outside the heap for topics and keys.", index.tableBytes());
    out.gauge("replay_reads_waiting", "Reads of old events that wait.", index.replayReadsWaiting());
    out.counter("replay_read_bytes", "Bytes of the log read for replay.", index.replayBytesRead());
  }

  private long count(Predicate<GroupReport> test) {
    return now.replica().groups().stream().filter(test).count();
  }

  private void relayCounter(String name, String help, ToLongFunction<Totals> value) {
    var values =
        Exposition.byHome(now.lags(), lag -> (double) value.applyAsLong(now.relayed(lag.home())));
    values.remove(Labels.of("home", now.region().name()));
    out.counter("relay_" + name, help, values);
  }
}
