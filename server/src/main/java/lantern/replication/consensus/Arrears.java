package lantern.replication.consensus;

import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import org.jspecify.annotations.Nullable;

/**
 * Says how old the first entry is that one region lacks. It asks the log, so a restart changes
 * nothing. Later entries are never older, so a region that keeps up costs a read only now and then.
 */
final class Arrears {
  private long position;
  private long clockMillis;

  /** The entries before this were written while the one that is sought had yet to commit. */
  private long unreadFrom;

  private long sought;

  /**
   * Whether the entry after a position had committed before a lane time. False until that is read.
   * Its own time would not do: with no leader it waits, and no region can be sent it.
   */
  boolean beginBefore(long limitMillis, long hasThrough, LaneLog log) {
    long lacked = Math.max(hasThrough + 1, log.firstPosition());
    if (lacked != position && (lacked < position || clockMillis < limitMillis)) {
      if (!(firstWrittenAfterCommitOf(lacked, log) instanceof Entry witness)) return false;
      position = lacked;
      clockMillis = witness.clockMillis();
    }
    return position > 0 && clockMillis < limitMillis;
  }

  private @Nullable Entry firstWrittenAfterCommitOf(long lacked, LaneLog log) {
    if (lacked != sought) unreadFrom = lacked + 1;
    sought = lacked;
    while (log.read(unreadFrom, 0) instanceof LaneLog.Read.Entries(var entries)
        && !entries.isEmpty()) {
      if (entries.getFirst().committedThrough() >= lacked) return entries.getFirst();
      unreadFrom++;
    }
    return null;
  }
}
