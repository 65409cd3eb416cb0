package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.replication.plan.LaneFeed.LIVE_MILLIS;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.replication.plan.RoutePlan.Route;
import org.jspecify.annotations.Nullable;

/**
 * One lane's tree as the planner knows it: the parents reported, and the moves under way. A home
 * with few lanes has each routed in <b>parts</b>, of one stripe or more, so that it has as many to
 * move as any other.
 */
final class LaneTree {
  /** What a lane must gain to be moved. */
  private static final double MOVE_MILLIS = 20;

  /** Each recent move multiplies the price of the next. */
  private static final double MOVE_DAMPING = 3;

  /** Moves are forgiven at this pace, so no trouble moves a lane more often for long. */
  private static final long FORGIVE_NANOS = SECONDS.toNanos(60);

  /** A move that reports have not shown by then has failed. */
  private static final long MOVE_NANOS = SECONDS.toNanos(3);

  /** A parent that is behind is usually catching up, so only this part of its lag counts. */
  private static final double LAG_WEIGHT = 0.1;

  /** The lane in one region. One that does not keep it is its own parent, like the home. */
  private static final class Node {
    /** Where each part should come from. The advised parent is one of these. */
    final int[] sources;

    final long[] forgivenAtNanos;
    boolean isKnown;
    int reported;
    int advised;
    double lagMillis;

    Node(int parent, int parts, long nowNanos) {
      sources = new int[parts];
      forgivenAtNanos = new long[parts];
      reported = parent;
      takeAllFrom(parent);
      forgive(nowNanos);
    }

    void takeAllFrom(int parent) {
      advised = parent;
      Arrays.fill(sources, parent);
    }

    void forgive(long nowNanos) {
      Arrays.fill(forgivenAtNanos, nowNanos);
    }

    boolean isSplit() {
      for (int source : sources) if (source != advised) return true;
      return false;
    }
  }

  private final LaneId lane;
  private final List<Region> regions;
  private final List<Outbound> outbound;
  private final int home;
  private final int parts;
  private final Node[] nodes;
  private final LaneDemand demand;
  private long movedAtNanos;

  LaneTree(LaneId lane, Topology topology, List<Outbound> outbound, long nowNanos) {
    this.lane = lane;
    this.regions = topology.regions();
    this.outbound = outbound;
    this.home = regions.indexOf(lane.home());
    this.parts = Split.STRIPES / topology.laneCounts().of(lane.home());
    this.nodes = new Node[regions.size()];
    Arrays.setAll(
        nodes,
        region ->
            new Node(
                topology.keeps(regions.get(region), lane.home()) ? home : region, parts, nowNanos));
    this.demand = new LaneDemand(nowNanos);
    this.movedAtNanos = nowNanos - FORGIVE_NANOS;
  }

  LaneDemand demand() {
    return demand;
  }

  boolean hasMovedLately(long nowNanos) {
    return nowNanos - movedAtNanos < FORGIVE_NANOS / 2;
  }

  /** What the lane's moves were for has ended, so they must not keep it from going back. */
  void forgive(long nowNanos) {
    for (var node : nodes) node.forgive(nowNanos);
  }

  /** Until a region reports, it is taken to have followed the last planner's advice. */
  void assume(Route route) {
    if (!route.lane().equals(lane) || route.region().equals(lane.home())) return;
    int region = regions.indexOf(route.region());
    int parent = regions.indexOf(route.advised());
    if (!isInTree(region) || !isInTree(parent)) return;
    nodes[region].reported = parent;
    nodes[region].takeAllFrom(parent);
  }

  void assume(Split split) {
    int region = regions.indexOf(split.region());
    if (!split.lane().equals(lane) || region == home || !isInTree(region)) return;
    for (int part = 0; part < parts; part++) {
      int source = regions.indexOf(split.sources().get(part * Split.STRIPES / parts));
      if (source != region && isInTree(source)) nodes[region].sources[part] = source;
    }
  }

  /** A region with another config file may report a parent that is not. */
  private boolean isInTree(int region) {
    return region == home || nodes[region].advised != region;
  }

  /** A region that reports nothing is taken to pull as it last did, and is not moved. */
  void read(@Nullable Survey[] surveys, long nowNanos) {
    LaneFeed atHome = null;
    double lagMillis = 0;
    double leastLagMillis = Double.POSITIVE_INFINITY;
    for (int region = 0; region < nodes.length; region++) {
      var survey = surveys[region];
      var feed = survey == null || !isInTree(region) ? null : survey.feeds().get(lane);
      if (feed != null && !isInTree(regions.indexOf(feed.parent()))) feed = null;
      if (region == home) atHome = feed;
      else if (feed != null) read(feed, region, nowNanos);
      nodes[region].isKnown = feed != null;
      if (feed == null || region == home) continue;
      lagMillis = Math.max(lagMillis, nodes[region].lagMillis);
      leastLagMillis = Math.min(leastLagMillis, nodes[region].lagMillis);
    }
    if (isSplit() && new Forest(trees()).hasLoop())
      for (var node : nodes) node.takeAllFrom(node.advised);
    demand.readLeastLag(atHome == null ? 0 : Math.min(lagMillis, leastLagMillis));
    if (atHome != null) demand.read(atHome, lagMillis, nowNanos);
  }

  /** Adds what this tree sends through each link [from][to] and egress [from][from]. */
  void addLoads(double[][] loads) {
    for (int region = 0; region < nodes.length; region++) {
      for (int source : nodes[region].sources) {
        if (source == region) continue;
        loads[source][region] += demand.rate() / parts;
        loads[source][source] += demand.rate() / parts;
      }
    }
  }

  private void read(LaneFeed feed, int region, long nowNanos) {
    var node = nodes[region];
    int parent = regions.indexOf(feed.parent());
    boolean isUnderWay = parent == node.reported && nowNanos - movedAtNanos < MOVE_NANOS;
    if (parent != node.advised && !isUnderWay) {
      boolean hasFailedOver = parent != node.reported;
      // The puller has failed over, or cannot follow the advice.
      if (node.isKnown) outbound.get(node.advised).link(region).flaps.failed(nowNanos);
      node.takeAllFrom(parent);
      // The way back is priced by that link's own failures.
      if (hasFailedOver) node.forgive(nowNanos);
    }
    node.reported = parent;
    node.lagMillis = (double) feed.lagMillis();
  }

  /** The whole lane, or its parts if it is split or could leave a full link by degrees. */
  List<TreeSearch.Lane> toSearch(
      double meanUrgency, boolean hasTurn, boolean maySplit, long nowNanos) {
    boolean isSplit = isSplit();
    int count = isSplit || (maySplit && couldKeepAFullLink(nowNanos)) ? parts : 1;
    var forest = isSplit ? new Forest(trees()) : null;
    double weight = demand.weight(meanUrgency) / count;
    return IntStream.range(0, count)
        .mapToObj(part -> toSearch(part, weight, hasTurn, forest, nowNanos))
        .toList();
  }

  private boolean isSplit() {
    return Arrays.stream(nodes).anyMatch(Node::isSplit);
  }

  /**
   * Stripes are not worth their messages on a thin lane or link, or for a sliver of the lane. Nor
   * are they needed where two such lanes would fit.
   */
  private boolean couldKeepAFullLink(long nowNanos) {
    if (demand.rate() < Outbound.CONTROL_RATE) return false;
    double leastRate = Math.max(Outbound.CONTROL_RATE, demand.rate() / 4);
    return IntStream.range(0, nodes.length)
        .filter(to -> nodes[to].advised != to)
        .mapToObj(to -> outbound.get(nodes[to].advised).link(to).capacity)
        .anyMatch(
            link ->
                link.isFull(nowNanos)
                    && link.rate() > leastRate
                    && link.rate() < 2 * demand.rate());
  }

  private int[] tree(int part) {
    return Arrays.stream(nodes).mapToInt(node -> node.sources[part]).toArray();
  }

  private int[][] trees() {
    return IntStream.range(0, parts).mapToObj(this::tree).toArray(int[][]::new);
  }

  /** A part's tree as it will be, and what each edge would cost. Moves under way are waited for. */
  private TreeSearch.Lane toSearch(
      int part, double weight, boolean hasTurn, @Nullable Forest forest, long nowNanos) {
    boolean mayMove = hasTurn && nodes[home].isKnown;
    for (var node : nodes) mayMove &= node.advised == node.reported || !node.isKnown;
    double[][] edgeMillis = new double[nodes.length][nodes.length];
    double[][] moveMillis = new double[nodes.length][nodes.length];
    for (int to = 0; to < nodes.length; to++) {
      var child = nodes[to];
      double moves = (double) Math.max(0, child.forgivenAtNanos[part] - nowNanos) / FORGIVE_NANOS;
      double ownMillis = MOVE_MILLIS * Math.pow(MOVE_DAMPING, moves);
      for (int from = 0; from < nodes.length; from++) {
        var parent = nodes[from];
        var flaps = outbound.get(from).link(to).flaps;
        edgeMillis[from][to] =
            LAG_WEIGHT * Math.max(0, parent.lagMillis - LIVE_MILLIS)
                + Math.max(0, flaps.downMillis(nowNanos) - LIVE_MILLIS);
        // A parent that is further behind than its child has nothing to send it yet.
        double waitMillis = Math.max(0, parent.lagMillis - child.lagMillis - LIVE_MILLIS / 2);
        moveMillis[from][to] =
            parent.isKnown && child.isKnown && (forest == null || !forest.feeds(to, from))
                ? ownMillis + waitMillis + flaps.priceMillis()
                : Double.POSITIVE_INFINITY;
      }
    }
    return new TreeSearch.Lane(home, weight, tree(part), mayMove, edgeMillis, moveMillis);
  }

  /**
   * Makes these the trees to move to. If they would close a loop together, only the first part that
   * changes does so, and takes the others along if the lane is whole.
   *
   * @param better one for each that {@link #toSearch} gave
   */
  void advise(List<int[]> better, long nowNanos) {
    int[][] present = trees();
    int[][] trees = new int[parts][];
    Arrays.setAll(trees, part -> better.get(part % better.size()));
    if (Arrays.deepEquals(trees, present)) return;
    if (better.size() > 1 && new Forest(trees).hasLoop()) {
      int first = 0;
      while (Arrays.equals(trees[first], present[first])) first++;
      int[] tree = trees[first];
      if (isSplit()) trees = present;
      else Arrays.fill(trees, tree);
      trees[first] = tree;
      if (new Forest(trees).hasLoop()) return;
    }
    for (int region = 0; region < nodes.length; region++) {
      var node = nodes[region];
      for (int part = 0; part < parts; part++) {
        if (trees[part][region] == node.sources[part]) continue;
        node.sources[part] = trees[part][region];
        node.forgivenAtNanos[part] = Math.max(node.forgivenAtNanos[part], nowNanos) + FORGIVE_NANOS;
      }
      if (Arrays.stream(node.sources).noneMatch(it -> it == node.advised))
        node.advised = node.sources[0];
    }
    movedAtNanos = nowNanos;
  }

  Stream<Route> routes() {
    return IntStream.range(0, nodes.length)
        .filter(it -> isInTree(it) && (nodes[it].reported != home || nodes[it].advised != home))
        .mapToObj(
            it ->
                new Route(
                    lane,
                    regions.get(it),
                    regions.get(nodes[it].reported),
                    regions.get(nodes[it].advised)));
  }

  Stream<Split> splits() {
    return IntStream.range(0, nodes.length)
        .filter(region -> nodes[region].isSplit())
        .mapToObj(region -> new Split(lane, regions.get(region), sourcesByStripe(nodes[region])));
  }

  private List<Region> sourcesByStripe(Node node) {
    return IntStream.range(0, Split.STRIPES)
        .mapToObj(stripe -> regions.get(node.sources[stripe * parts / Split.STRIPES]))
        .toList();
  }
}
