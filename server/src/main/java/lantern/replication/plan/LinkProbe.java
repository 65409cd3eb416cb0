package lantern.replication.plan;

import lantern.base.cluster.Region;

/**
 * A planner's request for a burst of padding from one region to another. The delay of its last
 * datagram is its size over the rate of the slowest point on the way.
 *
 * @param id its result goes by this
 */
record LinkProbe(long id, Region from, Region to, long bytes) {
  /** Half of what the receiver's socket holds. */
  static final int MAX_BYTES = 2 << 20;
}
