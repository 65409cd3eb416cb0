package lantern.storage.disk;

/**
 * How much of a home lane the write-ahead log has taken, and how much it has synced. The lane goes
 * on changing during an fsync, so what that fsync proves is lowered by each change that undoes it.
 * Guarded by the lane's lock.
 */
final class WalProgress {
  private long takenGeneration = -1;
  private long takenThrough;
  private boolean isHardStateTaken;
  private long syncedGeneration = -1;
  private long syncedFirst;
  private long syncedThrough;
  private boolean isHardStateSynced;

  boolean hasTaken(long generation) {
    return takenGeneration == generation;
  }

  long takenThrough() {
    return takenThrough;
  }

  boolean hasSynced(long generation) {
    return syncedGeneration == generation;
  }

  long syncedFirst() {
    return syncedFirst;
  }

  long syncedThrough() {
    return syncedThrough;
  }

  boolean isHardStateSynced() {
    return isHardStateSynced;
  }

  void take(WalRecord change) {
    takenGeneration = change.generation();
    takenThrough = change.lastPosition();
    isHardStateTaken = true;
  }

  /** The change that was taken last is durable. */
  void sync(WalRecord change) {
    syncedGeneration = change.generation();
    syncedFirst = change.firstPosition();
    syncedThrough = takenThrough;
    isHardStateSynced = isHardStateTaken;
  }

  void dropAfter(long position) {
    takenThrough = Math.min(takenThrough, position);
    syncedThrough = Math.min(syncedThrough, position);
  }

  void dropHardState() {
    isHardStateTaken = false;
    isHardStateSynced = false;
  }
}
