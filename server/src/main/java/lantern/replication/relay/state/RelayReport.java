package lantern.replication.relay.state;

import java.util.List;
import java.util.Map;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.replication.plan.RoutePlan.Bottleneck;

/**
 * What the relay is doing on this replica.
 *
 * @param feeds the lanes that it pulls into its region, once the parent has accepted
 * @param totals for each other home, since the process started
 * @param heardRegions those that it hears straight
 * @param bottlenecks the links and egresses that the planner has seen full
 */
public record RelayReport(
    List<Feed> feeds,
    Map<Region, Totals> totals,
    List<ReplicaId> silentNeighbours,
    List<Region> heardRegions,
    List<Bottleneck> bottlenecks) {
  public record Feed(LaneId lane, Region parent) {}

  public record Totals(
      long eventsReceived,
      long eventsAdmitted,
      long bytesReceived,
      long bytesRepeated,
      long routeChanges) {}
}
