package lantern.node.replica;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lantern.base.cluster.ReplicaId;

/** What an operator may ask of a running replica. Safe on any thread. */
public interface Controls {
  /** Caught up with its own region, and not stopping. */
  boolean isReady();

  CompletableFuture<ReplicaReport> report();

  /**
   * Makes a change in the lanes that this replica leads or, for a vouch or an order to form, may
   * come to lead. Send it to every replica of the region, and again until the reports show it;
   * repeating is harmless. Gives the reason if it is refused.
   */
  CompletableFuture<Optional<String>> change(Change change);

  /** Lets the feature level rise with no trial, for a few seconds. Repeat it until that shows. */
  void finishUpgrade();

  /** A change to the region's voters. */
  sealed interface Change {
    /**
     * Start the region's lanes, if every replica's folder is empty.
     *
     * @param replicas the region's, which the replica's own config file must list too
     * @param acceptsLoss go on even if another region holds lanes of this home
     * @param isUnconfirmed go on, or let a restore go on, with no word from another region
     */
    record Form(List<ReplicaId> replicas, boolean acceptsLoss, boolean isUnconfirmed)
        implements Change {}

    record Add(ReplicaId id) implements Change {}

    record Remove(ReplicaId id) implements Change {}

    /**
     * These machines are gone for good, and the others' disks hold all that was acknowledged.
     *
     * @param acceptsLoss go on even where the others are known to be too few to hold it all
     */
    record Vouch(List<ReplicaId> gone, boolean acceptsLoss) implements Change {}
  }
}
