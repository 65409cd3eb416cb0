package lantern.replication.relay.message;

import lantern.base.cluster.ReplicaId;

/**
 * The replicas of a region that one of them hears, itself included.
 *
 * @param isMajority most of the region's voters are among them. Newcomers do not count, since they
 *     are never ready while they are apart from those.
 */
public record Side(boolean isMajority, int size, ReplicaId least) {
  /**
   * Whether this side is fed in place of the other. Every lane gets the same answer. No majority
   * beats another, since two of them overlap and settle the matter between themselves.
   */
  public boolean beats(Side other) {
    if (isMajority || other.isMajority) return !other.isMajority;
    return size != other.size ? size > other.size : least.compareTo(other.least) < 0;
  }
}
