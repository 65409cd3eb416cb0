package lantern.replay;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import lantern.cluster.LaneId;

/**
 * Waiting reads: first come, first served within a lane, and the lanes in rotation. One worker at a
 * time serves a lane.
 */
final class Backlog {
  private final SequencedMap<LaneId, ArrayDeque<WaitingRead>> lanes = new LinkedHashMap<>();
  private final Set<LaneId> claimed = new HashSet<>();
  private int size;
  private boolean isClosed;

  synchronized void add(WaitingRead request) {
    var queue = lanes.computeIfAbsent(request.lane(), _ -> new ArrayDeque<>());
    queue.addLast(request);
    size++;
    if (queue.size() == 1) notifyAll();
  }

  /** Waits for a lane that has reads and no worker. Empty once that time has come. */
  synchronized Optional<LaneId> claimLane(long untilNanos) throws InterruptedException {
    if (System.nanoTime() - untilNanos >= 0) return Optional.empty();
    if (!awaitUntil(() -> firstUnclaimed().isPresent(), untilNanos)) return Optional.empty();
    var lane = firstUnclaimed();
    lane.ifPresent(claimed::add);
    return lane;
  }

  /** Sends the lane to the back. */
  synchronized void release(LaneId lane) {
    claimed.remove(lane);
    var queue = lanes.get(lane);
    if (queue != null) lanes.putLast(lane, queue);
  }

  /** Only for the lane's worker, and while a read waits. */
  synchronized WaitingRead take(LaneId lane) {
    var queue = requireNonNull(lanes.get(lane));
    if (queue.size() == 1) lanes.remove(lane);
    size--;
    return queue.removeFirst();
  }

  /** Whether a read of this lane is waiting, or comes in time. */
  synchronized boolean await(LaneId lane, Duration patience) throws InterruptedException {
    return awaitUntil(() -> lanes.containsKey(lane), System.nanoTime() + patience.toNanos());
  }

  synchronized int size(LaneId lane) {
    var queue = lanes.get(lane);
    return queue == null ? 0 : queue.size();
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  synchronized int size() {
    return size;
  }

  synchronized void close() {
    isClosed = true;
    notifyAll();
  }

  private boolean awaitUntil(BooleanSupplier condition, long endNanos) throws InterruptedException {
    while (!isClosed && !condition.getAsBoolean()) {
      long leftNanos = endNanos - System.nanoTime();
      if (leftNanos <= 0) return false;
      NANOSECONDS.timedWait(this, leftNanos);
    }
    return !isClosed;
  }

  private Optional<LaneId> firstUnclaimed() {
    for (LaneId lane : lanes.keySet()) if (!claimed.contains(lane)) return Optional.of(lane);
    return Optional.empty();
  }
}
