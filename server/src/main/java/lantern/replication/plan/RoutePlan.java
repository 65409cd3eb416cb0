package lantern.replication.plan;

import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import org.jspecify.annotations.Nullable;

/**
 * A planner's advice.
 *
 * @param routes all but those that come straight from the home and are to stay so
 * @param probes those that are under way
 */
public record RoutePlan(
    List<Route> routes, List<Bottleneck> bottlenecks, List<LinkProbe> probes, List<Split> splits) {
  static final RoutePlan NONE = new RoutePlan(List.of(), List.of(), List.of(), List.of());

  /**
   * Where a region should pull a lane. A move applies only while the region still pulls from {@code
   * present}, so a plan that is late never undoes a failover.
   */
  public record Route(LaneId lane, Region region, Region present, Region advised) {}

  /**
   * A link or an egress that has been seen full. Rates count the lanes' own bytes, each second.
   *
   * @param to null for the egress, which all of a region's outgoing links share
   * @param load what the plan sends through it, not counting backlogs
   * @param full it is holding bytes back now
   */
  public record Bottleneck(
      Region from, @Nullable Region to, long capacity, long load, boolean full) {}

  /** Less all that names any other region. */
  RoutePlan among(List<Region> regions) {
    return new RoutePlan(
        routes.stream()
            .filter(
                it ->
                    regions.containsAll(List.of(it.lane.home(), it.region, it.present, it.advised)))
            .toList(),
        bottlenecks.stream()
            .filter(it -> regions.contains(it.from) && (it.to == null || regions.contains(it.to)))
            .toList(),
        probes.stream()
            .filter(it -> regions.contains(it.from()) && regions.contains(it.to()))
            .toList(),
        splits.stream().filter(it -> it.isAmong(regions)).toList());
  }
}
