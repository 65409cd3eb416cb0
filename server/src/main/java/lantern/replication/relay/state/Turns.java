package lantern.replication.relay.state;

import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.replication.health.Placement;

/**
 * A keeper's turn in a lane's succession is its place in the lane's preference order, and a whole
 * column more for each step of its {@linkplain Placement#reluctance reluctance}. Each states its
 * own, so all rank them alike, whatever their release. Surplus copies come after all the keepers.
 */
public final class Turns {
  private final Topology topology;
  private final Region region;

  public Turns(Topology topology, Region region) {
    this.topology = topology;
    this.region = region;
  }

  public int ofKeeper(int place, int reluctance) {
    return Math.min(place + reluctance * columnSize(), replicas() - 1);
  }

  /** The part of a turn that does not change with the keeper's load. */
  public int place(int turn) {
    return turn < replicas() ? turn % columnSize() : turn;
  }

  private int columnSize() {
    return Math.ceilDiv(replicas(), topology.columns(region).size());
  }

  private int replicas() {
    return topology.replicas(region).size();
  }
}
