package lantern.storage.disk;

import java.util.Set;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.base.peer.VoterSeats;

/**
 * Who else holds a home lane. Only a voter in the lane's own configuration is sure to. A replica
 * that the config file merely lists may be asked for entries, but it may never have run.
 */
final class OtherCopies {
  private final ReplicaId self;
  private final boolean isRestored;

  /** It stays true, so that a search for lost entries ends if nobody is left to ask. */
  private volatile boolean hasAnyToAsk;

  /**
   * @param isRestored see {@link Origin#isCopy}
   */
  OtherCopies(ReplicaId self, Topology topology, boolean isRestored) {
    this.self = self;
    this.isRestored = isRestored;
    list(topology);
  }

  /** A restored folder starts a new epoch, in which other regions fetch the lane from here. */
  void list(Topology topology) {
    boolean mayAskAbroad = topology.regions().size() > 1 && !isRestored;
    if (mayAskAbroad || !topology.neighbours(self).isEmpty()) hasAnyToAsk = true;
  }

  boolean isOnlyVoter(Entry configuration) {
    return VoterSeats.idsIn(configuration).equals(Set.of(self));
  }

  /** Whether lost files are a hole to be filled, since no other voter could give the whole lane. */
  boolean mendsLostFiles(Entry configuration) {
    return hasAnyToAsk && isOnlyVoter(configuration);
  }
}
