package lantern.replication.relay;

import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Link;

/** A neighbour as one lane sees it. */
record Peer(Link link, Rank rank, LaneStatus status) {
  ReplicaId id() {
    return link.peer();
  }

  boolean isPuller() {
    return status.claim() == LaneStatus.Claim.PULLER;
  }

  /** A replica's claim to be the puller. All agree on the order, even if their configs differ. */
  record Rank(boolean hearsMajority, LaneStatus.Fitness fitness, int turn, ReplicaId id) {
    boolean beats(Rank other) {
      if (hearsMajority != other.hearsMajority) return hearsMajority;
      if (fitness != other.fitness) return fitness.compareTo(other.fitness) < 0;
      return turn != other.turn ? turn < other.turn : id.compareTo(other.id) < 0;
    }
  }
}
