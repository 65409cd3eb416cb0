package lantern.replication.publish;

import java.util.List;
import lantern.base.cluster.ReplicaId;
import lantern.replication.wan.WanLink;

/**
 * A way to one replica of another region.
 *
 * @param hops the replicas after this one, each in another region
 * @param link to the first of them
 * @param strained some link on the way is full or lossy
 */
record PublishRoute(List<ReplicaId> hops, WanLink link, long roundTripNanos, boolean strained) {
  static PublishRoute direct(WanLink link) {
    return new PublishRoute(List.of(link.peer()), link, link.roundTripNanos(), isStrained(link));
  }

  static boolean isStrained(WanLink link) {
    return link.outbound().limited() || link.outbound().lossy() || link.isCrowded();
  }

  boolean isSameWay(PublishRoute other) {
    return hops.equals(other.hops);
  }
}
