package lantern.node.admin;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.LiveConfig;
import lantern.base.meter.Meters;
import lantern.base.topic.Freshness;
import lantern.base.topic.Freshness.Standing;
import lantern.edge.port.PortReport;
import lantern.node.net.NetworkReport;
import lantern.node.net.TcpCause;
import lantern.node.replica.ReplicaReport;
import lantern.replication.consensus.GroupReport;
import lantern.replication.health.Stall;
import lantern.replication.relay.state.RelayReport;
import lantern.slices.consume.UpstreamReport;
import lantern.slices.message.Census;
import lantern.slices.serve.Departures;
import lantern.slices.serve.SliceService;
import lantern.storage.disk.DiskReport;
import lantern.storage.index.IndexReport;
import org.jspecify.annotations.Nullable;

/** All that is known of one replica at one moment: the source of its state and of its metrics. */
record Reading(
    LiveConfig.InForce inForce,
    Region region,
    Duration uptime,
    Optional<String> notReady,
    ReplicaReport replica,
    List<Lag> lags,
    PortReport gateway,
    List<SliceService.Attached> gateways,
    List<ReplicaState.Gateway> departedGateways,
    UpstreamReport otherColumns,
    DiskReport disk,
    IndexReport index,
    Meters.Snapshot meters,
    NetworkReport network,
    List<String> keyTroubles,
    List<String> trustedKeys,
    Map<String, Instant> certificateExpiries,
    boolean rsaForClients) {

  static final String VERSION =
      Objects.requireNonNullElse(Reading.class.getPackage().getImplementationVersion(), "unknown");
  private static final RelayReport.Totals NO_TRAFFIC = new RelayReport.Totals(0, 0, 0, 0, 0);

  /**
   * @param behind empty if the home was never heard
   */
  record Lag(Region home, Optional<Duration> behind, boolean cutOff) {
    static List<Lag> all(Config config, Region region, Freshness freshness) {
      return config.topology().homesKeptIn(region).stream()
          .map(home -> of(home, freshness.of(home), System.nanoTime()))
          .toList();
    }

    static Lag of(Region home, Standing standing, long nowNanos) {
      var behind =
          standing.asOfNanos().stream()
              .mapToObj(asOf -> Duration.ofNanos(Math.max(0, nowNanos - asOf)))
              .findAny();
      return new Lag(home, behind, standing.cutOff());
    }

    @Nullable Long millis() {
      return behind.map(Duration::toMillis).orElse(null);
    }

    String state() {
      if (cutOff) return "cut_off";
      return behind.filter(lag -> lag.toMillis() <= 1000).isPresent() ? "live" : "lagging";
    }
  }

  List<Integer> leads() {
    return replica.groups().stream()
        .filter(group -> replica.id().equals(group.leader()))
        .map(GroupReport::lane)
        .toList();
  }

  RelayReport.Totals relayed(Region home) {
    return replica.relay().totals().getOrDefault(home, NO_TRAFFIC);
  }

  long eventsApplied(Region home) {
    return replica.eventsApplied().getOrDefault(home, 0L);
  }

  ReplicaState state() {
    return new ReplicaState(
        replica.id().name(),
        leads(),
        replica.relay().feeds().stream().map(Reading::feed).toList(),
        region.name(),
        VERSION,
        inForce.file().id(),
        inForce.file().machinesId(),
        uptime.toMillis(),
        notReady.orElse(null),
        replica.groups().stream().map(Reading::lane).toList(),
        lags.stream().map(this::home).toList(),
        names(replica.relay().silentNeighbours()),
        replica.detouredHomes().stream().map(Region::name).toList(),
        peers(),
        clients(gateway),
        new ReplicaState.Disk(
            replica.room().name().toLowerCase(Locale.ROOT),
            disk.usedBytes(),
            disk.freeBytes(),
            disk.refusesWrites(),
            disk.rollbackGuard().label(),
            replica.heldHomes().stream().map(Region::name).toList()),
        keyTroubles,
        trustedKeys,
        inSeconds(certificateExpiries),
        replica.sickness() == Stall.NONE ? null : replica.sickness().advice(),
        meters.limits(),
        meters.refused(),
        gateways.stream()
            .map(one -> gateway(one.name(), one.census(), one.topics(), null))
            .toList(),
        departedGateways,
        bottlenecks(),
        column(),
        SourceState.all(otherColumns),
        upgrade(),
        inForce.refusal().orElse(null),
        inForce.pending(),
        replica.life(),
        replica.lives().stream().map(LifeView::of).toList(),
        replica.oldMachines().stream().map(OldMachineView::of).toList(),
        rsaForClients);
  }

  private ReplicaState.Upgrade upgrade() {
    var its = replica.upgrade();
    return new ReplicaState.Upgrade(
        its.inForce().number(),
        its.floor().number(),
        its.newest().number(),
        its.olderPeer() == null ? null : its.olderPeer().name(),
        its.trialLeft().toMillis(),
        its.undatedTokensOn() == null ? null : its.undatedTokensOn().name());
  }

  ReplicaState.@Nullable Column column() {
    var its = replica.column();
    if (its.column().count() == 1) return null;
    return new ReplicaState.Column(
        its.column().number(),
        its.column().count(),
        its.isWhole(),
        its.surplusLanes(),
        its.wholeKeepers());
  }

  List<ReplicaState.Bottleneck> bottlenecks() {
    return replica.relay().bottlenecks().stream()
        .map(
            it ->
                new ReplicaState.Bottleneck(
                    it.from().name(),
                    it.to() == null ? null : it.to().name(),
                    it.capacity(),
                    it.load(),
                    it.full()))
        .toList();
  }

  private ReplicaState.Peers peers() {
    var causes = new TreeMap<String, String>();
    var capped = new TreeSet<String>();
    for (var peer : inForce.config().replicas()) {
      if (network.onTcp().get(peer.id()) instanceof TcpCause cause)
        causes.put(peer.region().name(), cause.name().toLowerCase(Locale.ROOT));
      if (network.heldByBuffers().contains(peer.id())) capped.add(peer.region().name());
    }
    return new ReplicaState.Peers(
        List.copyOf(causes.keySet()),
        causes,
        List.copyOf(capped),
        network.otherReleases(),
        network.strangers(),
        names(network.unresolved()),
        replica.relay().heardRegions().stream().map(Region::name).toList());
  }

  static ReplicaState.Gateway departed(Departures.Departed gateway, long nowNanos) {
    long goneMs = Duration.ofNanos(nowNanos - gateway.atNanos()).toMillis();
    return gateway(gateway.name(), gateway.census(), 0, Math.max(0, goneMs));
  }

  private static ReplicaState.Gateway gateway(
      String name, Census its, int topics, @Nullable Long goneMs) {
    return new ReplicaState.Gateway(
        name,
        its.version(),
        its.configId(),
        its.machinesId(),
        its.uptimeMillis(),
        topics,
        new ReplicaState.Clients(
            its.connections(),
            its.subscriptions(),
            its.publishes(),
            its.deliveries(),
            its.resets()),
        its.atEpochMillis(),
        its.stopping(),
        its.refused(),
        its.warnings(),
        goneMs);
  }

  static Map<String, Long> inSeconds(Map<String, Instant> times) {
    var seconds = new TreeMap<String, Long>();
    times.forEach((name, at) -> seconds.put(name, at.getEpochSecond()));
    return seconds;
  }

  static ReplicaState.Clients clients(PortReport gateway) {
    return new ReplicaState.Clients(
        gateway.connections(),
        gateway.subscriptions(),
        sum(gateway.publishes()),
        gateway.deliveries(),
        sum(gateway.resets()));
  }

  private static long sum(Map<String, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  private ReplicaState.Home home(Lag lag) {
    RelayReport.Totals totals = relayed(lag.home());
    return new ReplicaState.Home(
        lag.home().name(),
        lag.state(),
        lag.millis(),
        eventsApplied(lag.home()),
        totals.eventsReceived(),
        totals.bytesReceived(),
        totals.routeChanges());
  }

  private static ReplicaState.Feed feed(RelayReport.Feed feed) {
    return new ReplicaState.Feed(
        feed.lane().home().name(), feed.lane().number(), feed.parent().name());
  }

  private static ReplicaState.Lane lane(GroupReport group) {
    return new ReplicaState.Lane(
        group.lane(),
        group.term(),
        group.leader() == null ? null : group.leader().name(),
        names(group.voters()),
        group.isChanging(),
        group.confirmed(),
        group.committedThrough(),
        group.elections(),
        group.trouble());
  }

  private static List<String> names(List<ReplicaId> ids) {
    return ids.stream().map(ReplicaId::name).sorted().toList();
  }
}
