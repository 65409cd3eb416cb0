package lantern.plan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.cluster.Invariants.check;

/**
 * What is known of one link or egress. It has room until it is seen full, and its capacity is then
 * what it delivered. Traffic that exceeds such a finding refutes it. One that has not been
 * confirmed for long is doubted: it grows, so that lanes try the resource again one at a time.
 */
final class Capacity {
  /** Rates are averaged over this long, and a resource counts as full for as long again. */
  static final long MEMORY_NANOS = MILLISECONDS.toNanos(500);

  /** How long a finding is trusted while no plan fits. Each relapse doubles it. */
  private static final long SHORT_TRUST_NANOS = SECONDS.toNanos(4);

  /** The same while there is room elsewhere, since trying again can delay a lane. */
  private static final long TRUST_NANOS = 15 * SHORT_TRUST_NANOS;

  private static final double MIN_RATE = 4000;
  private static final int MAX_RELAPSES = 4;

  /** A queue this long has not run empty, so the rate was all that the resource can carry. */
  private static final double DEEP_MILLIS = 50;

  /** How much one report counts for. */
  private static final double GAIN = 0.3;

  /** Traffic that exceeds a finding by this much refutes it. */
  private static final double REFUTED = 1.25;

  /** A finding that has grown by this much is dropped. */
  private static final double MAX_DOUBT = 64;

  private final Average recent;
  private final Average peak;
  private double capacity = Double.POSITIVE_INFINITY;
  private double load;
  private double doubt = 1;
  private boolean isRefuted;
  private int relapses;
  private long fullSinceNanos;
  private long fullAtNanos;
  private long readAtNanos;

  Capacity(long nowNanos) {
    this.recent = new Average(MEMORY_NANOS, 0, nowNanos);
    this.peak = new Average(20 * MEMORY_NANOS, 0, nowNanos);
    this.fullAtNanos = nowNanos - MEMORY_NANOS;
    this.readAtNanos = nowNanos;
  }

  /** In bytes a second, and infinite unless it has been seen full. */
  double rate() {
    return capacity * doubt;
  }

  boolean isFull(long nowNanos) {
    return nowNanos - fullAtNanos < MEMORY_NANOS;
  }

  boolean hasLongBeenFull() {
    return fullAtNanos - fullSinceNanos > 3 * MEMORY_NANOS / 2;
  }

  /** It is full, or carries nearly what it did when it was. */
  boolean isTight(long nowNanos) {
    return isFull(nowNanos) || recent.value() * REFUTED > rate();
  }

  /** The most that it has lately carried. */
  double peak() {
    return peak.value();
  }

  /** What the plan sends through it. */
  void carry(double load) {
    this.load = load;
  }

  void assume(double capacity) {
    check(Double.isFinite(capacity), "a finding is a number");
    this.capacity = Math.max(MIN_RATE, capacity);
  }

  /**
   * Call it in every round.
   *
   * @param isShort no plan fits the findings
   */
  void read(double delivered, boolean isShort, long nowNanos) {
    double rate = recent.add(delivered, nowNanos);
    peak.raise(Math.max(0, rate - peak.add(0, nowNanos)));
    if (!isFull(nowNanos) && rate > REFUTED * capacity) isRefuted = true;
    long trustNanos = (isShort ? SHORT_TRUST_NANOS : TRUST_NANOS) << relapses;
    // One that is given all it can carry is being tried already.
    if (isRefuted || (nowNanos - fullAtNanos > trustNanos && load < rate())) {
      doubt *= Math.pow(4, (double) (nowNanos - readAtNanos) / SHORT_TRUST_NANOS);
      doubt = Math.max(doubt, rate / capacity);
    }
    readAtNanos = nowNanos;
    if (doubt > MAX_DOUBT) capacity = Double.POSITIVE_INFINITY;
    if (Double.isInfinite(capacity)) trust();
  }

  /** The shorter the queue, the less a low rate proves. */
  void foundFull(double delivered, double queueMillis, long nowNanos) {
    double certainty = Math.pow(Math.clamp(queueMillis / DEEP_MILLIS, 0, 1), 2);
    if (nowNanos - fullAtNanos > (2 * TRUST_NANOS) << relapses) relapses = 0;
    else if (doubt > 2) relapses = Math.min(MAX_RELAPSES, relapses + 1);
    if (isRefuted || doubt > 2 || Double.isInfinite(capacity)) {
      assume(Math.max(delivered, peak() + (delivered - peak()) * certainty));
    }
    assume(capacity + (delivered - capacity) * GAIN * weight(delivered, certainty));
    trust();
    if (!isFull(nowNanos)) fullSinceNanos = nowNanos;
    fullAtNanos = nowNanos;
  }

  /** A slight dip is mostly chance, and what is left once the lanes have gone tells nothing. */
  private double weight(double delivered, double certainty) {
    if (delivered > capacity) return 1;
    return load < capacity / 10 ? 0 : certainty * Math.min(1, 2 * (1 - delivered / capacity));
  }

  private void trust() {
    isRefuted = false;
    doubt = 1;
  }
}
