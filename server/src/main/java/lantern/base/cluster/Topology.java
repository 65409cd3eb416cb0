package lantern.base.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The regions and replicas that this process was started with. While a new config file is rolled
 * out, peers may know of more or fewer, so messages name regions and replicas and never count them.
 */
public final class Topology {
  /** Part of the disk and peer formats: it decides which lane holds a topic. */
  public static final int LANES_PER_HOME = 8;

  /** A plan for every lane in every region must fit one message. */
  public static final int MAX_REGIONS = 32;

  private final Map<Region, List<ReplicaId>> replicas = new LinkedHashMap<>();
  private final Map<ReplicaId, Region> regionOf = new HashMap<>();
  private final Map<Region, List<LaneId>> lanesByHome = new HashMap<>();
  private final List<Region> regions;
  private final List<LaneId> lanes;
  private final int lanesPerHome;
  private final Layout layout;

  public Topology(SequencedMap<Region, List<ReplicaId>> replicas, int lanesPerHome) {
    this(replicas, lanesPerHome, Layout.DEFAULT);
  }

  public Topology(SequencedMap<Region, List<ReplicaId>> replicas, int lanesPerHome, Layout layout) {
    this.layout = layout;
    this.regions = List.copyOf(replicas.keySet());
    this.lanesPerHome = lanesPerHome;
    replicas.forEach(
        (region, ids) -> {
          this.replicas.put(region, List.copyOf(ids));
          ids.forEach(id -> regionOf.put(id, region));
          lanesByHome.put(region, newLanes(region, lanesPerHome));
        });
    this.lanes = regions.stream().flatMap(home -> lanes(home).stream()).toList();
  }

  private static List<LaneId> newLanes(Region home, int count) {
    return IntStream.range(0, count).mapToObj(number -> new LaneId(home, number)).toList();
  }

  public List<Region> regions() {
    return regions;
  }

  public boolean has(Region region) {
    return replicas.containsKey(region);
  }

  public boolean has(ReplicaId id) {
    return regionOf.containsKey(id);
  }

  public List<ReplicaId> replicas(Region region) {
    return Objects.requireNonNull(replicas.get(region));
  }

  public Region regionOf(ReplicaId id) {
    return Objects.requireNonNull(regionOf.get(id));
  }

  /** The other replicas of this one's region. */
  public List<ReplicaId> neighbours(ReplicaId id) {
    return replicas(regionOf(id)).stream().filter(other -> !other.equals(id)).toList();
  }

  public int lanesPerHome() {
    return lanesPerHome;
  }

  public List<LaneId> lanes(Region home) {
    return lanesByHome.get(home) instanceof List<LaneId> known
        ? known
        : newLanes(home, lanesPerHome);
  }

  public List<LaneId> lanes() {
    return lanes;
  }

  public Layout layout() {
    return layout;
  }

  /** With no other home there is nothing to share out. */
  public List<Column> columns(Region region) {
    return Column.all(regions.size() == 1 ? 1 : layout.columns(replicas(region).size()));
  }

  /**
   * The number that a new folder stores, below {@link Column#MAX_COUNT}. The dealing shifts by one
   * in each round, so that a list which takes two or four zones in turn puts no column in one zone.
   */
  public int columnForNewFolder(ReplicaId id) {
    int place = replicas(regionOf(id)).indexOf(id);
    return (place + place / Column.MAX_COUNT) % Column.MAX_COUNT;
  }

  /** Only a hint of whom to ask first: the replica's folder may be older than this config file. */
  public Column presumedColumn(ReplicaId id) {
    var columns = columns(regionOf(id));
    return columns.get(columnForNewFolder(id) % columns.size());
  }

  /**
   * The order in which a region's replicas take charge of a lane, as its leader or its puller. For
   * another home's lane, its presumed keepers come first.
   */
  public List<ReplicaId> preferenceOrder(Region region, LaneId lane) {
    var all = preferenceOrder(replicas(region), lane);
    if (lane.home().equals(region) || columns(region).size() == 1) return all;
    var keepers = keepersInOrder(region, lane);
    return Stream.concat(keepers.stream(), all.stream()).distinct().toList();
  }

  /** A column's lanes are dealt first to those of its members that lead none. */
  private List<ReplicaId> keepersInOrder(Region region, LaneId lane) {
    var columns = columns(region);
    var column = columns.get(lane.number() % columns.size());
    var leaders =
        lanes(region).stream().map(own -> preferenceOrder(region, own).getFirst()).toList();
    var members =
        replicas(region).stream()
            .filter(id -> presumedColumn(id).equals(column))
            .sorted(Comparator.comparing(leaders::contains))
            .toList();
    var kept =
        lanes().stream().filter(it -> !it.home().equals(region) && column.keeps(it.number()));
    return deal(members, kept.toList().indexOf(lane));
  }

  /** Deals the lanes out evenly, and gives one replica's lanes different heirs. */
  public List<ReplicaId> preferenceOrder(List<ReplicaId> among, LaneId lane) {
    return deal(among.stream().sorted().toList(), slot(lane));
  }

  private List<ReplicaId> deal(List<ReplicaId> among, int slot) {
    var order = new ArrayList<>(among);
    Collections.rotate(order, -slot);
    Collections.rotate(order.subList(1, order.size()), -(slot / order.size()) - lanesPerHome + 1);
    return order;
  }

  /** Lanes are dealt to a region's replicas in rounds, one each. This gives a lane's, from 0. */
  public int round(LaneId lane, int replicas) {
    return slot(lane) / replicas;
  }

  private int slot(LaneId lane) {
    return regions.indexOf(lane.home()) * lanesPerHome + lane.number();
  }
}
