package lantern.replay;

import static lantern.disk.Worker.Next.AT_ONCE;
import static lantern.disk.Worker.Next.WHEN_WOKEN;

import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;
import lantern.cluster.LaneId;
import lantern.disk.Worker;
import lantern.replay.Mappings.Demand;
import org.jspecify.annotations.Nullable;

/** Serves a queue a lane at a time, so that reads which wait together share what is loaded. */
final class LaneServer {
  /** This many reads of one lane touch all of it that they span. */
  static final int CROWD_READS = 128;

  /** The clients of a crowded lane come back for their next pages: wait, while it is in memory. */
  private static final Duration LINGER = Duration.ofMillis(250);

  /** By the time that this many of a crowd are answered, nearly all that it needs is in memory. */
  private static final int LOADING_READS = 16;

  /**
   * @param stay how long it may go on with a crowded lane, after those who were waiting at first
   * @param disk held while loading for a crowd. Servers that shared the disk would all finish
   *     loading together, and then leave it idle together.
   * @param alternatesWithRanks whether every other read is taken by rank, from any lane
   */
  record Policy(Duration stay, Lock disk, boolean alternatesWithRanks) {}

  private final ReadQueue queue;
  private final Policy policy;
  private final PageReader reader;
  private final Worker worker;
  private final LongSupplier clock;

  /** The crowded lane that it stays with. */
  private @Nullable LaneId kept;

  private long stayUntilNanos;
  private long lingerUntilNanos;

  LaneServer(ReadQueue queue, Policy policy, PageReader reader, Worker worker, LongSupplier clock) {
    this.queue = queue;
    this.policy = policy;
    this.reader = reader;
    this.worker = worker;
    this.clock = clock;
  }

  Worker.Next round() {
    if (kept != null) return stayWith(kept);
    reader.tidy(clock.getAsLong());
    LaneId lane = queue.claimLane().orElse(null);
    if (lane == null) return WHEN_WOKEN;
    boolean isCrowded = queue.size(lane) >= CROWD_READS;
    if (isCrowded) load(lane);
    isCrowded |= answerThoseWaiting(lane);
    if (isCrowded && policy.stay.isPositive()) {
      kept = lane;
      stayUntilNanos = clock.getAsLong() + policy.stay.toNanos();
      linger();
    } else {
      queue.release(lane);
    }
    return AT_ONCE;
  }

  private Worker.Next stayWith(LaneId lane) {
    long nowNanos = clock.getAsLong();
    boolean hasReads = queue.size(lane) > 0;
    if (nowNanos - stayUntilNanos >= 0 || (!hasReads && nowNanos - lingerUntilNanos >= 0)) {
      queue.release(lane);
      kept = null;
    } else if (hasReads) {
      answerThoseWaiting(lane);
      linger();
    } else {
      return WHEN_WOKEN;
    }
    return AT_ONCE;
  }

  private void linger() {
    lingerUntilNanos = clock.getAsLong() + LINGER.toNanos();
    worker.wakeAfter(LINGER);
  }

  private void load(LaneId lane) {
    policy.disk.lock();
    try {
      for (int i = 0; i < LOADING_READS; i++) answerNext(lane, Demand.CROWD);
    } finally {
      policy.disk.unlock();
    }
  }

  /** Returns whether there was ever a crowd. */
  private boolean answerThoseWaiting(LaneId lane) {
    boolean isCrowded = false;
    for (int left = queue.size(lane); left > 0; left--) {
      isCrowded = isCrowded || queue.size(lane) >= CROWD_READS;
      answerNext(lane, isCrowded ? Demand.CROWD : Demand.FEW);
    }
    return isCrowded;
  }

  private void answerNext(LaneId lane, Demand demand) {
    if (policy.alternatesWithRanks) {
      queue.takeAheadOfOthers().ifPresent(request -> reader.answer(request, Demand.FEW));
    }
    queue.take(lane).ifPresent(request -> reader.answer(request, demand));
  }
}
