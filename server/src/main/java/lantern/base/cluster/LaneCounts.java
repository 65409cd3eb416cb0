package lantern.base.cluster;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * How many lanes each home has. The count decides which lane holds a topic, so it never changes
 * once the home has a log: folders and peers refuse a config file that says otherwise.
 *
 * @param usual for every home that is not among the exceptions
 * @param order says which columns keep the homes that have few
 */
public record LaneCounts(int usual, Map<Region, Integer> exceptions, ColumnOrder order) {
  /** What a config file means if it says nothing, and all that releases before 0.6.0 know. */
  public static final LaneCounts UNSTATED = each(Topology.LANES_PER_HOME);

  public static final Set<Integer> ALLOWED = Set.of(1, 2, 4, 8);

  /** What a new cluster of small regions is given. */
  public static final int FEW = 2;

  public LaneCounts(int usual, Map<Region, Integer> exceptions) {
    this(usual, exceptions, ColumnOrder.NONE);
  }

  public static LaneCounts each(int count) {
    return new LaneCounts(count, Map.of());
  }

  /**
   * For a new cluster's file. In a large region a lane's leader and its pullers each send it to
   * many, and half of a home is too much for a small host. See journal/how-many-lanes.md.
   */
  public static int recommended(int replicasInLargestRegion) {
    return replicasInLargestRegion < Layout.DEFAULT.forwardingFrom()
        ? FEW
        : Topology.LANES_PER_HOME;
  }

  public int of(Region home) {
    return exceptions.getOrDefault(home, usual);
  }

  public int most(Collection<Region> homes) {
    return homes.stream().mapToInt(this::of).max().orElse(usual);
  }

  public LaneCounts with(Region home, int count) {
    if (of(home) == count) return this;
    var more = new HashMap<>(exceptions);
    more.put(home, count);
    return new LaneCounts(usual, Map.copyOf(more), order);
  }

  /** Regions that the other order lacks keep their places. */
  public LaneCounts with(ColumnOrder other) {
    return new LaneCounts(usual, exceptions, other.over(order));
  }

  /** What {@link Column#keeps} judges a lane by, in a region that is not its home. */
  int columnIndex(Region region, LaneId lane) {
    return lane.number() + order.firstColumn(region, lane.home(), of(lane.home()));
  }
}
