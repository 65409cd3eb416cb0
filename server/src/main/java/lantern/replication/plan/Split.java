package lantern.replication.plan;

import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;

/**
 * A lane that a region should take over several links at once. Its entries are dealt into
 * <b>stripes</b> by their positions.
 *
 * @param sources the region that should send each stripe
 */
public record Split(LaneId lane, Region region, List<Region> sources) {
  /** So a home of one lane can be routed as finely as a home of the most. */
  public static final int STRIPES = Topology.LANES_PER_HOME;

  /** Any run of stripes is spread evenly over the positions. */
  public static int stripeOf(long position) {
    return Integer.reverse((int) position) >>> Integer.numberOfLeadingZeros(STRIPES - 1);
  }

  boolean isAmong(List<Region> regions) {
    return regions.contains(lane.home())
        && regions.contains(region)
        && regions.containsAll(sources);
  }
}
