package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.replication.wan.Gauge.Window;
import lantern.replication.wan.RateGrant.Queue;

/**
 * Sets the rate of one direction of a link, at its receiver. A link that queues or loses much is
 * full, and its capacity is what it has just delivered. The rate then steers the queue towards a
 * short target, and rises when there is none. Stray loss does not make a link full.
 *
 * <p>A flow that has lately kept up is <b>live</b>. Unless the link is overloaded it keeps the rate
 * that it needs, so those that are catching up get only the room that is left.
 */
final class RateControl {
  static final long MIN_RATE = 4_000;
  static final long START_RATE = 1_000_000;
  static final long MAX_RATE = 500_000_000;

  /** The queue to steer towards, for a flow that just keeps up. */
  static final long QUEUE_NANOS = MILLISECONDS.toNanos(30);

  /** How long a change of rate takes to show on a long link. */
  private static final long LONG_ROUND_NANOS = MILLISECONDS.toNanos(500);

  /** A limit is forgotten after this long without cause. */
  private static final long FORGET_NANOS = SECONDS.toNanos(30);

  /** Below this a rate rises quickly, since a single large publish would wait on it. */
  private static final long SMALL_RATE = START_RATE / 4;

  /** What a live flow keeps, over its demand: room for headers and for repairs. */
  private static final double LIVE_SHARE = 1.3;

  private static final double POLICED_SHARE = 0.06;
  private static final double BACK_OFF = 0.9;

  /** The part of what it lacks that a flow with under half its demand adds in each window. */
  private static final double STARVED_STEP = 0.02;

  // With no queue the rate rises each round: gently near the capacity last found, and then faster.
  private static final double MIN_STEP = 1.0 / 16;
  private static final double MAX_STEP = 1;

  private final StrayLoss strayLoss;
  private final Overshoot overshoot = new Overshoot();
  private long rate = START_RATE;
  private long ceiling = MAX_RATE;
  private double delivered;
  private double step = MAX_STEP;
  private boolean limited;
  private boolean full;
  private boolean hasRisen;
  private boolean hasSurplus;
  private long queueNanos;

  /** How much of the flow's time has lately been lost. */
  private long lostNanos;

  private long calmNanos;
  private long keptUpAtNanos = Long.MIN_VALUE;
  private long liveUntilNanos;

  /** For a round after this, what arrives was sent before the sender heard of it. */
  private long backedOffAtNanos;

  RateControl(StrayLoss strayLoss, long nowNanos) {
    this.strayLoss = strayLoss;
    this.liveUntilNanos = nowNanos;
    this.backedOffAtNanos = nowNanos - FORGET_NANOS;
  }

  /**
   * The rate at which a backlog starts. The longer the wait for a verdict, the bolder the guess.
   */
  static long startRate(long demand, long roundTripNanos) {
    return (long) (demand * Math.clamp(3.75 * roundTripNanos / LONG_ROUND_NANOS, 1.5, 3));
  }

  RateGrant grant(Gauge gauge, long nowNanos) {
    // A rate that is still doubling fills a queue fast, so it must yield sooner.
    var yieldsAt =
        nowNanos < liveUntilNanos
            ? Queue.ENDLESS
            : !limited ? Queue.LONG : hasSurplus ? Queue.NEARLY_FULL : Queue.ENDLESS;
    return new RateGrant(
        limited ? rate : Math.min(rate, ceiling),
        limited,
        strayLoss.isLossy(),
        gauge.queue(),
        gauge.isOverflowing(),
        yieldsAt,
        gauge.extraDelayNanos());
  }

  /** The most that the receiver could take. It holds until the link itself is found full. */
  void setCeiling(long rate) {
    ceiling = rate;
  }

  /** Whether the network held back waiting bytes in the last window. */
  boolean isFull() {
    return full;
  }

  /**
   * @param roundNanos how long a change of rate takes to show in a whole window
   * @param doFeedsFit the plan has room for every feed on the way here
   */
  void review(Window window, long roundNanos, boolean doFeedsFit, long nowNanos) {
    strayLoss.note(window);
    if (window.yielded()) {
      // This shows nothing of the link, but what was delivered before it was enough to fill it.
      rate =
          Math.clamp(
              (long) Math.max(BACK_OFF * delivered, (double) window.demand()), MIN_RATE, rate);
      step = MIN_STEP;
      limited = true;
      backedOffAtNanos = nowNanos - roundNanos / 2;
      return;
    }
    boolean queued = window.queueNanos() > QUEUE_NANOS / 4;
    boolean losing = (queued && window.lost() > 0) || window.lostOver(POLICED_SHARE);
    lostNanos = losing ? lostNanos + window.nanos() * window.lost() / window.sent() : lostNanos / 2;
    // A long queue that is not growing is a pause, a longer route, or another flow's doing.
    long longNanos = 4 * QUEUE_NANOS + window.slackNanos();
    boolean swells = window.queueNanos() > Math.max(longNanos, queueNanos + QUEUE_NANOS / 8);
    boolean overloaded = swells || (losing && lostNanos > 3 * QUEUE_NANOS / 2 && window.lost() > 2);
    queueNanos = window.queueNanos();
    calmNanos = window.paced() ? 0 : calmNanos + window.nanos();

    // A backlog that began late in a window looks like keeping up, so it takes two in a row.
    boolean isSecond = keptUpAtNanos == nowNanos - window.nanos();
    if (window.keptUp()) keptUpAtNanos = nowNanos;
    if (isSecond && window.keptUp() && !losing && queueNanos < 2 * QUEUE_NANOS) {
      liveUntilNanos = nowNanos + 2 * LONG_ROUND_NANOS + window.slackNanos();
    }
    if (overloaded) liveUntilNanos = Math.min(liveUntilNanos, nowNanos + window.slackNanos());
    boolean isLive = nowNanos < liveUntilNanos;

    double rounds = Math.min(1, (double) window.nanos() / roundNanos);
    boolean isBackingOff = nowNanos - backedOffAtNanos < roundNanos;
    boolean isSteering = limited && (window.paced() || full || isBackingOff);
    delivered += (window.rate() - delivered) * (isSteering ? Math.min(0.4, 2 * rounds) : 1);
    if (window.paced() && !limited) {
      rate = Math.max(rate, startRate(window.demand(), roundNanos - Gauge.WINDOW_NANOS));
    }
    // A burst may have begun late in the window, which then shows far less than the link carried.
    if (window.paced() && !isSteering) {
      long granted = limited ? rate : Math.min(rate, ceiling);
      delivered =
          Math.max(delivered, granted / 2.0 * (window.sent() - window.lost()) / window.sent());
    }

    // A thin flow never presses on its limit for long enough to raise it.
    boolean isStale = rate < START_RATE && window.demand() < SMALL_RATE / 2 && !queued && !losing;
    boolean inUse = window.bytes() > 0 && (window.paced() || window.demand() > 0);
    full = inUse && (overloaded || (window.paced() && (queued || losing)));
    long before = rate;
    if (!limited) overshoot.note(window, full, roundNanos, nowNanos);
    delivered = overshoot.fairShare(nowNanos).orElse(delivered);
    delivered = Math.max(delivered, overshoot.leastShare(window, nowNanos));
    if (full) {
      steer(window, losing, isLive, roundNanos);
      if (losing || !isSteering) backedOffAtNanos = nowNanos;
    } else if ((window.paced() || isStale) && !isBackingOff) {
      rise(window, rounds);
    } else if (calmNanos > FORGET_NANOS) {
      forgetLimit();
    }
    if (doFeedsFit && window.paced() && !losing && !overloaded) claimDemand(window, before);
    hasSurplus = rate > LIVE_SHARE * window.demand();
    if (limited && isLive) rate = Math.clamp((long) (LIVE_SHARE * window.demand()), rate, MAX_RATE);
  }

  /**
   * Under a standing queue, shares change by a few percent a second, so they stay as an overflow
   * left them. If all the feeds fit, that queue is others' catching up, and this flow need not
   * wait.
   */
  private void claimDemand(Window window, long before) {
    double doubling = before * Math.pow(2, (double) window.nanos() / LONG_ROUND_NANOS);
    rate = Math.clamp((long) Math.min(LIVE_SHARE * window.demand(), doubling), rate, MAX_RATE);
  }

  void forgetLimit() {
    limited = false;
    hasRisen = false;
    rate = START_RATE;
    step = MAX_STEP;
  }

  /** The further a flow is above its demand, the shorter its target, so flows share by demand. */
  private void steer(Window window, boolean losing, boolean isLive, long roundNanos) {
    double targetNanos = QUEUE_NANOS * Math.clamp(Math.sqrt(window.demand() / delivered), 0.6, 2.5);
    double factor = 1 + (targetNanos - queueNanos) / (2.0 * roundNanos);
    long next = (long) (delivered * Math.clamp(factor, 0.5, losing ? BACK_OFF : 1.1));
    // Far below their demands all flows have the longest target, so that evens out nothing.
    double lack = window.demand() - 2 * delivered;
    if (!losing) next += (long) Math.clamp(STARVED_STEP * lack, 0, delivered / 4);
    rate = Math.clamp(next, MIN_RATE, MAX_RATE);
    limited = true;
    calmNanos = 0;
    // Unless it filled the link itself, other flows did, and they may be about to leave.
    if (hasRisen || (!isLive && delivered > window.demand())) {
      step = rate < window.demand() ? 2 * MIN_STEP : MIN_STEP;
    }
    hasRisen = false;
  }

  /**
   * Past its demand a rate doubles in a long round, however short the link. Once it has met a limit
   * it rises by a fifth, since a round of that much too much fits in an ordinary queue.
   */
  private void rise(Window window, double rounds) {
    double factor = Math.pow(1 + step, rounds);
    if (rate > Math.max(window.demand(), SMALL_RATE)) {
      factor =
          Math.min(factor, Math.pow(limited ? 1.2 : 2, (double) window.nanos() / LONG_ROUND_NANOS));
    }
    long most = limited ? MAX_RATE : Math.max(ceiling, START_RATE);
    rate = Math.min(most, (long) ((double) rate * factor));
    step = Math.min(MAX_STEP, step * Math.pow(2, rounds));
    hasRisen = true;
  }
}
