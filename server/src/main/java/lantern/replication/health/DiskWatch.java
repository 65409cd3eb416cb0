package lantern.replication.health;

import java.util.List;
import lantern.base.log.Lane;
import lantern.base.log.LaneLog;

/**
 * Times the disk by what the logs show, since a thread that hangs in a system call reports nothing.
 * Leaders write at least ten entries a second, so there is always an fsync to wait for.
 */
final class DiskWatch {
  private final List<LaneLog> synced;
  private final List<LaneLog> all;
  private final long[] awaitedThrough;
  private long syncWaitNanos;
  private long blockedPositions;
  private long writeWaitNanos;

  DiskWatch(List<Lane> homeLanes, List<Lane> lanes) {
    this.synced = homeLanes.stream().map(Lane::log).toList();
    this.all = lanes.stream().map(Lane::log).toList();
    this.awaitedThrough = new long[synced.size()];
  }

  /** How long the disk has kept this replica waiting, given the time since the last call. */
  long waitNanos(long elapsedNanos) {
    syncWaitNanos = hasSynced() ? 0 : syncWaitNanos + elapsedNanos;
    writeWaitNanos = hasWritten() ? 0 : writeWaitNanos + elapsedNanos;
    return Math.max(syncWaitNanos, writeWaitNanos);
  }

  /** Once all that was awaited is durable, it awaits what has been appended since. */
  private boolean hasSynced() {
    for (int lane = 0; lane < awaitedThrough.length; lane++) {
      var log = synced.get(lane);
      long through = Math.min(awaitedThrough[lane], log.last().position());
      if (log.syncedThrough() < through || !log.isHardStateSynced()) return false;
    }
    for (int lane = 0; lane < awaitedThrough.length; lane++) {
      awaitedThrough[lane] = synced.get(lane).last().position();
    }
    return true;
  }

  /** A catch-up keeps the write buffer full, which is no fault while the logs grow. */
  private boolean hasWritten() {
    long before = blockedPositions;
    blockedPositions = 0;
    for (var log : all) if (!log.canAppend()) blockedPositions += log.last().position() + 1;
    return blockedPositions == 0 || blockedPositions != before;
  }
}
