package lantern.base.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;

/**
 * Measures an overloaded home's base: how long an answer takes with no queue. The door holds its
 * window below what the home can store, and times what goes in meanwhile.
 *
 * <p>One door cannot tell the other doors' queue from a slow home. So while answers stay slow it
 * goes on holding, for longer than any door goes between probes, and only then raises the base to
 * its quickest step. Doors that held in turn could still raise each other without end, so each
 * raise lengthens the next hold, until the holds overlap and the queue empties.
 */
final class BaseProbe {
  /** The first step's window, as a part of the least that keeps the home busy. */
  private static final double FIRST_PART = 0.75;

  /** A long way idles for longer, and the far home's own door keeps its queues short. */
  private static final double FIRST_PART_ABROAD = 0.9;

  /** Answers that take under this part of the base show that it was too long. */
  private static final double QUICKER = 0.85;

  private static final long LEAST_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int INTERVAL_ANSWERS = 4;

  /** Each of an overload's first raises makes the next wait this many times as long. */
  private static final int HOLD_GROWTH = 3;

  private final long beganAtNanos;
  private double intervals;
  private double part;
  private long lastNanos;
  private long smoothNanos;
  private long quickestNanos = Long.MAX_VALUE;

  // Of this step.
  private long sinceNanos;
  private long firstInAtNanos;
  private long storedBytes;
  private double byteNanos;

  /**
   * @param raises how often this overload has raised the base
   */
  BaseProbe(boolean isAbroad, int raises, long nowNanos) {
    this.intervals = Math.pow(HOLD_GROWTH, Math.min(raises, HOLD_GROWTH));
    this.part = isAbroad ? FIRST_PART_ABROAD : FIRST_PART;
    this.beganAtNanos = this.sinceNanos = nowNanos;
  }

  /** The longest that a door goes without a probe, while answers take this long. */
  static long intervalNanos(long answerNanos) {
    return Math.max(LEAST_INTERVAL_NANOS, INTERVAL_ANSWERS * answerNanos);
  }

  /** The longest base that fits answers of this mean time, which may have been lucky. */
  static long lessLuck(long meanNanos) {
    return (long) (meanNanos / QUICKER);
  }

  /** The window is what the home stores in this part of its base. */
  double part() {
    return part;
  }

  /** It then holds no longer than an overload's first probe does. */
  void forgetRaises() {
    intervals = 1;
  }

  /** Returns the new base, once the probe is over. */
  OptionalLong noteStored(long bytes, long inAtNanos, long baseNanos, long nowNanos) {
    if (inAtNanos - sinceNanos < 0) return OptionalLong.empty();
    if (storedBytes == 0) firstInAtNanos = inAtNanos;
    storedBytes += bytes;
    byteNanos += (double) bytes * (nowNanos - inAtNanos);
    long meanNanos = (long) (byteNanos / storedBytes);
    // An answer's time depends on where in a commit it went in, so a step spans half of one.
    if (inAtNanos - firstInAtNanos < meanNanos / 2) return OptionalLong.empty();
    sinceNanos = nowNanos;
    byteNanos = storedBytes = 0;
    return endStep(meanNanos, baseNanos, nowNanos);
  }

  private OptionalLong endStep(long meanNanos, long baseNanos, long nowNanos) {
    long expectedNanos = lastNanos == 0 ? baseNanos : Math.min(baseNanos, lastNanos);
    // A long hold has many steps, and the quickest single one is a lucky one.
    smoothNanos = lastNanos == 0 ? meanNanos : (smoothNanos + meanNanos) / 2;
    quickestNanos = Math.min(quickestNanos, smoothNanos);
    lastNanos = meanNanos;
    // The last door to begin needs an answer's time to drain, and this one another to see that.
    boolean hasHeldLong =
        nowNanos - beganAtNanos > intervals * intervalNanos(meanNanos) + 2 * meanNanos;
    if (hasHeldLong) return OptionalLong.of(lessLuck(quickestNanos));
    if (meanNanos < QUICKER * expectedNanos) {
      part /= 2;
      return OptionalLong.empty();
    }
    return AdmissionWindow.isNear(Math.max(meanNanos, smoothNanos), baseNanos)
        ? OptionalLong.of(Math.min(baseNanos, meanNanos))
        : OptionalLong.empty();
  }
}
