package lantern.replication.relay.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Link;
import lantern.base.peer.Network;
import lantern.base.peer.Service;
import lantern.replication.relay.message.RelayTiming;

/**
 * The pullers whose connections have just closed. That is how a death shows, but a connection can
 * also be reset. So each is dialled: a dead one's host refuses within a round trip.
 */
final class HangUps {
  private record Redial(Neighbour neighbour, Link link, long atNanos) {
    /** One that answers gets the time that it needs to connect again, and say what it pulls. */
    boolean isOver(long nowNanos) {
      long patienceNanos = link.isUp() ? 2 * RelayTiming.LEASE_NANOS : RelayTiming.TICK_NANOS;
      return link.isClosed() || nowNanos - atNanos >= patienceNanos;
    }
  }

  private final Network network;
  private final List<Redial> redials = new ArrayList<>();

  /** Those that have refused the dial, and have not been heard since. */
  private final Set<ReplicaId> dead = new HashSet<>();

  HangUps(Network network) {
    this.network = network;
  }

  void add(Neighbour neighbour, long nowNanos) {
    redials.add(new Redial(neighbour, network.dial(neighbour.id(), Service.RELAY), nowNanos));
  }

  void heard(Neighbour neighbour) {
    for (var it : redials) if (it.neighbour.id().equals(neighbour.id())) it.link.close();
    redials.removeIf(it -> it.neighbour.id().equals(neighbour.id()));
    dead.remove(neighbour.id());
  }

  boolean isDead(ReplicaId id) {
    return dead.contains(id);
  }

  void tick(long nowNanos) {
    for (var it : redials) if (it.link.isClosed()) dead.add(it.neighbour.id());
    for (var it : redials) if (it.isOver(nowNanos)) it.link.close();
    redials.removeIf(it -> it.link.isClosed());
  }

  boolean hasNews() {
    for (var it : redials) if (it.link.isClosed()) return true;
    return false;
  }

  boolean mayStillPull(LaneId lane) {
    for (var it : redials)
      if (it.neighbour.in(lane) instanceof Peer peer && peer.isPuller()) return true;
    return false;
  }
}
