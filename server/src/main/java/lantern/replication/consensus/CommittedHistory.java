package lantern.replication.consensus;

import java.util.List;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneLog;
import lantern.base.seal.SealedEntry;
import lantern.base.seal.SealedEntry.EpochEnd;
import lantern.replication.history.Lineage;
import lantern.replication.history.Lineage.Landmark;

/**
 * What has committed in this replica's copy of a lane, as seals are held against it. It is good for
 * one turn. Unlike a peer's dispute, a seal brings no proof of its own, so an entry that can no
 * longer be checked counts as sound.
 */
final class CommittedHistory {
  enum Finding {
    /** The history has the entry, or its epoch is over. */
    SOUND,

    /** The history lacks a committed entry of its own epoch. Only a leader can be sure of that. */
    LOST,

    /** Only the entry itself can tell. */
    UNREAD
  }

  /** Each adds about 190 characters to every seal of the home, for as long as it is remembered. */
  private static final int FORMER_EPOCHS = 3;

  private final LaneLog log;
  private final Entry last;
  private final Lineage lineage;

  CommittedHistory(Lane lane) {
    this.log = lane.log();
    this.last = lane.committed();
    this.lineage = lineageOf(lane);
  }

  static Lineage lineageOf(Lane lane) {
    return Configuration.committedIn(lane).lineage().with(lane.committed());
  }

  /** The entry must be of the present epoch. */
  SealedEntry seal(Entry entry) {
    var ends = lineage.endsOfFormerEpochs().newest(FORMER_EPOCHS).landmarks().stream();
    return SealedEntry.of(
        entry, ends.map(it -> new EpochEnd(it.epoch(), it.position(), it.term())).toList());
  }

  /** Reads no disk. This finds any rollback that a recovery followed, however long ago. */
  Finding examine(SealedEntry sealed) {
    if (!sealed.epoch().equals(last.epoch())) {
      return sealed.former().stream().anyMatch(this::hasGoneBackBefore)
          ? Finding.LOST
          : Finding.SOUND;
    }
    var theirs = new Landmark(sealed.position(), sealed.term(), sealed.epoch());
    if (sealed.position() > last.position()) return Finding.LOST;
    if (lineage.partsFrom(new Lineage(List.of(theirs)))) return Finding.LOST;
    return sealed.position() <= last.expiredThrough() ? Finding.SOUND : Finding.UNREAD;
  }

  /** Also finds a rollback of machines with their memory. Ask again while it is unread. */
  Finding examineOnDisk(SealedEntry sealed) {
    var finding = examine(sealed);
    if (finding != Finding.UNREAD) return finding;
    return switch (log.read(sealed.position(), 1)) {
      case LaneLog.Read.Entries(var entries) ->
          sealed.names(entries.getFirst()) ? Finding.SOUND : Finding.LOST;
      case LaneLog.Read.Trimmed _ -> Finding.SOUND;
      case LaneLog.Read.Pending _ -> Finding.UNREAD;
    };
  }

  /**
   * Whether a snapshot has brought back an epoch that went further before it ended. A backup that
   * was started elsewhere ends the epoch too, but at an entry that this history has.
   */
  private boolean hasGoneBackBefore(EpochEnd end) {
    return end.epoch().equals(last.epoch())
        && lineage.landmarks().stream()
            .anyMatch(
                it ->
                    it.position() > 0 && it.position() < end.position() && it.term() > end.term());
  }
}
