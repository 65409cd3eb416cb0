package lantern.replication.plan;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Finds better trees for the lanes. It is a pure function of its input.
 *
 * <p>All costs are in milliseconds for each byte: the delay from the home, the price of a move, and
 * a price for each resource, which rises steeply as that fills. One lane at a time swaps an edge of
 * its tree for another, for as long as that lowers the total.
 *
 * <p>Regions are numbered, and a tree gives each one's parent. The home is its own, and so is a
 * region that does not keep the lane.
 */
final class TreeSearch {
  /**
   * One link or egress.
   *
   * @param capacity infinite if it has not been seen full
   * @param fullAbove taking load off it gains something only if it carries more than this part of
   *     its capacity
   */
  record Limit(double capacity, double fullAbove) {}

  /**
   * @param edgeMillis [parent][child]: what having that parent costs, beside the delay
   * @param moveMillis [parent][child]: what moving to it costs; infinite where that is barred
   */
  record Lane(
      int home,
      double rate,
      int[] tree,
      boolean mayMove,
      double[][] edgeMillis,
      double[][] moveMillis) {}

  /** Up to this share of its capacity a resource is free. What is left clears backlogs. */
  static final double FREE_SHARE = 0.5;

  /** The price of a resource that has no room left. */
  private static final double FULL_MILLIS = 6000;

  /** Taking load off earns only this much of what adding it costs, so that noise moves nothing. */
  private static final double REFUND = 0.85;

  /**
   * Recovery takes as long as the fullest resource does, however few bytes that carries. So a thin
   * one is priced as if it were as large as this part of all the feeds.
   */
  private static final double THIN_WEIGHT = 1;

  private static final int MAX_PASSES = 4;

  private final int regions;
  private final double[][] delayMillis;
  private final Limit[][] limits;
  private final double[][] loads;
  private final double[][] presentLoads;
  private double leastWeight;

  /**
   * @param delayMillis [from][to]
   * @param limits [from][to], with each region's egress at [from][from]
   */
  TreeSearch(double[][] delayMillis, Limit[][] limits) {
    this.regions = limits.length;
    this.delayMillis = delayMillis;
    this.limits = limits;
    this.loads = new double[regions][regions];
    this.presentLoads = new double[regions][];
  }

  /** Gives each lane's new tree. One with a loop, as in the midst of a failover, is left alone. */
  int[][] improve(List<Lane> lanes) {
    int[][] trees = lanes.stream().map(Lane::tree).toArray(int[][]::new);
    lanes.forEach(lane -> load(lane, lane.tree, 1));
    Arrays.setAll(presentLoads, from -> loads[from].clone());
    double allFeeds = lanes.stream().mapToDouble(Lane::rate).sum();
    leastWeight = THIN_WEIGHT * allFeeds;
    Integer[] order = new Integer[trees.length];
    Arrays.setAll(order, i -> i);
    Arrays.sort(order, Comparator.comparingDouble(i -> -lanes.get(i).rate));
    boolean changed = true;
    for (int pass = 0; changed && pass < MAX_PASSES; pass++) {
      changed = false;
      for (int i : order) {
        var lane = lanes.get(i);
        if (!lane.mayMove) continue;
        load(lane, trees[i], -1);
        int[] tree = descend(lane, trees[i]);
        load(lane, tree, 1);
        changed |= !Arrays.equals(tree, trees[i]);
        trees[i] = tree;
      }
    }
    return trees;
  }

  private int[] descend(Lane lane, int[] start) {
    int[] best = start;
    double bestCost = cost(lane, best);
    for (double before = Double.POSITIVE_INFINITY; bestCost < before; ) {
      before = bestCost;
      int[] tree = best;
      for (int child = 0; child < regions; child++) {
        for (int parent = 0; parent < regions; parent++) {
          if (tree[child] == child || (tree[parent] == parent && parent != lane.home)) continue;
          // The new edge closes a loop with the way up from the child. Any edge of that may go.
          for (int top = child; !isBelow(tree, parent, top); top = tree[top]) {
            int[] swapped = swap(tree, parent, child, top);
            double cost = cost(lane, swapped);
            if (cost < bestCost) {
              best = swapped;
              bestCost = cost;
            }
          }
        }
      }
    }
    return best;
  }

  /** Cuts {@code top} from its parent, and hangs its subtree from another by {@code child}. */
  private static int[] swap(int[] tree, int parent, int child, int top) {
    int[] swapped = tree.clone();
    swapped[child] = parent;
    for (int at = child; at != top; at = tree[at]) swapped[tree[at]] = at;
    return swapped;
  }

  private static boolean isBelow(int[] tree, int region, int top) {
    while (region != top && tree[region] != region) region = tree[region];
    return region == top;
  }

  private double cost(Lane lane, int[] tree) {
    double millis = 0;
    int[] children = new int[regions];
    for (int child = 0; child < regions; child++) {
      int parent = tree[child];
      if (parent == child) continue;
      millis += delayFromHome(lane, tree, child) + lane.edgeMillis[parent][child];
      if (parent != lane.tree[child]) millis += lane.moveMillis[parent][child];
      children[parent]++;
      millis += price(lane, parent, child, 1);
    }
    for (int parent = 0; parent < regions; parent++) {
      millis += price(lane, parent, parent, children[parent]);
    }
    return millis;
  }

  private double delayFromHome(Lane lane, int[] tree, int region) {
    double millis = 0;
    for (int hops = 0; region != lane.home; region = tree[region]) {
      if (++hops == regions) return Double.POSITIVE_INFINITY;
      millis += delayMillis[tree[region]][region];
    }
    return millis;
  }

  /** What it costs to add so many copies of this lane to the others. */
  private double price(Lane lane, int from, int to, int copies) {
    double rate = copies * lane.rate;
    if (copies == 0 || Double.isInfinite(limits[from][to].capacity)) return 0;
    boolean isPressed =
        presentLoads[from][to] > limits[from][to].fullAbove * limits[from][to].capacity;
    double refund = isPressed ? REFUND : 0;
    double others = loads[from][to];
    return (penalty(from, to, others + rate, refund) - penalty(from, to, others, refund))
        / lane.rate;
  }

  private double penalty(int from, int to, double load, double refund) {
    var limit = limits[from][to];
    double change =
        Math.max(limit.capacity, leastWeight)
            * (area(load / limit.capacity) - area(presentLoads[from][to] / limit.capacity));
    return change > 0 ? change : refund * change;
  }

  /** The area under the price, which is a parabola until the resource is full, and then a line. */
  private static double area(double share) {
    double used = Math.clamp((share - FREE_SHARE) / (1 - FREE_SHARE), 0, 1);
    double over = share > 1 ? (share * share - 1) / 2 : 0;
    return FULL_MILLIS * ((1 - FREE_SHARE) * used * used * used / 3 + over);
  }

  private void load(Lane lane, int[] tree, int times) {
    for (int child = 0; child < regions; child++) {
      if (tree[child] == child) continue;
      loads[tree[child]][child] += times * lane.rate;
      loads[tree[child]][tree[child]] += times * lane.rate;
    }
  }
}
