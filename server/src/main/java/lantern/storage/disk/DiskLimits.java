package lantern.storage.disk;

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

  static DiskLimits forHeap(long heapBytes) {
    return new DiskLimits(
        8 * MIB,
        4L * MIB,
        Math.clamp(heapBytes / 16, 8L * MIB, 64L * MIB),
        Math.min(heapBytes / 16, 256L * MIB),
        Math.min(heapBytes / 32, 32L * MIB),
        16 * MIB);
  }
}
