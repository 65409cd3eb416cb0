package lantern.storage.replay;

import static lantern.storage.disk.Worker.Next.AT_ONCE;
import static lantern.storage.disk.Worker.Next.WHEN_WOKEN;

import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import lantern.base.cluster.LaneId;
import lantern.storage.disk.Worker;
import lantern.storage.replay.Mappings.Demand;
import org.jspecify.annotations.Nullable;

/** Makes a crowd's passes on one thread, a lane at a time. */
final class Sweeper {
  /**
   * The clients of a crowded lane come back for their next pages. It waits for them as long as the
   * lane took to load, up to this.
   */
  private static final Duration MAX_LINGER = Duration.ofMillis(250);

  /** By the time that this many of a crowd are answered, nearly all that it needs is in memory. */
  private static final int LOADING_READS = 16;

  /**
   * For a crowd whose lanes may have to be loaded from the disk.
   *
   * @param time how long to go on with a crowded lane. Those who were waiting at first may take
   *     longer, if their readers keep up.
   * @param disk held while loading. Sweepers that shared the disk would all finish loading
   *     together, and then leave it idle together.
   */
  record Stay(Duration time, Lock disk) {}

  private final Crowd crowd;
  private final @Nullable Stay stay;
  private final PageReader reader;
  private final Worker worker;
  private final LongSupplier clock;

  /** The crowded lane that it stays with. */
  private @Nullable LaneId kept;

  private int firstComersLeft;
  private long stayUntilNanos;
  private long lingerNanos;
  private long lingerUntilNanos;

  /** With no {@code stay}, it moves on after each pass. */
  Sweeper(Crowd crowd, @Nullable Stay stay, PageReader reader, Worker worker, LongSupplier clock) {
    this.crowd = crowd;
    this.stay = stay;
    this.reader = reader;
    this.worker = worker;
    this.clock = clock;
  }

  Worker.Next round() {
    if (kept != null) return stayWith(kept);
    reader.tidy(clock.getAsLong());
    LaneId lane = crowd.claimLane().orElse(null);
    if (lane == null) return WHEN_WOKEN;
    int waiting = crowd.size(lane);
    if (stay != null && waiting >= Crowd.DENSE_READS) {
      load(lane, stay);
      firstComersLeft = waiting;
    } else {
      pass(lane, Integer.MAX_VALUE, waiting >= Crowd.DENSE_READS ? Demand.CROWD : Demand.FEW);
      crowd.release(lane);
    }
    return AT_ONCE;
  }

  private void load(LaneId lane, Stay stay) {
    stay.disk.lock();
    try {
      long startNanos = clock.getAsLong();
      pass(lane, LOADING_READS, Demand.CROWD);
      lingerNanos = Math.min(clock.getAsLong() - startNanos, MAX_LINGER.toNanos());
    } finally {
      stay.disk.unlock();
    }
    kept = lane;
    stayUntilNanos = clock.getAsLong() + stay.time.toNanos();
    linger();
  }

  private Worker.Next stayWith(LaneId lane) {
    int taken = pass(lane, Integer.MAX_VALUE, Demand.CROWD);
    firstComersLeft -= taken;
    if (taken > 0) linger();
    long nowNanos = clock.getAsLong();
    boolean isOver = nowNanos - stayUntilNanos >= 0 && (taken == 0 || firstComersLeft <= 0);
    if (!isOver && nowNanos - lingerUntilNanos < 0) return taken > 0 ? AT_ONCE : WHEN_WOKEN;
    crowd.release(lane);
    kept = null;
    return AT_ONCE;
  }

  private void linger() {
    lingerUntilNanos = clock.getAsLong() + lingerNanos;
    worker.wakeAfter(Duration.ofNanos(lingerNanos));
  }

  /** Returns how many reads it has dealt with. */
  private int pass(LaneId lane, int maxReads, Demand demand) {
    var reads = crowd.take(lane, maxReads);
    if (reads.isEmpty()) return 0;
    var left = reader.answer(reads, demand, account -> !account.isFull());
    var full = left.stream().map(WaitingRead::account).collect(Collectors.toSet());
    reads.stream()
        .map(WaitingRead::account)
        .distinct()
        .forEach(account -> account.notePass(!full.contains(account)));
    if (!left.isEmpty()) crowd.putBack(left);
    return reads.size() - left.size();
  }
}
