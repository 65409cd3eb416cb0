package lantern.storage.disk;

import java.util.List;

/** The memory that a group of lanes shares. Only the core thread changes it. */
final class MemoryBudget {
  private final DiskLimits limits;
  private volatile long backlogBytes;
  private volatile boolean isSpent;

  MemoryBudget(DiskLimits limits) {
    this.limits = limits;
  }

  /** Whether so much waits for the disk that the lanes must hold back. */
  boolean isSpent() {
    return isSpent;
  }

  long backlogBytes() {
    return backlogBytes;
  }

  void spend(long bytes) {
    setBacklog(backlogBytes + bytes);
  }

  /** Takes in the disk's progress. Under pressure, the lanes that hold the most give way first. */
  void settle(List<DiskLog> lanes) {
    long shareBytes = limits.recentBytes();
    while (evict(lanes, shareBytes) > limits.recentBytes()
        && shareBytes * lanes.size() > limits.recentBytes()) {
      shareBytes = shareBytes * 3 / 4;
    }
    long bytes = 0;
    for (DiskLog lane : lanes) bytes += lane.backlogBytes();
    setBacklog(bytes);
  }

  private void setBacklog(long bytes) {
    backlogBytes = bytes;
    isSpent = bytes >= limits.backlogBytes();
  }

  private static long evict(List<DiskLog> lanes, long shareBytes) {
    long leftBytes = 0;
    for (DiskLog lane : lanes) leftBytes += lane.evict(shareBytes);
    return leftBytes;
  }
}
