package lantern.replication.consensus;

import lantern.base.log.LaneLog;

/**
 * Says how old the first entry is that one region lacks. It asks the log, so a restart changes
 * nothing. Later entries are never older, so a region that keeps up costs a read only now and then.
 */
final class Arrears {
  private long position;
  private long clockMillis;

  /** Whether the entry after a position was written before a lane time. False until it is read. */
  boolean beginBefore(long limitMillis, long hasThrough, LaneLog log) {
    long lacked = Math.max(hasThrough + 1, log.firstPosition());
    if (lacked != position && (lacked < position || clockMillis < limitMillis)) {
      if (!(log.read(lacked, 0) instanceof LaneLog.Read.Entries(var entries))
          || entries.isEmpty()) {
        return false;
      }
      position = lacked;
      clockMillis = entries.getFirst().clockMillis();
    }
    return position > 0 && clockMillis < limitMillis;
  }
}
