package lantern.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.wan.Gauge.Window;

/**
 * Sets the rate of one direction of a link, at its receiver. A link that is full has the capacity
 * that it has just delivered. Stray loss does not make it full.
 *
 * <p>Flows that share a link rank themselves by how soon they back off. One that is catching up
 * gives up its surplus at the first sign of a queue, and the rest at the first loss. One that is
 * live waits to see whether the others' backing off is enough, unless the link is far too thin.
 */
final class RateControl {
  static final long MIN_RATE = 4_000;
  static final long START_RATE = 1_000_000;
  static final long MAX_RATE = 500_000_000;

  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(25);
  private static final long DEEP_QUEUE_NANOS = 6 * QUEUE_NANOS;

  /** How long a live flow bears with loss, and the time in which a queue is to be drained. */
  private static final long TOLERATE_NANOS = SECONDS.toNanos(1);

  /** A limit, or a record of loss, is forgotten after this long without cause. */
  private static final long FORGET_NANOS = SECONDS.toNanos(30);

  private static final double POLICED_SHARE = 0.06;
  private static final double SEVERE_SHARE = 0.15;
  private static final double LOSSY_SHARE = 0.002;
  private static final double BACK_OFF = 0.9;

  // The rate rises each round trip: gently near the capacity last found, and then faster.
  private static final double MIN_STEP = 1.0 / 32;
  private static final double MAX_STEP = 1;

  /** Beyond what keeps up, a rise must not overflow a queue that live flows share. */
  private static final double SURPLUS_STEP = 1.0 / 4;

  /** Added to each rise, so that flows on one link drift towards equal shares. */
  private static final long FAIR_STEP = 1_000;

  private long rate = START_RATE;
  private double step = MAX_STEP;
  private boolean limited;
  private boolean hasRisen;
  private int windowsInRound;
  private double recentlySent;
  private double recentlyLost;
  private long queueNanos;
  private long troubleNanos;
  private long calmNanos;

  /** Until then, what arrives was sent before the sender heard of the last cut. */
  private long roundEndsNanos = Long.MIN_VALUE;

  Grant grant(long extraDelayNanos) {
    boolean lossy = recentlyLost > 1 + LOSSY_SHARE * recentlySent;
    return new Grant(rate, limited, lossy, extraDelayNanos);
  }

  /**
   * @param roundNanos how long a change of rate takes to show in a whole window
   */
  void review(Window window, long roundNanos, long nowNanos) {
    double kept = Math.max(0, 1 - (double) window.nanos() / FORGET_NANOS);
    recentlySent = recentlySent * kept + window.sent();
    recentlyLost = recentlyLost * kept + window.lost() + window.rebuilt();

    boolean queued = window.queueNanos() > QUEUE_NANOS;
    boolean troubled = (queued && window.lost() > 0) || window.lostOver(POLICED_SHARE);
    // A queue that has stopped growing is the work of a pause, a longer route, or an earlier cut.
    boolean swells = window.queueNanos() > Math.max(DEEP_QUEUE_NANOS, queueNanos + QUEUE_NANOS / 2);
    boolean severe = swells || window.lostOver(SEVERE_SHARE);
    queueNanos = window.queueNanos();
    troubleNanos = troubled ? troubleNanos + window.nanos() : 0;
    calmNanos = window.paced() ? 0 : calmNanos + window.nanos();
    if (window.paced() && !limited) rate = Math.max(rate, 2 * window.demand());

    // A link that carries only adverts has no rate worth learning.
    boolean inUse = window.bytes() > 0;
    if (inUse && (severe || (troubled && (window.paced() || troubleNanos > TOLERATE_NANOS)))) {
      cut(capacity(window), roundNanos, nowNanos);
    } else if (queued && window.paced()) {
      long surplusGone = Math.max(capacity(window), window.demand());
      if (surplusGone < rate) cut(surplusGone, roundNanos, nowNanos);
    } else if (window.paced() && nowNanos >= roundEndsNanos) {
      rise(window.demand(), Math.min(1, (double) window.nanos() / roundNanos));
    } else if (calmNanos > FORGET_NANOS) {
      limited = false;
      rate = START_RATE;
      step = MAX_STEP;
      hasRisen = false;
    }
  }

  /** What was delivered, less enough to drain the queue. */
  private static long capacity(Window window) {
    double draining = 1 - (double) window.queueNanos() / TOLERATE_NANOS;
    return (long) (window.rate() * Math.clamp(draining, 0.5, BACK_OFF));
  }

  /** The windows of one round trip all measure the same overload, so they are averaged. */
  private void cut(long capacity, long roundNanos, long nowNanos) {
    if (nowNanos < roundEndsNanos) {
      rate += (capacity - rate) / ++windowsInRound;
    } else {
      rate = limited ? Math.min(rate, capacity) : capacity;
      roundEndsNanos = nowNanos + roundNanos;
      windowsInRound = 1;
    }
    rate = Math.clamp(rate, MIN_RATE, MAX_RATE);
    limited = true;
    // Unless its own rise caused this, other flows did, and may be about to leave.
    if (hasRisen) step = MIN_STEP;
    hasRisen = false;
    calmNanos = 0;
  }

  private void rise(long demand, double rounds) {
    double factor = Math.pow(1 + (rate < demand ? step : Math.min(step, SURPLUS_STEP)), rounds);
    rate = Math.min(MAX_RATE, (long) ((double) rate * factor + rounds * FAIR_STEP));
    step = Math.min(MAX_STEP, step * Math.pow(2, rounds));
    hasRisen = true;
  }
}
