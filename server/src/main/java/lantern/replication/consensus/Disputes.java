package lantern.replication.consensus;

import java.util.List;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneLog;
import lantern.base.log.LogId;
import lantern.base.seal.SealedEntry;
import lantern.base.topic.Epoch;
import lantern.replication.consensus.CommittedHistory.Finding;
import org.jspecify.annotations.Nullable;

/**
 * Checks a claim that someone holds committed entries which the leader lacks. If so, numbers may
 * have been given twice, and only a new epoch tells subscribers. A deposed leader can be wrong
 * about this, but its new epoch never commits.
 */
final class Disputes {
  private final Lane lane;
  private @Nullable LogId theirs;
  private @Nullable SealedEntry sealed;
  private Epoch ended = Epoch.NONE;

  Disputes(Lane lane) {
    this.lane = lane;
  }

  void add(LogId theirs) {
    if (this.theirs == null && theirs.position() > 0) this.theirs = theirs;
  }

  void add(SealedEntry sealed) {
    if (this.sealed == null) this.sealed = sealed;
  }

  /** Upholds a claim that was judged elsewhere, unless the lane has left that epoch by then. */
  void end(Epoch epoch) {
    ended = epoch;
  }

  /** Call it when all that was written has committed. */
  boolean isUpheld() {
    if (ended.equals(lane.committed().epoch()) || isSealedEntryLost()) return true;
    var claim = theirs;
    if (claim == null) return false;
    theirs = null;
    Entry last = lane.committed();
    if (!claim.epoch().equals(last.epoch())) return false;
    if (claim.position() > last.position()) return true;
    return switch (lane.log().read(claim.position(), 1)) {
      case LaneLog.Read.Entries(List<Entry> entries) -> entries.getFirst().chain() != claim.chain();
      case LaneLog.Read.Trimmed _ -> true; // Nobody makes a claim without proof of its own.
      case LaneLog.Read.Pending _ -> {
        theirs = claim;
        yield false;
      }
    };
  }

  private boolean isSealedEntryLost() {
    if (sealed == null) return false;
    var finding = new CommittedHistory(lane).examineOnDisk(sealed);
    if (finding != Finding.UNREAD) sealed = null;
    return finding == Finding.LOST;
  }
}
