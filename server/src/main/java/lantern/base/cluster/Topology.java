package lantern.base.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The regions and replicas of the config file in force. While a new file is rolled out, peers may
 * know of more or fewer, so messages name regions and replicas and never count them.
 *
 * <p>Any thread may read it. Each thread that runs cores has its own, which it makes {@link
 * #become} the next between two turns. So whatever a core derives from it and keeps must {@link
 * #follow} it. A region or replica that has left is still answered for, since links and timers may
 * name it.
 */
public final class Topology {
  /** The most, and what a home has unless the config file gives it fewer. */
  public static final int LANES_PER_HOME = 8;

  /** A plan for every lane in every region must fit one message. */
  public static final int MAX_REGIONS = 32;

  /** The maps also have those that were listed earlier. */
  private record Listing(
      List<Region> regions,
      List<LaneId> lanes,
      Set<Region> listedRegions,
      Set<ReplicaId> listedReplicas,
      Map<Region, List<ReplicaId>> replicas,
      Map<ReplicaId, Region> regionOf,
      Map<Region, List<LaneId>> lanesByHome) {
    static final Listing EMPTY =
        new Listing(List.of(), List.of(), Set.of(), Set.of(), Map.of(), Map.of(), Map.of());
  }

  /**
   * Tells of changes when it is asked. It suits an object that does not last, unlike a follower.
   */
  public final class Changes {
    private int seen = version.get();

    /** Whether the topology has changed since the last call. */
    public boolean take() {
      int before = seen;
      seen = version.get();
      return seen != before;
    }
  }

  private final List<LongConsumer> followers = new ArrayList<>();
  private volatile LaneCounts laneCounts;
  private volatile Layout layout;
  private volatile Listing listing;
  private volatile Residency residency;
  private volatile Lives lives = Lives.UNSTATED;
  private volatile Set<Region> disputed = Set.of();

  private final AtomicInteger version = new AtomicInteger();
  private final CopyOnWriteArrayList<Region> regionsView = new CopyOnWriteArrayList<>();

  public Topology(SequencedMap<Region, List<ReplicaId>> replicas, int lanesPerHome) {
    this(replicas, lanesPerHome, Layout.DEFAULT);
  }

  public Topology(SequencedMap<Region, List<ReplicaId>> replicas, int lanesPerHome, Layout layout) {
    this(replicas, LaneCounts.each(lanesPerHome), layout);
  }

  public Topology(
      SequencedMap<Region, List<ReplicaId>> replicas, LaneCounts laneCounts, Layout layout) {
    this(replicas, laneCounts, layout, Residency.ANYWHERE);
  }

  public Topology(
      SequencedMap<Region, List<ReplicaId>> replicas,
      LaneCounts laneCounts,
      Layout layout,
      Residency residency) {
    this.residency = residency;
    this.layout = layout;
    this.laneCounts = laneCounts;
    this.listing = list(replicas, Listing.EMPTY);
  }

  private Listing list(SequencedMap<Region, List<ReplicaId>> listed, Listing before) {
    var replicas = new HashMap<>(before.replicas);
    var regionOf = new HashMap<>(before.regionOf);
    var lanesByHome = new HashMap<>(before.lanesByHome);
    var lanes = new ArrayList<LaneId>();
    var all = new HashSet<ReplicaId>();
    listed.forEach(
        (region, ids) -> {
          replicas.put(region, List.copyOf(ids));
          ids.forEach(id -> regionOf.put(id, region));
          all.addAll(ids);
          lanes.addAll(
              lanesByHome.computeIfAbsent(region, _ -> newLanes(region, laneCounts.of(region))));
        });
    var regions = List.copyOf(listed.keySet());
    regionsView.addAllAbsent(regions);
    regionsView.retainAll(regions);
    return new Listing(
        regions, List.copyOf(lanes), new HashSet<>(regions), all, replicas, regionOf, lanesByHome);
  }

  /** One that lists the same, and changes by itself. */
  public Topology copy() {
    return with(lives);
  }

  /** A {@link #copy} with other lives. */
  public Topology with(Lives other) {
    var copy = new Topology(byRegion(), laneCounts, layout, residency);
    copy.lives = other;
    return copy;
  }

  public Topology withLife(Region home, int life) {
    return with(lives.with(home, life));
  }

  public Lives lives() {
    return lives;
  }

  public int life(Region home) {
    return lives.of(home);
  }

  /** A new map on each call. */
  public SequencedMap<Region, List<ReplicaId>> byRegion() {
    var now = listing;
    var all = new LinkedHashMap<Region, List<ReplicaId>>();
    now.regions.forEach(
        region -> all.put(region, Objects.requireNonNull(now.replicas.get(region))));
    return all;
  }

  /** Lists what the other does, and then runs the followers in the order in which they came. */
  public void become(Topology next, long nowNanos) {
    var listed = next.byRegion();
    if (next.regions().equals(regions())
        && listed.equals(byRegion())
        && next.residency.equals(residency)
        && next.lives.equals(lives)) return;
    var counts = laneCounts;
    for (var home : next.regions()) counts = counts.with(home, next.laneCounts.of(home));
    laneCounts = counts.with(next.laneCounts.order());
    layout = next.layout;
    residency = next.residency;
    lives = next.lives;
    listing = list(listed, listing);
    version.incrementAndGet();
    for (var follower : List.copyOf(followers)) follower.accept(nowNanos);
  }

  /** Takes only what the other's residency bars, ahead of {@link #become}. */
  public void narrowTo(Topology next, long nowNanos) {
    var theirs = next.residency;
    var both =
        Residency.of(
            regions(),
            (region, home) -> residency.allows(region, home) && theirs.allows(region, home),
            residency::hasList,
            residency.writeOnly()::contains);
    become(new Topology(byRegion(), laneCounts, layout, both).with(lives), nowNanos);
  }

  /** Gives the follower the time now, and again after each change, for the life of the process. */
  public void follow(LongConsumer follower, long nowNanos) {
    follower.accept(nowNanos);
    followers.add(follower);
  }

  /** The same, for one that needs no time. */
  public void follow(Runnable follower) {
    follow(_ -> follower.run(), 0);
  }

  public Changes changes() {
    return new Changes();
  }

  private static List<LaneId> newLanes(Region home, int count) {
    return IntStream.range(0, count).mapToObj(number -> new LaneId(home, number)).toList();
  }

  public List<Region> regions() {
    return listing.regions;
  }

  /** The same in any order, as a list that changes with the topology. Any thread may iterate it. */
  public List<Region> regionsView() {
    return Collections.unmodifiableList(regionsView);
  }

  public boolean has(Region region) {
    return listing.listedRegions.contains(region);
  }

  public boolean has(ReplicaId id) {
    return listing.listedReplicas.contains(id);
  }

  public Residency residency() {
    return residency;
  }

  /**
   * Whether both are listed, and the region may be sent that home's events. The sender and the
   * receiver both ask, so one stale config file leaks nothing.
   */
  public boolean keeps(Region region, Region home) {
    return has(region) && has(home) && residency.allows(region, home);
  }

  public List<Region> homesKeptIn(Region region) {
    return regions().stream().filter(home -> keeps(region, home)).toList();
  }

  public List<LaneId> lanesKeptIn(Region region) {
    return lanes().stream().filter(lane -> keeps(region, lane.home())).toList();
  }

  /** The home is among them. */
  public List<Region> regionsKeeping(Region home) {
    return regions().stream().filter(region -> keeps(region, home)).toList();
  }

  public List<ReplicaId> replicas(Region region) {
    return Objects.requireNonNull(listing.replicas.get(region));
  }

  public Region regionOf(ReplicaId id) {
    return Objects.requireNonNull(listing.regionOf.get(id));
  }

  /** Empty for one that was never listed. */
  public Optional<Region> findRegionOf(ReplicaId id) {
    return Optional.ofNullable(listing.regionOf.get(id));
  }

  /** The other replicas of this one's region. */
  public List<ReplicaId> neighbours(ReplicaId id) {
    return replicas(regionOf(id)).stream().filter(other -> !other.equals(id)).toList();
  }

  public LaneCounts laneCounts() {
    return laneCounts;
  }

  /** Names the homes whose count of lanes may be wrong here. Safe on any thread. */
  public void dispute(Set<Region> homes) {
    disputed = homes;
  }

  public boolean isDisputed(Region home) {
    return disputed.contains(home);
  }

  /** Of the home that has most. */
  public int lanesPerHome() {
    return laneCounts.most(regions());
  }

  public List<LaneId> lanes(Region home) {
    return listing.lanesByHome.get(home) instanceof List<LaneId> known
        ? known
        : newLanes(home, laneCounts.of(home));
  }

  public List<LaneId> lanes() {
    return listing.lanes;
  }

  public Layout layout() {
    return layout;
  }

  /** With no other home there is nothing to share out. */
  public List<Column> columns(Region region) {
    boolean keepsOthers =
        regions().stream().anyMatch(home -> !home.equals(region) && residency.allows(region, home));
    return Column.all(keepsOthers ? layout.columns(replicas(region).size()) : 1);
  }

  /** See {@link Column#keeps}. It is the lane's number, unless its home has few lanes. */
  public int columnIndex(Region region, LaneId lane) {
    return laneCounts.columnIndex(region, lane);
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
    var column = columns.get(columnIndex(region, lane) % columns.size());
    var leaders =
        lanes(region).stream().map(own -> preferenceOrder(region, own).getFirst()).toList();
    var members =
        replicas(region).stream()
            .filter(id -> presumedColumn(id).equals(column))
            .sorted(Comparator.comparing(leaders::contains))
            .toList();
    var kept =
        lanesKeptIn(region).stream()
            .filter(it -> !it.home().equals(region) && column.keeps(columnIndex(region, it)));
    return deal(members, kept.toList().indexOf(lane));
  }

  /** Deals the lanes out evenly, and gives one replica's lanes different heirs. */
  public List<ReplicaId> preferenceOrder(List<ReplicaId> among, LaneId lane) {
    return deal(among.stream().sorted().toList(), slot(lane));
  }

  private List<ReplicaId> deal(List<ReplicaId> among, int slot) {
    var order = new ArrayList<>(among);
    Collections.rotate(order, -slot);
    Collections.rotate(
        order.subList(1, order.size()), -(slot / order.size()) - laneCounts.usual() + 1);
    return order;
  }

  /** Lanes are dealt to a region's replicas in rounds, one each. This gives a lane's, from 0. */
  public int round(LaneId lane, int replicas) {
    return slot(lane) / replicas;
  }

  private int slot(LaneId lane) {
    return regions().indexOf(lane.home()) * laneCounts.usual() + lane.number();
  }
}
