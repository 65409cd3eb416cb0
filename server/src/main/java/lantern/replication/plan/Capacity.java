package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static lantern.base.cluster.Invariants.check;

/**
 * What is known of one link or egress, in the lanes' own bytes a second.
 *
 * <p>The model is a server of fixed rate behind a queue. While that queue stands, what comes out is
 * the rate itself. At any other time it is only a lower bound. So:
 *
 * <ul>
 *   <li>The capacity is unknown, and taken as endless, until a queue is seen.
 *   <li>Only a queue can lower it, and the longer the queue, the more a report counts.
 *   <li>Whatever gets through can raise it: the lanes, or a {@link ProbeSchedule probe}.
 * </ul>
 */
final class Capacity {
  /** Rates are averaged over this long, and a resource counts as full for as long again. */
  static final long MEMORY_NANOS = MILLISECONDS.toNanos(500);

  /** Two measurements of one rate differ by up to this factor. More means that it has changed. */
  private static final double NOISE = 1.25;

  /**
   * Rate control steers a queue to about 30 ms, at which it often runs empty. This one does not.
   */
  private static final double STANDING_MILLIS = 50;

  /**
   * One report's weight. Five come in {@link #MEMORY_NANOS}, and move a finding most of the way.
   */
  private static final double GAIN = 0.3;

  /** Under this part of its capacity, what a resource delivers is what is left, and no limit. */
  private static final double DESERTED = 0.1;

  /** The least that rate control grants. It keeps shares of a capacity finite. */
  private static final double MIN_RATE = 4000;

  private final Average recent;
  private final Average peak;
  private double rate = Double.POSITIVE_INFINITY;
  private double rateWhenFull = Double.POSITIVE_INFINITY;
  private double load;
  private long fullSinceNanos;
  private long fullAtNanos;
  private long shownAtNanos;

  Capacity(long nowNanos) {
    this.recent = new Average(MEMORY_NANOS, 0, nowNanos);
    this.peak = new Average(20 * MEMORY_NANOS, 0, nowNanos);
    this.fullAtNanos = nowNanos - MEMORY_NANOS;
    this.shownAtNanos = fullAtNanos;
  }

  /** Infinite while it is unknown. */
  double rate() {
    return rate;
  }

  boolean isFull(long nowNanos) {
    return nowNanos - fullAtNanos < MEMORY_NANOS;
  }

  long fullAtNanos() {
    return fullAtNanos;
  }

  /** When the lanes last made this finding, or kept it full for more than a moment. */
  long shownAtNanos() {
    return shownAtNanos;
  }

  /** For longer than one large event, or one report's echo, would keep it so. */
  boolean hasLongBeenFull() {
    return fullAtNanos - fullSinceNanos > 3 * MEMORY_NANOS / 2;
  }

  /** It is full, or carries nearly what it did when it was. */
  boolean isTight(long nowNanos) {
    return isFull(nowNanos) || recent.value() * NOISE > rate;
  }

  /** The most that it has lately carried. */
  double peak() {
    return peak.value();
  }

  /** What the plan sends through it. */
  void carry(double load) {
    this.load = load;
  }

  /** Whether what the plan sends through it takes no more than this part. */
  boolean fits(double share) {
    return load <= share * rate;
  }

  /** Takes over a finding, as from the last planner. */
  void assume(double found) {
    check(Double.isFinite(found), "a finding is a number");
    rate = Math.max(MIN_RATE, found);
    rateWhenFull = rate;
  }

  /** It has been shown to carry this much. Infinity drops the finding. */
  void raise(double atLeast) {
    rate = Math.max(rate, atLeast);
  }

  /** Call it in every round. */
  void read(double delivered, long nowNanos) {
    double carried = recent.add(delivered, nowNanos);
    peak.raise(Math.max(0, carried - peak.add(0, nowNanos)));
    if (!isFull(nowNanos) && carried > NOISE * rateWhenFull) raise(carried);
  }

  /** Call it in a round in which it held back bytes that were waiting. */
  void foundFull(double delivered, double queueMillis, long nowNanos) {
    // The chance that the queue never ran empty, by a curve that was fitted in the simulator.
    double certainty = Math.pow(Math.clamp(queueMillis / STANDING_MILLIS, 0, 1), 2);
    boolean isNew = Double.isInfinite(rate);
    if (isNew || rate > rateWhenFull) {
      // With no finding to correct, the truth lies between this report and the most ever carried.
      assume(Math.max(delivered, peak() + (delivered - peak()) * certainty));
    }
    assume(rate + (delivered - rate) * GAIN * weight(delivered, certainty));
    if (!isFull(nowNanos)) fullSinceNanos = nowNanos;
    fullAtNanos = nowNanos;
    if (isNew || hasLongBeenFull()) shownAtNanos = nowNanos;
  }

  /** A rise is proof. A dip may be chance, and counts in full only if it halves the rate. */
  private double weight(double delivered, double certainty) {
    if (delivered > rate) return 1;
    return load < DESERTED * rate ? 0 : certainty * Math.min(1, 2 * (1 - delivered / rate));
  }
}
