package lantern.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.IntStream;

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
  private final List<Region> regions;
  private final int lanesPerHome;

  public Topology(SequencedMap<Region, List<ReplicaId>> replicas, int lanesPerHome) {
    this.regions = List.copyOf(replicas.keySet());
    this.lanesPerHome = lanesPerHome;
    replicas.forEach(
        (region, ids) -> {
          this.replicas.put(region, List.copyOf(ids));
          ids.forEach(id -> regionOf.put(id, region));
        });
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
    return IntStream.range(0, lanesPerHome).mapToObj(number -> new LaneId(home, number)).toList();
  }

  public List<LaneId> lanes() {
    return regions.stream().flatMap(home -> lanes(home).stream()).toList();
  }

  /** The order in which a region's replicas take charge of a lane, as its leader or its puller. */
  public List<ReplicaId> preferenceOrder(Region region, LaneId lane) {
    return preferenceOrder(replicas(region), lane);
  }

  /** Deals the lanes out evenly, and gives one replica's lanes different heirs. */
  public List<ReplicaId> preferenceOrder(List<ReplicaId> among, LaneId lane) {
    int slot = slot(lane);
    var order = new ArrayList<>(among);
    Collections.sort(order);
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
