package lantern.replication.relay.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.Set;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Lane;
import lantern.replication.relay.state.RelayContext;

/**
 * Decides when a restored home stops asking the other regions for {@linkplain Lane#awaitsItsEnd the
 * end of its backup}. They may be lost too, so it does not wait long for a silent one.
 */
final class EndSearch {
  private static final System.Logger LOG = System.getLogger(EndSearch.class.getName());
  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);

  private final RelayContext context;
  private final Lane lane;
  private final Set<ReplicaId> lacking = new HashSet<>();
  private long position = -1;
  private long grewAtNanos;
  private boolean isHeldUpHere;
  private boolean hasWarned;

  EndSearch(RelayContext context, Lane lane) {
    this.context = context;
    this.lane = lane;
  }

  void noteLack(ReplicaId donor) {
    lacking.add(donor);
  }

  /** A donor has sent entries. If this disk cannot take them, the wait is not the donor's. */
  void noteOffer() {
    if (lane.mayTakeMore()) return;
    isHeldUpHere = true;
    if (hasWarned || lane.log().hasRoom()) return;
    hasWarned = true;
    LOG.log(
        System.Logger.Level.WARNING,
        "Another region has the end of the backup of lane {0}, but this disk is full. Make room",
        lane.id());
  }

  /**
   * @param isBetweenDonors no answer can be on its way
   */
  void tick(boolean isBetweenDonors, int remoteDonors, long nowNanos) {
    if (!lane.awaitsItsEnd()) return;
    if (lane.log().committedThrough() != position || isHeldUpHere) {
      isHeldUpHere = false;
      position = lane.log().committedThrough();
      grewAtNanos = nowNanos;
      lacking.clear();
    }
    boolean isInVain = lacking.size() == remoteDonors || nowNanos - grewAtNanos > PATIENCE_NANOS;
    if (!context.home().wantsCatchUp(lane.id())) {
      lane.giveUpItsEnd();
    } else if (isBetweenDonors && isInVain) {
      LOG.log(
          System.Logger.Level.WARNING,
          "The backup of lane {0} has a gap that no other region fills, and now ends at position {1}",
          lane.id(),
          Long.toString(position));
      lane.giveUpItsEnd();
    }
  }
}
