package lantern.replication.history;

import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;

/** Keeps one machine from being taken for a whole home by the other regions. */
public interface Mandates {
  /** This replica's, for a lane of its home. */
  Mandate own(int lane);

  /** Whether a replica of another region may be believed about that lane of its home. */
  boolean accepts(ReplicaId speaker, int lane, Mandate mandate);

  ShownLife ownLife();

  /** Whether what is passed to a replica of that life would be lost to its home. */
  boolean refuses(ReplicaId speaker, ShownLife life);

  /**
   * Learns from a replica of another region that has just seen its home commit.
   *
   * @param earlier what the same process showed when it last said so, or else the latest again
   */
  void hear(ReplicaId speaker, int lane, Mandate earlier, Mandate latest);

  /** How many voters another home has last reported for a lane, or 0. */
  int reportedVoters(LaneId lane);

  /** Takes the {@link #reportedVoters} of an earlier process. */
  void recallVoters(LaneId lane, int count);
}
