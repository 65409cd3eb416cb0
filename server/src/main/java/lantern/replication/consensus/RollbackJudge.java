package lantern.replication.consensus;

import java.util.List;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.base.log.LogId;
import lantern.base.log.Testimony;
import lantern.base.log.Testimony.Missed;
import lantern.base.log.Testimony.Saw;
import lantern.base.log.Testimony.SawEnd;
import lantern.base.log.Testimony.SawSwitch;
import lantern.base.topic.Epoch;
import lantern.replication.history.Lineage;
import lantern.replication.history.Lineage.Landmark;

/**
 * Holds what any witness says against this replica's copy of a home lane: a seal, a gateway, a
 * rival or another region. It is good for one turn.
 */
final class RollbackJudge {
  enum Finding {
    /** Nothing shows that the present epoch has gone back. */
    SOUND,

    /** The present epoch has gone back. Only a leader or a recovery can be sure of that. */
    LOST,

    /** Only an entry on the disk can tell. */
    UNREAD
  }

  private final Group group;
  private final Entry last;
  private final Lineage lineage;
  private final boolean isRecovering;

  private RollbackJudge(Group group, Entry last, Lineage lineage, boolean isRecovering) {
    this.group = group;
    this.last = last;
    this.lineage = lineage;
    this.isRecovering = isRecovering;
  }

  static RollbackJudge ofCommitted(Group group) {
    var lineage = Configuration.committedIn(group.lane).lineage();
    return new RollbackJudge(group, group.lane.committed(), lineage, false);
  }

  /** For the whole log, which a recovery is about to commit. */
  static RollbackJudge ofRecovery(Group group) {
    return new RollbackJudge(group, group.log.last(), group.configuration().lineage(), true);
  }

  /** Reads no disk. */
  Finding judge(Testimony testimony) {
    return judge(testimony, false);
  }

  /** Ask again while it is unread. */
  Finding judgeOnDisk(Testimony testimony) {
    return judge(testimony, true);
  }

  private Finding judge(Testimony testimony, boolean mayRead) {
    // What an epoch has lost is no reason to end the one that replaced it.
    if (!testimony.epoch().equals(last.epoch())) return Finding.SOUND;
    return switch (testimony) {
      case Saw saw when hasPartedFrom(saw) -> Finding.LOST;
      case Saw saw when saw.entry().position() <= last.expiredThrough() -> Finding.SOUND;
      case Saw saw -> lookUp(saw.entry(), Finding.SOUND, mayRead);
      case Missed missed -> lookUp(missed.entry(), Finding.LOST, mayRead);
      case SawEnd end -> lostIf(hasGoneBackBefore(end));
      case SawSwitch change -> lostIf(hasComeBack(change));
    };
  }

  /** This finds any rollback that a recovery followed, though the entry has long expired. */
  private boolean hasPartedFrom(Saw saw) {
    var theirs = new Landmark(saw.entry().position(), saw.term(), saw.epoch());
    return saw.term() != Testimony.UNKNOWN_TERM
        && lineage.with(last).partsFrom(new Lineage(List.of(theirs)));
  }

  /** This also finds a rollback of machines with their memory. */
  private Finding lookUp(LogId theirs, Finding ifTrimmed, boolean mayRead) {
    if (theirs.position() == 0) return Finding.SOUND;
    if (theirs.position() > last.position()) return Finding.LOST;
    if (theirs.position() < group.log.firstPosition()) return ifTrimmed;
    var inMemory = group.log.recent(theirs.position()).map(own -> compare(own, theirs));
    if (inMemory.isPresent() || !mayRead) return inMemory.orElse(Finding.UNREAD);
    return switch (group.log.read(theirs.position(), 1)) {
      case LaneLog.Read.Entries(var entries) -> compare(entries.getFirst(), theirs);
      case LaneLog.Read.Trimmed _ -> ifTrimmed;
      case LaneLog.Read.Pending _ -> Finding.UNREAD;
    };
  }

  private static Finding compare(Entry own, LogId theirs) {
    return lostIf((int) own.chain() != (int) theirs.chain());
  }

  /**
   * Whether a snapshot has brought back an epoch that went further before it ended. A backup that
   * was started elsewhere ends the epoch too, but at an entry that this history has.
   */
  private boolean hasGoneBackBefore(SawEnd end) {
    return lineage.with(last).landmarks().stream()
        .anyMatch(
            it -> it.position() > 0 && it.position() < end.position() && it.term() > end.term());
  }

  /** Whether the other epoch may have replaced this one, which a recovery then brought back. */
  private boolean hasComeBack(SawSwitch change) {
    boolean wasKeptBetween =
        isRecovering
            || lineage.through(change.to().position()).hasKept(last.epoch(), change.term());
    return wasKeptBetween && !knows(change.from()) && !isLaterThan(change.from());
  }

  private boolean knows(Epoch epoch) {
    return epoch.equals(last.epoch()) || lineage.knows(epoch);
  }

  /** As after a rebuild. Dates are not believed while this epoch's own is yet to come. */
  private boolean isLaterThan(Epoch theirs) {
    return last.epoch().isLikelyLaterThan(theirs)
        && !last.epoch().isDatedAfter(group.host.wallMillis.getAsLong());
  }

  private static Finding lostIf(boolean isLost) {
    return isLost ? Finding.LOST : Finding.SOUND;
  }
}
