package lantern.node.admin;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import lantern.base.cluster.Topology;
import lantern.base.meter.Refusals;
import lantern.base.meter.Usage;
import lantern.node.admin.ClusterView.Answer;
import lantern.node.admin.ClusterView.RegionView;
import lantern.node.admin.ReplicaState.Home;
import lantern.node.admin.ReplicaState.Lane;

/** Builds what a region's replicas would answer. Healthy until a field is changed. */
public final class States {
  public List<String> voters;
  public boolean changing;
  public String leader;
  public String trouble;
  public String secondIsSick;
  public List<Usage> limits = List.of();
  public List<Refusals.Refused> refused = List.of();
  public List<ReplicaState.Gateway> gateways = List.of();
  public List<ReplicaState.Gateway> departedFromSecond = List.of();
  public List<ReplicaState.Bottleneck> bottlenecks = List.of();
  public int life = 1;
  public List<LifeView> lives = List.of();
  public List<OldMachineView> oldMachines = List.of();
  public List<String> detouredHomes = List.of();
  public ReplicaState.Column column;
  public ReplicaState.Upgrade upgrade = new ReplicaState.Upgrade(4, 4, 4, null, 0, null);
  public boolean rsaForClients;
  public long uptimeMs = 60_000;
  public List<String> silentNeighbours = List.of();
  public String version = "1.0";
  public List<String> trustedKeys = List.of();
  public String configId = "same";
  public String machinesId = "same";
  public List<Home> homes = List.of();
  public List<ReplicaState.Feed> feeds = List.of();
  public ReplicaState.Peers peers =
      new ReplicaState.Peers(List.of(), Map.of(), List.of(), List.of(), List.of(), List.of(), null);
  public ReplicaState.Disk disk =
      new ReplicaState.Disk("plenty", 0, 50_000_000_000L, false, "on", List.of());
  public Map<String, Long> certificateExpiries = Map.of();

  private final String region;
  private final int size;

  public States(String region, int size) {
    this.region = region;
    this.size = size;
    voters = IntStream.rangeClosed(1, size).mapToObj(this::id).toList();
    leader = id(1);
  }

  public ReplicaState of(int number) {
    var lanes =
        IntStream.range(0, 8)
            .mapToObj(lane -> new Lane(lane, 1, leader, voters, changing, true, 9, 0, trouble))
            .toList();
    return new ReplicaState(
        id(number),
        id(number).equals(leader) ? lanes.stream().map(Lane::lane).toList() : List.of(),
        feeds,
        region,
        version,
        configId,
        machinesId,
        uptimeMs,
        null,
        lanes,
        homes,
        silentNeighbours,
        detouredHomes,
        peers,
        new ReplicaState.Clients(10_000, 0, 0, 0, 0),
        disk,
        List.of(),
        trustedKeys,
        certificateExpiries,
        number == 2 ? secondIsSick : null,
        limits,
        refused,
        number == 1 ? gateways : List.of(),
        number == 2 ? departedFromSecond : List.of(),
        bottlenecks,
        column,
        List.of(),
        upgrade,
        null,
        List.of(),
        life,
        lives,
        oldMachines,
        rsaForClients);
  }

  /** The last {@code down} replicas do not answer. */
  public RegionView view(int down) {
    return new RegionView(
        region,
        Topology.LANES_PER_HOME,
        IntStream.rangeClosed(1, size)
            .mapToObj(
                n ->
                    n > size - down
                        ? new Answer(id(n), null, "is down")
                        : new Answer(id(n), of(n), null))
            .toList());
  }

  private String id(int number) {
    return region + "-" + number;
  }
}
