package lantern.storage.replay;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CopyOnWriteArrayList;
import lantern.base.cluster.LaneId;

/**
 * The reads that wait for a pass over their lane. Lanes take turns. Within a lane each reader has a
 * queue for each rank, and a pass takes from all of them alike, so neither a gateway nor a light
 * user waits behind another's flood. A reader whose budget is spent is left for a later pass. Any
 * thread.
 */
final class Crowd {
  /** This many reads of one lane touch all of it that they span. */
  static final int DENSE_READS = 128;

  /** Bounds a pass's memory, and the time that other lanes wait for it. */
  private static final int PASS_MAX_EVENTS = 1 << 16;

  private record Key(Account account, int rank) {}

  private record Queue(Key key, ArrayDeque<WaitingRead> reads) {}

  private static final class Lane {
    final SequencedMap<Key, Queue> queues = new LinkedHashMap<>();
    int size;
    boolean isClaimed;

    boolean isReady() {
      return queues.keySet().stream().anyMatch(key -> key.account.isReady());
    }
  }

  private final SequencedMap<LaneId, Lane> lanes = new LinkedHashMap<>();
  private final List<Runnable> sweepers = new CopyOnWriteArrayList<>();
  private int size;

  void whenReady(Runnable wake) {
    sweepers.add(wake);
  }

  /** Call it when a reader has become ready. */
  void wake() {
    if (size() > 0) sweepers.forEach(Runnable::run);
  }

  void add(WaitingRead read) {
    if (add(read, false)) wake();
  }

  /** For reads that a pass took and had no room for. */
  void putBack(List<WaitingRead> reads) {
    reads.reversed().forEach(read -> add(read, true));
    wake();
  }

  /** A lane that has reads for a pass, and no sweeper. */
  synchronized Optional<LaneId> claimLane() {
    for (var entry : lanes.entrySet()) {
      var lane = entry.getValue();
      if (lane.isClaimed || !lane.isReady()) continue;
      lane.isClaimed = true;
      return Optional.of(entry.getKey());
    }
    return Optional.empty();
  }

  /** Sends the lane to the back. */
  synchronized void release(LaneId id) {
    var lane = laneOf(id);
    lane.isClaimed = false;
    lanes.putLast(id, lane);
  }

  /** The reads for a lane's next pass, in the order in which they should be answered. */
  synchronized List<WaitingRead> take(LaneId id, int maxReads) {
    var lane = laneOf(id);
    var turns = new ArrayDeque<Queue>();
    for (var queue : lane.queues.values()) if (queue.key.account.isReady()) turns.add(queue);
    var counts = new Object2IntOpenHashMap<Account>();
    var taken = new ArrayList<WaitingRead>();
    int events = 0;
    while (!turns.isEmpty() && events < PASS_MAX_EVENTS && taken.size() < maxReads) {
      var queue = turns.removeFirst();
      if (counts.addTo(queue.key.account, 1) >= queue.key.account.window()) continue;
      var read = queue.reads.removeFirst();
      taken.add(read);
      events += read.eventsWanted(read.asked());
      if (queue.reads.isEmpty()) {
        lane.queues.remove(queue.key);
      } else {
        lane.queues.putLast(queue.key, queue);
        turns.addLast(queue);
      }
    }
    lane.size -= taken.size();
    size -= taken.size();
    return taken;
  }

  /** Drops the reads of a closed account. */
  synchronized void forget(Account account) {
    for (var lane : lanes.values()) {
      for (var queue : List.copyOf(lane.queues.values())) {
        if (!queue.key.account.equals(account)) continue;
        lane.queues.remove(queue.key);
        lane.size -= queue.reads.size();
        size -= queue.reads.size();
        queue.reads.forEach(WaitingRead::drop);
      }
    }
  }

  /** When the lane's longest waiting read came. */
  synchronized OptionalLong oldestNanos(LaneId id) {
    var queues = laneOf(id).queues.values().stream();
    return queues
        .mapToLong(queue -> queue.reads.getFirst().cameAtNanos())
        .reduce((one, other) -> one - other < 0 ? one : other);
  }

  synchronized int size(LaneId id) {
    return laneOf(id).size;
  }

  synchronized int size() {
    return size;
  }

  /** Returns whether it starts a queue. */
  private synchronized boolean add(WaitingRead read, boolean isFirst) {
    if (read.account().isClosed()) {
      read.drop();
      return false;
    }
    var lane = laneOf(read.lane());
    var key = new Key(read.account(), read.rank());
    var queue = lane.queues.computeIfAbsent(key, _ -> new Queue(key, new ArrayDeque<>())).reads;
    if (isFirst) queue.addFirst(read);
    else queue.addLast(read);
    lane.size++;
    size++;
    return queue.size() == 1;
  }

  private Lane laneOf(LaneId id) {
    return lanes.computeIfAbsent(id, _ -> new Lane());
  }
}
