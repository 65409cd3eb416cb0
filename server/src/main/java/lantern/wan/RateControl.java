package lantern.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.wan.Gauge.Window;

/**
 * Sets the rate of one direction of a link, at its receiver. A link that queues or loses much is
 * full, and its capacity is what it has just delivered. The rate then steers the queue towards a
 * short target. Stray loss does not make a link full.
 *
 * <p>Flows that share a link rank themselves. The further one is above the rate that keeps up, the
 * shorter its target, so catching up takes only what the others leave. One that is live is not
 * limited at all, unless the link is far too thin or the others' backing off has not helped.
 */
final class RateControl {
  static final long MIN_RATE = 4_000;
  static final long START_RATE = 1_000_000;
  static final long MAX_RATE = 500_000_000;

  /** Below this a rate rises quickly, since a single large publish would wait on it. */
  private static final long SMALL_RATE = START_RATE / 4;

  /** The target of a flow that just keeps up. */
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(30);

  /** A limit is forgotten after this long without cause. */
  private static final long FORGET_NANOS = SECONDS.toNanos(30);

  private static final double POLICED_SHARE = 0.06;

  // A link is lossy once it has lost this many of about so many datagrams: one in 500.
  private static final int LOSSY_COUNT = 4;
  private static final double LOSSY_SAMPLE = 2000;

  private static final double BACK_OFF = 0.9;

  // With no queue the rate rises each round: gently near the capacity last found, and then faster.
  private static final double MIN_STEP = 1.0 / 16;
  private static final double MAX_STEP = 1;

  private long rate = START_RATE;
  private double delivered;
  private double step = MAX_STEP;
  private boolean limited;
  private boolean full;
  private boolean hasRisen;
  private boolean lossy;
  private double recentlyLost;
  private long queueNanos;

  /** How much of the flow's time has lately been lost. */
  private long lostNanos;

  private long calmNanos;

  /** Until then, what arrives was sent before the sender heard of the last loss. */
  private long roundEndsNanos = Long.MIN_VALUE;

  Grant grant(long extraDelayNanos) {
    return new Grant(rate, limited, lossy, extraDelayNanos);
  }

  /** Whether the network held back waiting bytes in the last window. */
  boolean isFull() {
    return full;
  }

  /**
   * @param roundNanos how long a change of rate takes to show in a whole window
   */
  void review(Window window, long roundNanos, long nowNanos) {
    noteStrayLoss(window);
    boolean queued = window.queueNanos() > QUEUE_NANOS / 4;
    boolean losing = (queued && window.lost() > 0) || window.lostOver(POLICED_SHARE);
    lostNanos = losing ? lostNanos + window.nanos() * window.lost() / window.sent() : lostNanos / 2;
    // A long queue that is not growing is a pause, a longer route, or another flow's doing.
    boolean swells = window.queueNanos() > Math.max(4 * QUEUE_NANOS, queueNanos + QUEUE_NANOS / 8);
    boolean overloaded = swells || (losing && lostNanos > 3 * QUEUE_NANOS / 2 && window.lost() > 2);
    queueNanos = window.queueNanos();
    calmNanos = window.paced() ? 0 : calmNanos + window.nanos();

    double rounds = Math.min(1, (double) window.nanos() / roundNanos);
    boolean isSteering = limited && (window.paced() || nowNanos < roundEndsNanos);
    delivered += (window.rate() - delivered) * (isSteering ? Math.min(0.4, 2 * rounds) : 1);
    if (window.paced() && !limited) rate = Math.max(rate, 2 * window.demand());
    // A burst may have begun late in the window, which then shows far less than the link carried.
    if (window.paced() && !isSteering) {
      delivered = Math.max(delivered, rate / 2.0 * (window.sent() - window.lost()) / window.sent());
    }

    // A thin flow never presses on its limit for long enough to raise it.
    boolean isStale = rate < START_RATE && window.demand() < SMALL_RATE / 2 && !queued && !losing;
    boolean inUse = window.bytes() > 0 && (window.paced() || window.demand() > 0);
    full = inUse && (overloaded || (window.paced() && (queued || losing)));
    if (full) {
      steer(window, losing, roundNanos);
      if (losing || !isSteering) roundEndsNanos = nowNanos + roundNanos;
    } else if ((window.paced() || isStale) && nowNanos >= roundEndsNanos) {
      rise(window.demand(), roundNanos, rounds);
    } else if (calmNanos > FORGET_NANOS) {
      limited = false;
      hasRisen = false;
      rate = START_RATE;
      step = MAX_STEP;
    }
  }

  /** One window counts for little, so that a burst of loss at a full link does not linger. */
  private void noteStrayLoss(Window window) {
    recentlyLost *= Math.exp(-window.sent() / LOSSY_SAMPLE);
    recentlyLost += Math.min(LOSSY_COUNT / 2, window.lost() + window.rebuilt());
    lossy = recentlyLost >= (lossy ? LOSSY_COUNT / 2 : LOSSY_COUNT);
  }

  private void steer(Window window, boolean losing, long roundNanos) {
    double targetNanos = QUEUE_NANOS * Math.clamp(window.demand() / delivered, 0.4, 1.6);
    double factor = 1 + (targetNanos - queueNanos) / (2.0 * roundNanos);
    rate = (long) (delivered * Math.clamp(factor, 0.5, losing ? BACK_OFF : 1.1));
    rate = Math.clamp(rate, MIN_RATE, MAX_RATE);
    limited = true;
    calmNanos = 0;
    // Unless its own rise filled the link, other flows did, and they may be about to leave.
    if (hasRisen) step = rate < window.demand() ? 2 * MIN_STEP : MIN_STEP;
    hasRisen = false;
  }

  private void rise(long demand, long roundNanos, double rounds) {
    // Beyond what keeps up, a round's rise must not overflow a queue that live flows share.
    double surplusStep = Math.max(2 * MIN_STEP, 2.0 * QUEUE_NANOS / roundNanos);
    // The further the flow is above its demand, the nearer it is to filling the link.
    surplusStep *= Math.clamp(2.0 * demand / rate, 0.5, 2);
    double factor =
        Math.pow(
            1 + (rate < Math.max(demand, SMALL_RATE) ? step : Math.min(step, surplusStep)), rounds);
    rate = Math.min(MAX_RATE, (long) ((double) rate * factor));
    step = Math.min(MAX_STEP, step * Math.pow(2, rounds));
    hasRisen = true;
  }
}
