package lantern.slices.consume;

import java.util.HashSet;
import java.util.Set;
import lantern.base.cluster.ReplicaId;
import lantern.slices.message.Electorate;
import lantern.slices.message.SliceConsumer;

/**
 * Keeps a gateway from a machine that runs apart from its region, and takes itself for a majority.
 * The config file alone would not do, since a region that grows or shrinks has fewer voters.
 *
 * <p>A replica may use any neighbour. It takes only other homes' lanes, and publishes through none.
 */
final class Vetting {
  private static final System.Logger LOG = System.getLogger(Vetting.class.getName());

  private final SliceConsumer consumer;
  private int listed;
  private final Set<ReplicaId> warnedOf = new HashSet<>();

  /** The latest word of a replica that has passed. */
  private Electorate known = Electorate.UNKNOWN;

  /**
   * @param listed how many replicas a gateway's config file gives the region
   */
  Vetting(SliceConsumer consumer, int listed) {
    this.consumer = consumer;
    this.listed = listed;
  }

  void setListed(int count) {
    listed = count;
  }

  /** Ask until a link has passed. Its process then stays sound, whatever voters it loses. */
  boolean passes(ReplicaId id, Electorate its) {
    if (consumer.isReplica()) return true;

    if (speaksForRegion(its)) return true;
    if (warnedOf.add(id)) {
      LOG.log(
          System.Logger.Level.WARNING,
          "{0} is not taken for its region: it lists {1} replicas, and {2} vote in its log. Give it"
              + " this config file or, if the region has shrunk, give this process the new",
          id,
          its.listed(),
          its.voters().count());
    }
    return false;
  }

  /** Takes the word of a replica that has passed, and has caught up with its region. */
  void believe(Electorate its) {
    known = its;
  }

  /**
   * A region that has shrunk keeps its epoch. So does an image from before it grew, but that has
   * had fewer changes. A region that was restored from before it grew has few voters too, but the
   * rest hold their log.
   */
  private boolean speaksForRegion(Electorate its) {
    if (known.equals(Electorate.UNKNOWN)) return 2 * its.listed() > listed;
    return (its.epoch().equals(known.epoch()) && its.voters().changes() > known.voters().changes())
        || 2 * Math.min(its.listed(), its.voters().backers())
            > Math.min(listed, known.voters().count());
  }
}
