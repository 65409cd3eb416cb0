package lantern.replication.fence;

import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;

/** A running replica of a home that has been replaced. A new machine may have the same id. */
public record OldMachine(Region home, long tenure, ReplicaId id, State state) {
  static OldMachine of(ReplicaId id, FenceMessage word) {
    return new OldMachine(
        word.home(), word.tenure(), id, word.isFenced() ? State.FENCED : State.RUNNING);
  }

  /** Where reports differ, the later one here counts. */
  public enum State {
    FENCED,
    /** Its fence is not on its disk. */
    RUNNING
  }
}
