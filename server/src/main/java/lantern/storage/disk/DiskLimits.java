package lantern.storage.disk;

import lantern.base.config.HeapPlan;
import lantern.base.config.HeapPlan.Budget;

/**
 * The sizes that shape a store. Tests shrink them, to meet every boundary often.
 *
 * @param segmentBytes a segment takes no more entries once it is this large
 * @param checkpointBytes the home's segments are synced once this much is only in the write-ahead
 *     log
 * @param backlogBytes the most that may wait for the disk: for the home, and for the rest together
 * @param recentBytes the most of the last moments to keep in memory: likewise
 * @param loadedBytes the most that may be read ahead for the core
 * @param reserveBytes what is set aside for when the disk is full. The least free space that counts
 *     as short or full is a multiple of it
 */
record DiskLimits(
    int segmentBytes,
    long checkpointBytes,
    long backlogBytes,
    long recentBytes,
    long loadedBytes,
    int reserveBytes) {
  private static final int MIB = 1 << 20;

  static DiskLimits of(HeapPlan plan) {
    return new DiskLimits(
        8 * MIB,
        4L * MIB,
        plan.bytes(Budget.DISK_BACKLOG) / 2,
        plan.bytes(Budget.RECENT_ENTRIES) / 2,
        plan.bytes(Budget.LOADED_ENTRIES),
        16 * MIB);
  }
}
