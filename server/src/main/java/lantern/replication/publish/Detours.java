package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.peer.Link;
import lantern.replication.health.Health;
import lantern.replication.publish.PublishMessage.Way;
import lantern.replication.publish.PublishMessage.Ways;
import org.jspecify.annotations.Nullable;

/**
 * Finds a neighbour to publish through, when this replica cannot reach a leader or a region that
 * the neighbour can. Each replica tells the others its own ways whenever they change.
 */
final class Detours {
  /**
   * A fault that all share reaches them at slightly different times. A proposal sent to one that
   * has yet to notice would be left in doubt, so a detour waits for the news.
   */
  private static final long SETTLE_NANOS = MILLISECONDS.toNanos(250);

  /**
   * @param link to the neighbour
   * @param next where the neighbour sends them
   */
  record Detour(Link link, ReplicaId next) {}

  private static final class Neighbour {
    final ReplicaId id;
    Ways said = new Ways(List.of(), false);
    @Nullable Link saidOn;
    @Nullable Link toldOn;

    Neighbour(ReplicaId id) {
      this.id = id;
    }
  }

  private final Region region;
  private final Health health;

  /** From the one after this replica, so that different replicas pick different neighbours. */
  private final List<Neighbour> neighbours = new ArrayList<>();

  private final Map<LaneId, Long> hadWayAtNanos = new HashMap<>();
  private final long startedAtNanos;
  private long toldConnections;
  private Ways told = new Ways(List.of(), false);

  Detours(ReplicaId self, Topology topology, Health health, long nowNanos) {
    this.region = topology.regionOf(self);
    this.health = health;
    this.startedAtNanos = nowNanos;
    topology.follow(() -> relist(self, topology));
  }

  private void relist(ReplicaId self, Topology topology) {
    var known = new HashMap<ReplicaId, Neighbour>();
    neighbours.forEach(it -> known.put(it.id, it));
    neighbours.clear();
    for (var id : topology.neighbours(self))
      neighbours.add(known.computeIfAbsent(id, Neighbour::new));
    Collections.rotate(neighbours, -topology.replicas(region).indexOf(self));
  }

  /** What a {@link Way} to this lane is listed under. */
  LaneId destination(LaneId lane) {
    return lane.home().equals(region) ? lane : new LaneId(lane.home(), 0);
  }

  void receive(Link link, Ways ways) {
    for (var neighbour : neighbours) {
      if (!neighbour.id.equals(link.peer())) continue;
      neighbour.said = ways;
      neighbour.saidOn = link;
    }
  }

  /**
   * Call it every few tens of milliseconds.
   *
   * @param leaving this replica is stopping, and offers none of its ways
   */
  void tick(List<Way> own, boolean leaving, long nowNanos) {
    own.forEach(way -> hadWayAtNanos.put(way.lane(), nowNanos));
    var offered = new Ways(leaving ? List.of() : own, health.isSick());
    boolean isNews = !offered.equals(told);
    if (!isNews && toldConnections == health.publishes().connections()) return;
    told = offered;
    toldConnections = health.publishes().connections();
    for (var neighbour : neighbours) {
      var link = health.publishes().link(neighbour.id);
      if (link == null || (!isNews && link.equals(neighbour.toldOn))) continue;
      link.send(offered.encode(), nowNanos);
      neighbour.toldOn = link;
    }
  }

  /** Null unless this replica has been without a way of its own for a moment. */
  @Nullable Detour to(LaneId lane, long nowNanos) {
    var destination = destination(lane);
    if (nowNanos - hadWayAtNanos.getOrDefault(destination, startedAtNanos) < SETTLE_NANOS)
      return null;
    Detour bySick = null;
    for (var neighbour : neighbours) {
      var link = neighbour.saidOn;
      if (link == null || !link.isUp() || !health.isHeard(neighbour.id, nowNanos)) continue;
      for (var way : neighbour.said.ways()) {
        if (!way.lane().equals(destination)) continue;
        if (!neighbour.said.sick()) return new Detour(link, way.next());
        if (bySick == null) bySick = new Detour(link, way.next());
      }
    }
    return bySick;
  }
}
