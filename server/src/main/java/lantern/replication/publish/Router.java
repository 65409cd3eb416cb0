package lantern.replication.publish;

import java.util.ArrayList;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Link;
import lantern.replication.consensus.Leaders;
import lantern.replication.health.Health;
import lantern.replication.publish.Proposal.Scope;
import lantern.replication.publish.PublishMessage.Way;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the link for a lane's publishes: to its leader, into a tunnel, or else to a neighbour.
 */
final class Router {
  /**
   * @param tunnel the link's, or null for a link to a neighbour
   * @param scope for the receiver
   */
  record Next(Link link, @Nullable Tunnel tunnel, Scope scope) {}

  final Detours detours;

  private final ReplicaId self;
  private final Region region;
  private final Leaders leaders;
  private final Health health;
  private final Partners partners;
  private List<LaneId> destinations = List.of();

  Router(
      ReplicaId self,
      Topology topology,
      Leaders leaders,
      Health health,
      Partners partners,
      long nowNanos) {
    this.self = self;
    this.region = topology.regionOf(self);
    this.leaders = leaders;
    this.health = health;
    this.partners = partners;
    this.detours = new Detours(self, topology, health, nowNanos);
    topology.follow(
        () ->
            destinations = topology.lanes().stream().map(detours::destination).distinct().toList());
  }

  boolean leads(LaneId lane) {
    return lane.home().equals(region) && leaders.appender(lane.number()).isPresent();
  }

  /** Null if there is no way now, or this replica leads the lane. */
  @Nullable Next next(LaneId lane, Scope scope, long nowNanos) {
    if (scope == Scope.LEADER_ONLY || leads(lane)) return null;
    var own = ownWay(lane, nowNanos);
    if (own != null || scope == Scope.OWN_WAY) return own;
    var detour = detours.to(lane, nowNanos);
    return detour == null ? null : new Next(detour.link(), null, Scope.OWN_WAY);
  }

  private @Nullable Next ownWay(LaneId lane, long nowNanos) {
    if (!lane.home().equals(region)) {
      var tunnel = partners.towards(lane.home(), nowNanos);
      return tunnel == null ? null : new Next(tunnel.link, tunnel, Scope.ANY_WAY);
    }
    var leader = leaders.leader(lane.number(), nowNanos);
    var link =
        leader
            .map(health.forwards()::link)
            .or(() -> leader.map(health.publishes()::link))
            .orElse(null);
    return link == null ? null : new Next(link, null, Scope.LEADER_ONLY);
  }

  /** Whether some of that home's publishes go through a neighbour. */
  boolean isDetoured(Region home, long nowNanos) {
    for (var lane : destinations) {
      if (lane.home().equals(home) && detours.to(lane, nowNanos) != null) return true;
    }
    return false;
  }

  /** Call it every few tens of milliseconds. */
  void tick(boolean leaving, long nowNanos) {
    var ways = new ArrayList<Way>();
    for (var lane : destinations) {
      if (partners.paths.isGivenUp(lane.home(), nowNanos)) continue;
      if (leads(lane)) ways.add(new Way(lane, self));
      else if (ownWay(lane, nowNanos) instanceof Next next)
        ways.add(new Way(lane, next.link.peer()));
    }
    detours.tick(ways, leaving, nowNanos);
  }
}
