package lantern.base.peer;

import lantern.base.cluster.ReplicaId;

/** Opens links. */
public interface Network {
  /** Returns at once. The link comes up later, or closes; it may also just stay silent. */
  Link dial(ReplicaId peer, Service service);

  /** What the config file now gives for a listed peer. Its id, where peers have no addresses. */
  default String addressOf(ReplicaId peer) {
    return peer.name();
  }
}
