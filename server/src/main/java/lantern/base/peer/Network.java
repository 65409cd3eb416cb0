package lantern.base.peer;

import java.util.List;
import lantern.base.cluster.ReplicaId;

/** Opens links. */
public interface Network {
  /** Returns at once. The link comes up later, or closes; it may also just stay silent. */
  Link dial(ReplicaId peer, Service service);

  /** Where the config file now lists a replica. Its id, where replicas have no addresses. */
  default List<String> addressesOf(ReplicaId id) {
    return List.of(id.name());
  }
}
