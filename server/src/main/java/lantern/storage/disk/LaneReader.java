package lantern.storage.disk;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.List;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;

/**
 * Reads one lane's committed entries from any thread but the core's: a call may wait for a disk.
 */
public interface LaneReader extends EntryParts {
  /** The oldest position held. */
  long firstPosition();

  long committedThrough();

  /** Whether this replica alone votes in the lane, so that no other is sure to hold it. */
  default boolean isOnlyVoter() {
    return false;
  }

  /** See {@link LaneLog#hasRoom}. */
  default boolean hasRoom() {
    return true;
  }

  /** See {@link LaneLog#reachedAsOf}. It never waits. */
  long reachedAsOf(long clockMillis);

  /**
   * Whether the disk is half full, and the logs also have half of the room that they could. Then
   * nothing should be kept that need not be: a trim comes too late once it is short.
   */
  default boolean isDiskHalfFull() {
    return false;
  }

  /**
   * Committed entries from a position on: at least one if there is any, then up to the limit. A
   * limit of 0 reads one entry, and a scan is a loop with a limit of a megabyte or so. The answer
   * is {@link LaneLog.Read.Pending} if the first entry is damaged and waits for its repair.
   */
  LaneLog.Read read(long fromPosition, int maxBytes);

  /** The same, but never waits: none unless the first entry is in memory. */
  default List<Entry> readMemory(long fromPosition, int maxBytes) {
    return List.of();
  }

  @Override
  default boolean readPart(long position, int offset, ByteBuffer into) {
    if (!(read(position, 0) instanceof LaneLog.Read.Entries(var entries)) || entries.isEmpty())
      return false;
    byte[] bytes = entries.getFirst().bytes();
    if (into.remaining() > bytes.length - offset) return false;
    into.put(bytes, offset, into.remaining());
    return true;
  }

  /**
   * A quicker way to the parts of a stretch that is about to be read all over, for as long as the
   * arena is open. It may lack some of them. Keep the arena open for seconds at most.
   */
  default EntryParts map(long fromPosition, long throughPosition, Arena arena) {
    return this;
  }
}
