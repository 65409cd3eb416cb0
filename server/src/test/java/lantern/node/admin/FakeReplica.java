package lantern.node.admin;

import static lantern.base.cluster.FeatureLevel.NEWEST;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import lantern.base.access.Security;
import lantern.base.cluster.Column;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.config.Config;
import lantern.base.config.LiveConfig;
import lantern.base.log.Room;
import lantern.base.meter.Histogram;
import lantern.base.meter.Meters;
import lantern.base.meter.Usage;
import lantern.base.seal.SealDesk;
import lantern.base.topic.Freshness;
import lantern.edge.port.PortReport;
import lantern.edge.revocation.RequestPasses.Ruling;
import lantern.node.net.NetworkReport;
import lantern.node.replica.ColumnReport;
import lantern.node.replica.Controls;
import lantern.node.replica.ReplicaReport;
import lantern.node.replica.UpgradeReport;
import lantern.replication.consensus.GroupReport;
import lantern.replication.health.Stall;
import lantern.replication.plan.RoutePlan;
import lantern.replication.relay.state.RelayReport;
import lantern.slices.consume.UpstreamReport;
import lantern.storage.disk.DiskReport;
import lantern.storage.disk.GuardState;
import lantern.storage.index.IndexReport;

/** Lisbon's only voter, which leads every lane and has never heard Sydney, behind a real port. */
final class FakeReplica implements Controls, Freshness, AutoCloseable {
  final AtomicInteger ordersToFinish = new AtomicInteger();
  static final ReplicaId ID = new ReplicaId("lisbon-1");
  private static final Region SYDNEY = new Region("sydney");

  final List<Change> changes = new CopyOnWriteArrayList<>();
  final Meters meters = new Meters();
  final Admin admin;
  volatile Stall sickness = Stall.NONE;
  volatile ColumnReport column = new ColumnReport(Column.ALL, true, 0, List.of(1), false);
  volatile String notReady;
  volatile String refusal;
  volatile boolean dead;
  volatile boolean isNeeded;
  volatile boolean isVoter = true;

  private final Security security;

  FakeReplica(Config config) throws IOException {
    security = Security.open(config);
    meters.watch(() -> new Usage("keys", 85, 100));
    meters.refusals.add("lisbon/\"acme", "keys", 3, System.nanoTime());
    meters.acknowledgement.add(7_000_000, 2);
    var clients =
        new PortReport(
            40,
            100,
            60,
            0,
            12_345_678,
            Map.of("stored", 25L),
            Map.of("stored", 5L),
            Map.of("expired", 7L),
            Map.of(),
            new SealDesk(List.of()).counts());
    admin =
        Admin.start(
            new InetSocketAddress("127.0.0.1", 0),
            new Admin.Parts(
                new LiveConfig(config, config, config.replica(ID).region(), Optional.of(ID)),
                ID,
                security,
                (_, _, _) -> CompletableFuture.completedFuture(Ruling.GOOD),
                this,
                this,
                () -> clients,
                () ->
                    new DiskReport(1, 2, new Histogram().snapshot(), 0, false, 0, 0, GuardState.ON),
                () -> new IndexReport(0, 1, 2, 3, 4, 5),
                () -> new NetworkReport(Map.of(), Set.of(), List.of(), List.of(), List.of()),
                List::of,
                List::of,
                () -> CompletableFuture.completedFuture(UpstreamReport.NONE),
                new IdleDesk(),
                meters));
  }

  @Override
  public boolean isReady() {
    return notReady == null;
  }

  @Override
  public CompletableFuture<ReplicaReport> report() {
    if (dead) return CompletableFuture.failedFuture(new IllegalStateException());
    var groups =
        IntStream.range(0, Topology.LANES_PER_HOME)
            .mapToObj(
                lane ->
                    new GroupReport(
                        lane,
                        1,
                        ID,
                        isVoter ? List.of(ID) : List.of(),
                        false,
                        isVoter,
                        true,
                        isNeeded,
                        9,
                        1,
                        null))
            .toList();
    var relay =
        new RelayReport(
            List.of(new RelayReport.Feed(new LaneId(SYDNEY, 3), SYDNEY)),
            Map.of(SYDNEY, new RelayReport.Totals(11, 10, 900, 0, 2)),
            List.of(),
            List.of(SYDNEY),
            List.of(new RoutePlan.Bottleneck(SYDNEY, null, 500, 600, true)));
    var upgrade = new UpgradeReport(NEWEST, NEWEST, NEWEST, null, Duration.ZERO, null);
    return CompletableFuture.completedFuture(
        new ReplicaReport(
            ID,
            notReady,
            sickness,
            0,
            Room.PLENTY,
            groups,
            List.of(),
            relay,
            column,
            upgrade,
            List.of(),
            Map.of(),
            1,
            List.of(),
            List.of()));
  }

  @Override
  public CompletableFuture<Optional<String>> change(Change change) {
    changes.add(change);
    return CompletableFuture.completedFuture(Optional.ofNullable(refusal));
  }

  @Override
  public void finishUpgrade() {
    ordersToFinish.incrementAndGet();
  }

  @Override
  public Standing of(Region home) {
    return home.equals(SYDNEY)
        ? new Standing(OptionalLong.empty(), true)
        : new Standing(OptionalLong.of(System.nanoTime()), false);
  }

  @Override
  public void close() {
    admin.close();
    security.close();
  }
}
