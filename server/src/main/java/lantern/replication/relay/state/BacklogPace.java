package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.log.Entry;
import lantern.base.meter.RecentRate;
import lantern.replication.relay.message.RelayTiming;

/**
 * Gives backlogs what live work leaves of this region's hosts. A backlog moves one <b>step</b> of
 * its lane's time, and then waits for a {@link RoundTrips round trip} to the neighbours. That call
 * queues behind the step for the same processors and networks as a commit does. So however slow the
 * hosts are, live work waits for about one step, and quick hosts are never held back.
 */
public final class BacklogPace {
  /** A stream this much faster than real time is never held back, so every backlog shrinks. */
  private static final double FREE_SPEED = 1.25;

  /** No stream saves up more time than this, and no entry counts for more. */
  private static final long HORIZON_NANOS = MILLISECONDS.toNanos(500);

  private static final long STEP_NANOS = MILLISECONDS.toNanos(150);

  /**
   * A call also waits behind other threads, and a shorter step would not end that wait. So a step
   * grows by this much, times the share of the time that the core thread waits for a processor.
   */
  private static final long WAITING_STEP_NANOS = MILLISECONDS.toNanos(800);

  private static final long LONGEST_STEP_NANOS = MILLISECONDS.toNanos(1200);

  /** A backlog is first asked for at this speed, and then at so many times what has passed. */
  private static final int FIRST_SPEED = 4;

  private static final int GROWTH = 3;

  /** In bytes a second, for each eighth of a home. A quiet lane may still have a backlog. */
  private static final long FIRST_RATE = 125_000;

  /** A step of a quiet lane still has this much. */
  private static final long MIN_STEP_BYTES = 4 << 10;

  /** A step of a snapshot's heads, which were written at no speed. */
  private static final long HEADS_STEP_BYTES = 256 << 10;

  /** In bytes a second, for all that is read from the disk for other replicas. */
  private static final long MAX_READ_RATE = 100_000_000;

  private static final int TRIPS_IN_MEAN = 4;

  private boolean isAwaited;
  private long awaitedSinceNanos;
  private long trips;
  private long meanTripNanos;
  private double waitingShare;
  private long meanLagNanos;
  private long readUntilNanos = Long.MIN_VALUE;

  public BacklogPace(long nowNanos) {
    this.awaitedSinceNanos = nowNanos;
  }

  /**
   * @param waitingShare of the time, for which the core thread has lately waited for a processor
   * @param meanLagNanos of the other homes' lanes that this replica keeps
   */
  public void follow(double waitingShare, long meanLagNanos) {
    this.waitingShare = waitingShare;
    this.meanLagNanos = meanLagNanos;
  }

  /** Whether some stream has finished its step. */
  boolean awaitsRoundTrip() {
    return isAwaited;
  }

  void noteRoundTrip(long nowNanos) {
    isAwaited = false;
    trips++;
    meanTripNanos += (nowNanos - awaitedSinceNanos - meanTripNanos) / TRIPS_IN_MEAN;
  }

  private void await(long nowNanos) {
    if (!isAwaited) awaitedSinceNanos = nowNanos;
    isAwaited = true;
  }

  /** How long a step now waits. */
  private long tripNanos(long nowNanos) {
    return Math.max(1, Math.max(meanTripNanos, isAwaited ? nowNanos - awaitedSinceNanos : 0));
  }

  /** One stream's way through. */
  public final class PaceGate {
    private static final long NO_TRIP = -1;

    private final RecentRate passed = new RecentRate(RelayTiming.POLL_NANOS);
    private long allowedNanos = LONGEST_STEP_NANOS;
    private long clockMillis = Long.MAX_VALUE;
    private long freeAtNanos = Long.MIN_VALUE;

    /** Until then the round trips say how fast this stream can go. */
    private long pacedUntilNanos = Long.MIN_VALUE;

    /** The round trip that ends this step's wait. */
    private long awaitedTrip = NO_TRIP;

    private long stepNanos;
    private long stepBytes;

    /** Of the last step, in bytes for each second of the lane's time. */
    private long writtenRate;

    /** What has passed for free during the wait. It counts against the next step. */
    private long aheadNanos;

    private long aheadBytes;

    /**
     * On a host that waits for processors, a step also grows by how far the lane is behind the
     * others, so that all finish together. A stream that is never told its lag takes the longest
     * steps, since its reader's credit paces it too.
     */
    public void setLag(long nanos) {
      double extraNanos = waitingShare * (WAITING_STEP_NANOS + Math.max(0, nanos - meanLagNanos));
      allowedNanos = Math.min(LONGEST_STEP_NANOS, STEP_NANOS + (long) extraNanos);
    }

    /** Whether the next entry may pass. Ask only with one at hand: a refusal starts a call. */
    public boolean isOpen(long nowNanos) {
      beginStepIfAnswered();
      boolean hasStepLeft = stepNanos < allowedNanos || stepBytes < MIN_STEP_BYTES;
      return nowNanos >= freeAtNanos || goesOn(hasStepLeft, nowNanos);
    }

    /** When the next entry may pass even if no answer comes. */
    public long freeAtNanos() {
      return freeAtNanos;
    }

    public void pass(Entry entry, long nowNanos) {
      long nanos =
          Math.clamp(MILLISECONDS.toNanos(entry.clockMillis() - clockMillis), 0, HORIZON_NANOS);
      clockMillis = entry.clockMillis();
      passed.add(entry.sizeBytes(), nowNanos);
      if (nowNanos >= freeAtNanos) {
        freeAtNanos = Math.max(freeAtNanos, nowNanos - HORIZON_NANOS) + (long) (nanos / FREE_SPEED);
        // A live stream keeps its step for a burst.
        if (nowNanos >= pacedUntilNanos) return;
      }
      if (awaitedTrip != NO_TRIP) {
        aheadNanos += nanos;
        aheadBytes += entry.sizeBytes();
      }
      stepNanos += nanos;
      stepBytes += entry.sizeBytes();
    }

    /** As {@link #isOpen}, for an entry that must come from the disk. */
    public boolean mayRead(long nowNanos) {
      return nowNanos >= readUntilNanos && isOpen(nowNanos);
    }

    public void read(Entry entry, long nowNanos) {
      long fromNanos = Math.max(readUntilNanos, nowNanos - RelayTiming.FAST_NANOS);
      readUntilNanos = fromNanos + entry.sizeBytes() * 1_000_000_000L / MAX_READ_RATE;
      pass(entry, nowNanos);
    }

    /** As {@link #isOpen}, for a piece of a snapshot's heads. */
    public boolean mayPassHeads(long nowNanos) {
      beginStepIfAnswered();
      return goesOn(stepBytes < HEADS_STEP_BYTES, nowNanos);
    }

    public void passHeads(int bytes) {
      stepBytes += bytes;
    }

    /**
     * How fast to ask for the backlog, in bytes a second.
     *
     * @param laneRate how fast the lane grows now. The backlog may have been written faster
     * @param weight see {@link LocalLane#weight}
     */
    public long wantedRate(long laneRate, int weight, long nowNanos) {
      long firstRate = Math.max(FIRST_SPEED * laneRate, weight * FIRST_RATE);
      double rate = Math.max((double) firstRate, GROWTH * passed.perSecond(nowNanos));
      if (nowNanos < pacedUntilNanos) {
        double speed = Math.max(FREE_SPEED, (double) allowedNanos / (double) tripNanos(nowNanos));
        rate = Math.min(rate, speed * (double) Math.max(laneRate, writtenRate));
      }
      return Math.max(FIRST_RATE, (long) rate);
    }

    private boolean goesOn(boolean hasStepLeft, long nowNanos) {
      if (hasStepLeft) return true;
      if (awaitedTrip == NO_TRIP) awaitedTrip = trips + 1;
      pacedUntilNanos = nowNanos + 2 * RelayTiming.LEASE_NANOS;
      await(nowNanos);
      return false;
    }

    private void beginStepIfAnswered() {
      if (awaitedTrip == NO_TRIP || trips < awaitedTrip) return;
      awaitedTrip = NO_TRIP;
      writtenRate = (long) (stepBytes * 1e9 / (double) Math.max(stepNanos, STEP_NANOS));
      stepNanos = aheadNanos;
      stepBytes = aheadBytes;
      aheadBytes = 0;
      aheadNanos = 0;
    }
  }
}
