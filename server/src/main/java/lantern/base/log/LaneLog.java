package lantern.base.log;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import lantern.base.topic.Epoch;

/**
 * One lane's entries on this replica. Only the core thread calls it, and no call waits for a disk:
 * a change shows at once, becomes durable later and in order, and the core then gets a turn.
 */
public interface LaneLog {
  /** The oldest position held. It is 1 in an empty log. */
  long firstPosition();

  /** The newest entry, or {@link Entry#NONE}. */
  Entry last();

  /** After a restart this is at least the last entry's {@link Entry#committedThrough}. */
  long committedThrough();

  /** Entries through here survive a power loss. Only the lanes of the replica's own home sync. */
  long syncedThrough();

  /**
   * An entry that is in memory. Those from {@link #committedThrough} on always are (position 0 is
   * {@link Entry#NONE}), and so are those of the last moments.
   */
  Optional<Entry> recent(long position);

  /** Committed entries from a position on: at least one if there is any, then up to the limit. */
  Read read(long fromPosition, int maxBytes);

  /** The answer to a read. */
  sealed interface Read {
    record Entries(List<Entry> entries) implements Read {}

    /** They are being loaded or repaired. Ask again on a later turn. */
    record Pending() implements Read {}

    /** That position is before {@link #firstPosition}. */
    record Trimmed() implements Read {}
  }

  /**
   * The newest configuration at or before a held position, though it may itself have been trimmed.
   */
  Optional<Entry> configurationAt(long position);

  /**
   * The {@link Entry#reachedThrough} of an entry written at most a second before this lane time and
   * not after it, or 0 if no held entry is that old.
   */
  long reachedAsOf(long clockMillis);

  /** False while too much waits to be written. Callers then hold their entries back. */
  boolean canAppend();

  /**
   * False while the disk needs what it has left in order to free itself. Only what a commit depends
   * on is appended then.
   */
  default boolean hasRoom() {
    return true;
  }

  /** Adds an entry that {@link Entry#follows} the last. */
  void append(Entry entry);

  /** Drops the uncommitted entries after a position, and lowers {@link #syncedThrough} to it. */
  void truncateAfter(long position);

  void commit(long throughPosition);

  /** Allows the entries before a committed position to be deleted. */
  void trimBefore(long position);

  /** Drops every entry, and keeps the hard state. */
  void clear();

  /** Starts an empty log at a committed entry, given the configuration in force there. */
  void startAt(Entry first, Entry configuration);

  /**
   * The stored hard state. If the log cannot prove on opening that it holds all that it ever
   * reported as synced, its incarnation and join token are 0.
   */
  HardState hardState();

  void store(HardState hardState);

  boolean isHardStateSynced();

  /** Says where the earlier epochs of this log's history ended, though those entries are gone. */
  default void noteEpochEnds(Map<Epoch, Long> lastPositions) {}

  /** The first position of a committed stretch that a read found damaged, or could not read. */
  OptionalLong damagedPosition();

  /**
   * Where the files go on, if this is the lane's only voter, other replicas are listed, and no file
   * holds the first damaged position. Otherwise 0.
   */
  default long afterGap() {
    return 0;
  }

  /** Where a backup ended, if opening kept only what lay before a gap in it. Otherwise 0. */
  default long cutShortOf() {
    return 0;
  }

  /** Whether all that is known against a damaged position is an error, which may pass. */
  default boolean isUnread(long position) {
    return false;
  }

  /** Whether another replica's entry did not fit between the sound ones around some damage. */
  default boolean isBeyondRepair() {
    return false;
  }

  /**
   * Rewrites damaged entries from another replica's copy; ignores any that do not belong.
   *
   * @param history the epoch of that replica's newest committed entry
   */
  void repair(Epoch history, List<Entry> entries);
}
