package lantern.replication.fence;

import lantern.base.cluster.ReplicaId;

/**
 * Where a voter of a tenure stood.
 *
 * @param address as the config file gave it, when the tenure was first found with that voter
 */
public record Place(long tenure, ReplicaId voter, String address) {}
