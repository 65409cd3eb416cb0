package lantern.replication.health;

import java.util.ArrayList;
import java.util.List;
import lantern.base.log.Lane;
import lantern.base.log.LaneIndex.Prepared;

/**
 * Times how long work waits for the worker threads, one sample at a time. Every replica applies
 * committed entries, whatever its duties, and a leader prepares batches too. A batch is of bounded
 * size, so a busy lane does not make its leader look slow.
 */
final class WorkerWatch {
  private final List<Lane> lanes;
  private final long[] awaitedThrough;
  private final List<Prepared<?>> awaitedBatches = new ArrayList<>();
  private boolean isAwaiting;
  private long waitNanos;

  WorkerWatch(List<Lane> lanes) {
    this.lanes = lanes;
    this.awaitedThrough = new long[lanes.size()];
  }

  /** Starts to await all the work there is now. False if there is none, or a sample is awaited. */
  boolean sample() {
    if (isAwaiting) return false;
    awaitedBatches.clear();
    for (int number = 0; number < awaitedThrough.length; number++) {
      var lane = lanes.get(number);
      awaitedThrough[number] = 0;
      if (!lane.isKept()) continue;
      // An entry that waits for the next beat has not been handed to a worker yet.
      long next = lane.index().appliedThrough() + 1;
      awaitedThrough[number] = lane.index().isApplying() ? next : 0;
      lane.index().preparing().ifPresent(awaitedBatches::add);
    }
    isAwaiting = !isDone();
    waitNanos = 0;
    return isAwaiting;
  }

  boolean isAwaiting() {
    return isAwaiting;
  }

  /** How long the sample has waited, given the time since the last call. 0 if there is none. */
  long waitNanos(long elapsedNanos) {
    if (!isAwaiting) return 0;
    waitNanos += elapsedNanos;
    isAwaiting = !isDone();
    return waitNanos;
  }

  private boolean isDone() {
    for (int number = 0; number < awaitedThrough.length; number++) {
      if (awaitedThrough[number] == 0) continue;
      var lane = lanes.get(number);
      long through = Math.min(awaitedThrough[number], lane.log().committedThrough());
      if (lane.index().appliedThrough() < through) return false;
    }
    awaitedBatches.removeIf(Prepared::isDone);
    return awaitedBatches.isEmpty();
  }
}
