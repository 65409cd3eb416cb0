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
  private final boolean[] awaitsHardState;
  private long syncedPositions;
  private int syncedHardStates;
  private long syncWaitNanos;
  private long sinceSyncNanos;
  private long lastSyncNanos;
  private long blockedPositions;
  private long writeWaitNanos;

  DiskWatch(List<Lane> homeLanes, List<Lane> lanes) {
    this.synced = homeLanes.stream().map(Lane::log).toList();
    this.all = lanes.stream().map(Lane::log).toList();
    this.awaitedThrough = new long[synced.size()];
    this.awaitsHardState = new boolean[synced.size()];
  }

  /** How long the disk has kept this replica waiting, given the time since the last call. */
  long waitNanos(long elapsedNanos) {
    syncWaitNanos = hasSynced() ? 0 : syncWaitNanos + elapsedNanos;
    boolean hasEndedSync = hasEndedSync();
    if (hasEndedSync) lastSyncNanos = sinceSyncNanos;
    sinceSyncNanos = syncWaitNanos == 0 || hasEndedSync ? 0 : sinceSyncNanos + elapsedNanos;
    writeWaitNanos = hasWritten() ? 0 : writeWaitNanos + elapsedNanos;
    return Math.max(syncWaitNanos, writeWaitNanos);
  }

  /** How much of that wait has passed with no fsync ending. One wait may span several. */
  long stillNanos() {
    return Math.max(sinceSyncNanos, writeWaitNanos);
  }

  /** About how long the latest fsync took. */
  long lastSyncNanos() {
    return lastSyncNanos;
  }

  private boolean hasEndedSync() {
    long positions = 0;
    int hardStates = 0;
    for (var log : synced) {
      positions += log.syncedThrough();
      if (log.isHardStateSynced()) hardStates++;
    }
    boolean hasGrown = positions > syncedPositions || hardStates > syncedHardStates;
    syncedPositions = positions;
    syncedHardStates = hardStates;
    return hasGrown;
  }

  /** Once all that was awaited is durable, it awaits what has been appended since. */
  private boolean hasSynced() {
    for (int lane = 0; lane < awaitedThrough.length; lane++) {
      var log = synced.get(lane);
      long through = Math.min(awaitedThrough[lane], log.last().position());
      awaitsHardState[lane] &= !log.isHardStateSynced();
      if (log.syncedThrough() < through || awaitsHardState[lane]) return false;
    }
    for (int lane = 0; lane < awaitedThrough.length; lane++) {
      awaitedThrough[lane] = synced.get(lane).last().position();
      awaitsHardState[lane] = !synced.get(lane).isHardStateSynced();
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
