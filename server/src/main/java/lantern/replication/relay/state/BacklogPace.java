package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.log.Entry;
import lantern.base.meter.RecentRate;
import lantern.replication.relay.message.RelayTiming;

/**
 * Gives backlogs what live work leaves of this region's hosts. Every stream may move a little
 * faster than its lane was written, for free. Beyond that, all of a replica's streams share one
 * rate, whether they bring a backlog into the region or read one from the disk for another replica.
 *
 * <p>As in LEDBAT, the rate steers a delay towards a target. The delay is a {@link RoundTrips round
 * trip} to the neighbours, which waits for the same processors and networks as a commit does.
 */
public final class BacklogPace {
  /** A stream this much faster than real time is never held back, so every backlog shrinks. */
  private static final double FREE_SPEED = 1.25;

  /** No stream saves up more time than this, or waits longer for one entry. */
  private static final long HORIZON_NANOS = MILLISECONDS.toNanos(500);

  /** An unused rate is kept this long, which outlasts a wait for lost pieces. */
  private static final long FORGET_NANOS = MILLISECONDS.toNanos(3000);

  /** In bytes a second. The rate starts at the most, so a backlog waits only once hosts queue. */
  private static final double MAX_RATE = 100e6;

  private static final double MIN_RATE = 16e3;

  /**
   * The target is a margin more than twice the round trip that backlogs have no part in. A wait for
   * a processor, unlike a network's queue, does not end when one backlog stops. So a host that
   * stalls has a wider margin, and the more so the slower its backlogs go.
   */
  private static final double MAX_MARGIN_NANOS = 80e6;

  private static final double MIN_MARGIN_NANOS = 15e6;

  /** A call waits for a processor to be sent, to be answered, and for its answer to be read. */
  private static final int WAITS_PER_TRIP = 3;

  /** With no delay the rate doubles in this time. It falls up to twice as fast. */
  private static final long DOUBLING_NANOS = MILLISECONDS.toNanos(500);

  private static final double CALM_MEMORY_NANOS = 5e9;

  private final RecentRate free = new RecentRate(DOUBLING_NANOS / 2);
  private final RecentRate paid = new RecentRate(DOUBLING_NANOS / 2);
  private double rate = MAX_RATE;
  private double calmNanos;
  private double marginNanos = MIN_MARGIN_NANOS;
  private double lateNanos;
  private long lastTripNanos;
  private long inUseUntilNanos = Long.MIN_VALUE;
  private long spentUntilNanos;
  private long readUntilNanos = Long.MIN_VALUE;
  private long steeredAtNanos;

  public BacklogPace(long nowNanos) {
    this.spentUntilNanos = nowNanos;
    this.steeredAtNanos = nowNanos;
  }

  /** At most how much of a lane that grows at this rate would now pass in so long. */
  public long passesWithin(long nanos, long laneRate) {
    return (long) ((FREE_SPEED * (double) laneRate + rate) * (double) nanos / 1e9);
  }

  /** Call it every tick, with how late that came. It remembers the worst of the last seconds. */
  public void noteLateness(long nanos) {
    lateNanos =
        Math.max((double) nanos, lateNanos * (1 - RelayTiming.TICK_NANOS / CALM_MEMORY_NANOS));
  }

  /** Whether some stream has lately gone faster than is free. */
  boolean isInUse(long nowNanos) {
    return nowNanos < inUseUntilNanos;
  }

  /** While answers are overdue, backlogs stop. So no guess at the rate can build a long queue. */
  void noteUnanswered(long ageNanos, long nowNanos) {
    if ((double) ageNanos > 2 * targetNanos())
      spentUntilNanos = Math.max(spentUntilNanos, nowNanos + RelayTiming.TICK_NANOS);
  }

  /** One long round trip may be a pause, so only the shorter of two counts. */
  void steer(long tripNanos, long nowNanos) {
    double standingNanos = (double) Math.min(tripNanos, lastTripNanos);
    double elapsedNanos = (double) (nowNanos - steeredAtNanos);
    lastTripNanos = tripNanos;
    steeredAtNanos = nowNanos;

    fitMargin(elapsedNanos, nowNanos);
    double delayNanos = Math.min(standingNanos, 3 * targetNanos());
    double room = 1 - delayNanos / targetNanos();
    double trifle = Math.clamp(free.perSecond(nowNanos) / 8, MIN_RATE, MAX_RATE);
    // A delay that stays while backlogs take next to nothing is not their doing.
    if (paid.perSecond(nowNanos) < 2 * trifle)
      calmNanos -= (delayNanos - calmNanos) * Math.expm1(-elapsedNanos / CALM_MEMORY_NANOS);

    // A chance delay must not leave a lane that has one lost piece behind it with no rate at all.
    double used = Math.max(paid.perSecond(nowNanos), Math.max(trifle, free.perSecond(nowNanos)));
    if (room < 0) rate = Math.min(rate, used);
    double doublings = Math.min(1, elapsedNanos / DOUBLING_NANOS);
    // What is added evens out the speeds of replicas that fill the same queues.
    double next = rate * Math.pow(2, room * doublings) + trifle * doublings;
    // A rate that rose unused would let all that waits behind a lost piece through at once.
    if (rate > 2 * used) next = Math.min(next, rate);
    rate = isInUse(nowNanos) ? Math.clamp(next, trifle, MAX_RATE) : MAX_RATE;
  }

  /** It starts at the least, since a backlog's first rate is only a guess. */
  private void fitMargin(double elapsedNanos, long nowNanos) {
    double all = Math.max(1, free.perSecond(nowNanos) + paid.perSecond(nowNanos));
    double mostNanos = Math.min(MAX_MARGIN_NANOS, MIN_MARGIN_NANOS + WAITS_PER_TRIP * lateNanos);
    double dueNanos = Math.min(1, 2 * free.perSecond(nowNanos) / all) * mostNanos;
    double grownNanos = marginNanos + MIN_MARGIN_NANOS * elapsedNanos / DOUBLING_NANOS;
    marginNanos =
        Math.max(MIN_MARGIN_NANOS, isInUse(nowNanos) ? Math.min(dueNanos, grownNanos) : 0);
  }

  /** When a rate that is taken until some time will have carried these bytes too. */
  private static long later(long untilNanos, long bytes, double rate, long nowNanos) {
    long fromNanos = Math.max(untilNanos, nowNanos - RelayTiming.FAST_NANOS);
    return Math.min(fromNanos + (long) ((double) bytes * 1e9 / rate), nowNanos + HORIZON_NANOS);
  }

  private double targetNanos() {
    return 2 * calmNanos + marginNanos;
  }

  /** One stream's way through. Each waits for what it has spent, so streams take turns. */
  public final class PaceGate {
    private long freeAtNanos = Long.MIN_VALUE;
    private long paidAtNanos = Long.MIN_VALUE;
    private long clockMillis = Long.MAX_VALUE;

    /** When the next entry may pass. */
    public long opensAtNanos() {
      return Math.min(freeAtNanos, paidAtNanos);
    }

    /** Whether the next entry may come from the disk. Even free ones keep to the most there. */
    public boolean mayRead(long nowNanos) {
      return nowNanos >= Math.max(opensAtNanos(), readUntilNanos);
    }

    public void read(Entry entry, long nowNanos) {
      readUntilNanos = later(readUntilNanos, entry.sizeBytes(), MAX_RATE, nowNanos);
      pass(entry, nowNanos);
    }

    public void pass(Entry entry, long nowNanos) {
      long stepNanos = MILLISECONDS.toNanos(entry.clockMillis() - clockMillis);
      clockMillis = entry.clockMillis();
      if (nowNanos < freeAtNanos) {
        pay(entry.sizeBytes(), nowNanos);
      } else {
        free.add(entry.sizeBytes(), nowNanos);
        long costNanos = (long) (Math.clamp(stepNanos, 0, HORIZON_NANOS) / FREE_SPEED);
        freeAtNanos = Math.max(freeAtNanos, nowNanos - HORIZON_NANOS) + costNanos;
      }
    }

    /** For a snapshot's heads, which were written at no speed, so that none are free. */
    public boolean isPaidUp(long nowNanos) {
      return nowNanos >= paidAtNanos;
    }

    public void pay(long bytes, long nowNanos) {
      paid.add(bytes, nowNanos);
      inUseUntilNanos = nowNanos + FORGET_NANOS;
      spentUntilNanos = later(spentUntilNanos, bytes, rate, nowNanos);
      paidAtNanos = spentUntilNanos;
    }
  }
}
