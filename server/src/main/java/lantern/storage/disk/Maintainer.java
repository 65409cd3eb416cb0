package lantern.storage.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Repairs, syncs and seals the segments of a group of lanes, and hands the trimmed ones to the
 * {@link Eraser}. The home's lanes have a maintainer to themselves, since their entries stay in
 * memory until it has synced them, and commits stop when that memory is spent.
 */
final class Maintainer {
  /** What a maintainer needs from its store. */
  record Helpers(DiskHealth health, FreeSpace space, Eraser eraser, Runnable wakeCore) {}

  private final String whose;
  private final List<DiskLog> lanes;
  private final Helpers helpers;
  private final DiskHealth.Attempt beforeSyncing;
  private final Queue<SegmentName> retired = new ConcurrentLinkedQueue<>();

  /** A sealed segment implies that all older ones are synced, so these must be gone first. */
  private final List<SegmentName> retiredUnsealed = new ArrayList<>();

  /**
   * @param whose for the log, as in "the home's"
   */
  Maintainer(String whose, List<DiskLog> lanes, Helpers helpers, DiskHealth.Attempt beforeSyncing) {
    this.whose = whose;
    this.lanes = lanes;
    this.helpers = helpers;
    this.beforeSyncing = beforeSyncing;
  }

  /**
   * Where the writer puts the segments of a dropped generation. They reach the eraser between two
   * rounds, as a sync that is under way would create a deleted file again.
   */
  Queue<SegmentName> retired() {
    return retired;
  }

  /** False if it could not do all that was due. */
  boolean round() {
    if (!helpers.eraser.holdsAny(retiredUnsealed)) retiredUnsealed.clear();
    boolean hasWorked =
        retiredUnsealed.isEmpty()
            && helpers.health.attempt("repair " + whose + " segments", this::repair)
            && helpers.health.attempt("sync " + whose + " segments", this::sync);
    // Only a disk that cannot seal segments, and may need their room, gives them up unsealed.
    for (DiskLog lane : lanes) retiredUnsealed.addAll(lane.retire(!hasWorked, retired));
    var names = new ArrayList<SegmentName>();
    while (retired.poll() instanceof SegmentName name) names.add(name);
    helpers.eraser.add(names);
    return hasWorked;
  }

  /** A lost file takes room to repair, and the last of that is for votes and trims. */
  private void repair() throws IOException {
    if (!helpers.space.hasRoom(true, 0)) return;
    LaneWork.onEach(
        lanes,
        lane -> {
          if (lane.applyRepair()) helpers.wakeCore.run();
        });
  }

  private void sync() throws IOException {
    beforeSyncing.run();
    LaneWork.onEach(
        lanes,
        lane -> {
          if (lane.onDisk().needsSync()) lane.syncSegments();
        });
  }
}
