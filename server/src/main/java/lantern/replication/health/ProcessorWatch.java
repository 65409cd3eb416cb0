package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Measures this replica's {@link Allotment}. The kernel reports the time that the core thread spent
 * behind other threads. Time for which the process was stopped shows only as timers that ring late.
 * Either wait counts only as far as the process left its processors unused, so no duty, backlog,
 * collection or cold code makes a host look starved. Stolen time counts on all the host's
 * processors, since its network may run on any of them.
 */
final class ProcessorWatch {
  /** A timer may ring this late on an idle machine. */
  private static final long PUNCTUAL_NANOS = MILLISECONDS.toNanos(1);

  /** A timer meets only some of the short stops, so each that it meets stands for this many. */
  private static final int STOPS_FOR_EACH_SEEN = 4;

  /** The core thread sleeps much and is woken first, so other threads wait up to this much more. */
  private static final int WAITS_FOR_EACH_QUEUED = 2;

  /** A longer pause counts as this long, since it says little of what follows. */
  private static final long LONGEST_SPAN_NANOS = MILLISECONDS.toNanos(300);

  /** About what a viewer's handshake and subscriptions cost. */
  private static final long ARRIVAL_NANOS = MICROSECONDS.toNanos(500);

  private static final double SECOND_NANOS = SECONDS.toNanos(1);

  private final ProcessorUse use;
  private final WaitMeter withheld = new WaitMeter();
  private final WaitMeter used = new WaitMeter();
  private final WaitMeter waiting = new WaitMeter();

  /** Time is stolen in bursts, and a move for each would cost more than it does. */
  private final WaitMeter stolen = new WaitMeter(SECONDS.toNanos(2));

  private final WaitMeter delay = new WaitMeter(SECONDS.toNanos(10));
  private long tickedAtNanos;
  private long measuredAtNanos;

  // Since it last measured.
  private long stoppedNanos;
  private long behindNanos;

  // The counts, as they were last read.
  private long coreThreadNanos;
  private long processNanos;
  private long queuedNanos;
  private long stolenNanos;
  private boolean hasRead;

  ProcessorWatch(ProcessorUse use, long nowNanos) {
    this.use = use;
    this.tickedAtNanos = nowNanos;
    this.measuredAtNanos = nowNanos;
  }

  /** A timer that was set for that time has rung. */
  void tick(long dueAtNanos, long nowNanos) {
    long ranNanos = use.coreThreadNanos() - coreThreadNanos;
    coreThreadNanos += ranNanos;
    long waitedNanos = use.queuedNanos() - queuedNanos;
    queuedNanos += waitedNanos;
    behindNanos += waitedNanos;
    long lateNanos = nowNanos - dueAtNanos - ranNanos - waitedNanos - PUNCTUAL_NANOS;
    long idleNanos = nowNanos - tickedAtNanos - ranNanos - waitedNanos;
    stoppedNanos += Math.max(0, Math.min(STOPS_FOR_EACH_SEEN * lateNanos, idleNanos));
    tickedAtNanos = nowNanos;
  }

  /** Call it about ten times a second: the kernel counts a process's time in steps of 10 ms. */
  void measure(long nowNanos) {
    long spanNanos = nowNanos - measuredAtNanos;
    if (spanNanos == 0) return;
    long spentNanos = use.processNanos() - processNanos;
    long takenNanos = use.stolenNanos() - stolenNanos;
    if (hasRead) {
      double busy = Math.min(1, spentNanos / use.processors() / spanNanos);
      // By the law of a single queue, its own threads wait for each other about this often.
      double behindItself = busy * busy;
      // A replica that gets most of its processors waits for its own packets, not for a rival.
      double weight = Math.min(WAITS_FOR_EACH_QUEUED, Math.pow((1 - busy) / busy, 2));
      double behindOthers = weight * Math.max(0, (double) behindNanos / spanNanos - behindItself);
      double share = Math.min((double) stoppedNanos / spanNanos + behindOthers, 1 - busy);
      long countedNanos =
          Math.min(spanNanos, Math.max(0, spanNanos - stoppedNanos) + LONGEST_SPAN_NANOS);
      withheld.note((long) (SECOND_NANOS * share), countedNanos);
      long waitedNanos = Math.min(spanNanos, stoppedNanos + behindNanos);
      waiting.note((long) (SECOND_NANOS * waitedNanos / spanNanos), countedNanos);
      used.note((long) (SECOND_NANOS * spentNanos / spanNanos), countedNanos);
      double stolenShare = Math.clamp((double) takenNanos / spanNanos, 0, 1);
      stolen.note((long) (SECOND_NANOS * stolenShare), spanNanos);
      delay.note(
          (long) (SECOND_NANOS * ((double) waitedNanos / spanNanos + stolenShare)), countedNanos);
    }
    hasRead = true;
    processNanos += spentNanos;
    stolenNanos += takenNanos;
    behindNanos = 0;
    stoppedNanos = 0;
    measuredAtNanos = nowNanos;
  }

  /** The share of its processors' time that it has lately used or lost. */
  double spentShare() {
    return (used.nanos() / use.processors() + lostNanos()) / SECOND_NANOS;
  }

  private long lostNanos() {
    return Math.max(withheld.nanos(), stolen.nanos());
  }

  double waitingShare() {
    return waiting.nanos() / SECOND_NANOS;
  }

  Allotment allotment() {
    long leftNanos = (long) (use.processors() * SECOND_NANOS) - used.nanos();
    boolean isStarved = lostNanos() > Allotment.STARVED_NANOS;
    int arrivals = Math.clamp(leftNanos / ARRIVAL_NANOS, 0, Allotment.MOST_ARRIVALS);
    return new Allotment(withheld.nanos(), stolen.nanos(), delay.nanos(), isStarved ? 0 : arrivals);
  }
}
