package lantern.replication.relay.message;

import lantern.base.cluster.ReplicaId;

/**
 * A resigning puller's word that it will start no other subscription, and that one neighbour may go
 * on from wherever its last one ends.
 *
 * @param parent the replica of another region that holds the subscription
 */
public record Bequest(ReplicaId heir, ReplicaId parent, int subscription) {}
