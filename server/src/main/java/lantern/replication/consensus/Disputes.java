package lantern.replication.consensus;

import java.util.List;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneLog;
import lantern.base.log.LogId;
import org.jspecify.annotations.Nullable;

/**
 * Checks a claim that someone holds committed entries which the leader lacks. If so, numbers may
 * have been given twice, and only a new epoch tells subscribers. A deposed leader can be wrong
 * about this, but its new epoch never commits.
 */
final class Disputes {
  private final Lane lane;
  private @Nullable LogId theirs;

  Disputes(Lane lane) {
    this.lane = lane;
  }

  void add(LogId theirs) {
    if (this.theirs == null && theirs.position() > 0) this.theirs = theirs;
  }

  /** Call it when all that was written has committed. */
  boolean isUpheld() {
    var claim = theirs;
    if (claim == null) return false;
    theirs = null;
    Entry last = lane.committed();
    if (!claim.epoch().equals(last.epoch())) return false;
    if (claim.position() > last.position()) return true;
    return switch (lane.log().read(claim.position(), 1)) {
      case LaneLog.Read.Entries(List<Entry> entries) -> entries.getFirst().chain() != claim.chain();
      case LaneLog.Read.Trimmed _ -> false;
      case LaneLog.Read.Pending _ -> {
        theirs = claim;
        yield false;
      }
    };
  }
}
