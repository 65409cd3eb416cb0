package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How many of the bytes inside a door are there because the home is slow, and not because it is
 * flooded. A flooded home stores more than it usually does. In an election, on starved hosts or
 * after a change of route it stores less, and makes up for that later.
 */
final class Shortfall {
  /** A door may get several times its load meanwhile, from the clients of replicas that died. */
  private static final int TIMES = 3;

  private static final int OVERLOADED_TIMES = 2;

  /** A door is flooded once it has been offered so long a stretch of its usual load beyond that. */
  private static final long SURGE_NANOS = MILLISECONDS.toNanos(300);

  /** So that a burst is soon forgotten. */
  private static final long SURGE_MAX_NANOS = MILLISECONDS.toNanos(800);

  private static final long LULL_MAX_NANOS = MILLISECONDS.toNanos(3000);

  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(500);

  /** A home that has been slow for about this long is no longer expected to be quicker. */
  private static final double MEMORY_NANOS = SECONDS.toNanos(10);

  /** Of what a home stores while it has a queue. A load as large as the whole is no usual one. */
  private static final double USUAL_PART = 0.75;

  /** In bytes stored a nanosecond. */
  private double usualRate;

  private int floodTimes = TIMES;
  private long offeredAtNanos;

  /**
   * What has been offered beyond {@link #floodTimes} the usual rate, less what a lull kept back.
   */
  private long surgeBytes;

  private long periodSinceNanos;
  private long periodBytes;

  /** When something was last stored, or went in while nothing was inside. */
  private long movedAtNanos;

  /** What the home should have stored by then, and had not. */
  private long shortBytes;

  /** The most that was excused lately, while about that much is still inside. */
  private long heldBytes;

  /** What was inside when the present silence grew long. */
  private long stuckBytes;

  Shortfall(long nowNanos) {
    movedAtNanos = periodSinceNanos = offeredAtNanos = nowNanos;
  }

  long movedAtNanos() {
    return movedAtNanos;
  }

  double usualRate() {
    return usualRate;
  }

  /** Refused retries do not count, since refusals cause them. */
  void noteOffered(long bytes, long nowNanos) {
    long lullNanos = Math.min(nowNanos - offeredAtNanos, LULL_MAX_NANOS);
    if (lullNanos > SURGE_NANOS) surgeBytes = -(long) (usualRate * lullNanos);
    surgeBytes = Math.min(surgeBytes(nowNanos) + bytes, (long) (usualRate * SURGE_MAX_NANOS));
    offeredAtNanos = nowNanos;
  }

  boolean isFlooded(long nowNanos) {
    return surgeBytes(nowNanos) >= usualRate * SURGE_NANOS;
  }

  /** What it took for the usual load was the start of a flood. */
  void forget() {
    usualRate = 0;
  }

  /** Nothing is inside, so nothing is owed. */
  void clear(long nowNanos) {
    movedAtNanos = nowNanos;
    shortBytes = heldBytes = stuckBytes = 0;
  }

  /**
   * Call it before {@link #noteStored}. Answers come in bunches, so a period ends as one begins.
   *
   * @param isFull the queue stands, so the home may be storing all that it can
   */
  void learn(boolean isOverloaded, boolean hasQueue, boolean isFull, boolean isNew, long nowNanos) {
    if (isOverloaded) heldBytes = 0;
    floodTimes = isOverloaded ? OVERLOADED_TIMES : TIMES;
    long nanos = nowNanos - periodSinceNanos;
    // The home may turn slow before a new load's first period is over.
    if (!isOverloaded && (isNew || !hasQueue))
      usualRate = Math.max(usualRate, 0.5 * periodBytes / Math.max(nanos, PERIOD_NANOS / 2));
    if (nanos < PERIOD_NANOS) return;
    double rate = (double) periodBytes / nanos;
    if (isOverloaded) rate = rate < usualRate ? USUAL_PART * rate : usualRate;
    else if (isNew && hasQueue) rate *= USUAL_PART;
    else if (isFull) rate = Math.clamp(usualRate, USUAL_PART * rate, rate);
    double weight = Math.min(1, nanos / MEMORY_NANOS);
    boolean isCertain =
        isOverloaded ? isFlooded(nowNanos) : rate > usualRate && (isNew || !hasQueue);
    usualRate += (rate - usualRate) * (isCertain ? 0.5 : weight);
    heldBytes -= (long) (heldBytes * weight);
    periodSinceNanos = nowNanos;
    periodBytes = 0;
  }

  /**
   * @param lateBytes what is inside, beyond what the usual load keeps there
   */
  void noteStored(long bytes, long lateBytes, long nowNanos) {
    heldBytes = Math.min(excusedBytes(nowNanos), TIMES * lateBytes);
    shortBytes = Math.clamp(shortBytes(nowNanos) - bytes, 0, lateBytes);
    periodBytes += bytes;
    movedAtNanos = nowNanos;
    stuckBytes = 0;
  }

  /** What a door lets in beyond its window. */
  long excusedBytes(long nowNanos) {
    return Math.max(heldBytes, TIMES * shortBytes(nowNanos));
  }

  /**
   * A home that has been silent for so long may be lost, and can say so only to publishes that are
   * let in. So what is inside by then stops counting, once in each silence.
   */
  long stuckBytes(long insideBytes, long longNanos, long nowNanos) {
    if (stuckBytes == 0 && nowNanos - movedAtNanos >= longNanos) stuckBytes = insideBytes;
    return stuckBytes;
  }

  private long surgeBytes(long nowNanos) {
    if (surgeBytes < 0) return surgeBytes;
    return Math.max(0, surgeBytes - (long) (floodTimes * usualRate * (nowNanos - offeredAtNanos)));
  }

  private long shortBytes(long nowNanos) {
    return shortBytes + (long) (usualRate * (nowNanos - movedAtNanos));
  }
}
