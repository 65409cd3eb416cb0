package lantern.base.peer;

import lantern.base.cluster.ReplicaId;

/** Opens links. */
public interface Network {
  /** Returns at once. The link comes up later, or closes; it may also just stay silent. */
  Link dial(ReplicaId peer, Service service);
}
