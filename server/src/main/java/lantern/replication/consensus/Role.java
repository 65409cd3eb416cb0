package lantern.replication.consensus;

import lantern.base.cluster.ReplicaId;
import org.jspecify.annotations.Nullable;

/** What a replica is in one lane and term. */
sealed interface Role permits Follower, Candidate, Leader {
  /** The leader that it has heard lately, if any. */
  @Nullable ReplicaId leader(long nowNanos);

  /** The lane has a leader, and would keep a working majority without this replica. */
  boolean isSpare(long nowNanos);

  /** Acts on the time and on finished syncs. */
  void advance(long nowNanos);

  /** Sends what the turn gave it to say. */
  void speak(long nowNanos);
}
