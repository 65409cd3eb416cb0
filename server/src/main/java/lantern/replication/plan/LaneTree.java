package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.replication.plan.LaneFeed.LIVE_MILLIS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.replication.plan.RoutePlan.Route;
import org.jspecify.annotations.Nullable;

/** One lane's tree as the planner knows it: the parents reported, and the moves under way. */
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
    long forgivenAtNanos;
    boolean isKnown;
    int reported;
    int advised;
    double lagMillis;

    Node(int parent, long nowNanos) {
      forgivenAtNanos = nowNanos;
      reported = parent;
      advised = parent;
    }
  }

  private final LaneId lane;
  private final List<Region> regions;
  private final List<Outbound> outbound;
  private final int home;
  private final Node[] nodes;
  private final LaneDemand demand;
  private long movedAtNanos;

  LaneTree(LaneId lane, Topology topology, List<Outbound> outbound, long nowNanos) {
    this.lane = lane;
    this.regions = topology.regions();
    this.outbound = outbound;
    this.home = regions.indexOf(lane.home());
    this.nodes = new Node[regions.size()];
    Arrays.setAll(
        nodes,
        region ->
            new Node(topology.keeps(regions.get(region), lane.home()) ? home : region, nowNanos));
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
    for (var node : nodes) node.forgivenAtNanos = nowNanos;
  }

  /** Until a region reports, it is taken to have followed the last planner's advice. */
  void assume(Route route) {
    if (!route.lane().equals(lane) || route.region().equals(lane.home())) return;
    int region = regions.indexOf(route.region());
    int parent = regions.indexOf(route.advised());
    if (isInTree(region) && isInTree(parent))
      nodes[region].advised = nodes[region].reported = parent;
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
    demand.readLeastLag(atHome == null ? 0 : Math.min(lagMillis, leastLagMillis));
    if (atHome != null) demand.read(atHome, lagMillis, nowNanos);
  }

  /** Adds what this tree sends through each link [from][to] and egress [from][from]. */
  void addLoads(double[][] loads) {
    for (int region = 0; region < nodes.length; region++) {
      int parent = nodes[region].advised;
      if (parent == region) continue;
      loads[parent][region] += demand.rate();
      loads[parent][parent] += demand.rate();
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
      node.advised = parent;
      // The way back is priced by that link's own failures.
      if (hasFailedOver) node.forgivenAtNanos = nowNanos;
    }
    node.reported = parent;
    node.lagMillis = (double) feed.lagMillis();
  }

  /** The tree as it will be, and what each edge would cost. Moves under way are waited for. */
  TreeSearch.Lane toSearch(double meanUrgency, boolean hasTurn, long nowNanos) {
    boolean mayMove = hasTurn && nodes[home].isKnown;
    for (var node : nodes) mayMove &= node.advised == node.reported || !node.isKnown;
    double[][] edgeMillis = new double[nodes.length][nodes.length];
    double[][] moveMillis = new double[nodes.length][nodes.length];
    for (int to = 0; to < nodes.length; to++) {
      var child = nodes[to];
      double moves = (double) Math.max(0, child.forgivenAtNanos - nowNanos) / FORGIVE_NANOS;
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
            parent.isKnown && child.isKnown
                ? ownMillis + waitMillis + flaps.priceMillis()
                : Double.POSITIVE_INFINITY;
      }
    }
    int[] tree = Arrays.stream(nodes).mapToInt(node -> node.advised).toArray();
    return new TreeSearch.Lane(
        home, demand.weight(meanUrgency), tree, mayMove, edgeMillis, moveMillis);
  }

  /** Makes this the tree to move to, and gives the routes that say so. */
  List<Route> advise(int[] tree, long nowNanos) {
    var routes = new ArrayList<Route>();
    for (int region = 0; region < nodes.length; region++) {
      var node = nodes[region];
      if (tree[region] != node.advised) {
        node.advised = tree[region];
        movedAtNanos = nowNanos;
        node.forgivenAtNanos = Math.max(node.forgivenAtNanos, nowNanos) + FORGIVE_NANOS;
      }
      if (!isInTree(region) || (node.reported == home && node.advised == home)) continue;
      var present = regions.get(node.reported);
      routes.add(new Route(lane, regions.get(region), present, regions.get(node.advised)));
    }
    return routes;
  }
}
