package lantern.replication.relay.state;

import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Link;
import lantern.replication.relay.message.Bequest;
import lantern.replication.relay.message.LaneStatus;
import org.jspecify.annotations.Nullable;

/** A neighbour as one lane sees it. */
public record Peer(Link link, Rank rank, LaneStatus status) {
  public ReplicaId id() {
    return link.peer();
  }

  public boolean isPuller() {
    return status.claim() == LaneStatus.Claim.PULLER;
  }

  /** The neighbour that it is handing the lane to, if any. */
  public @Nullable ReplicaId heir() {
    return status.bequest() instanceof Bequest bequest ? bequest.heir() : null;
  }

  /** A replica's claim to be the puller. All agree on the order, even if their configs differ. */
  public record Rank(boolean hearsMajority, LaneStatus.Fitness fitness, int turn, ReplicaId id) {
    public boolean beats(Rank other) {
      if (hearsMajority != other.hearsMajority) return hearsMajority;
      if (fitness != other.fitness) return fitness.compareTo(other.fitness) < 0;
      return turn != other.turn ? turn < other.turn : id.compareTo(other.id) < 0;
    }
  }
}
