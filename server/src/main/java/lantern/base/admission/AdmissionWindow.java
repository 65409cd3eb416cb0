package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * How many bytes one door may have on their way to one home, and whether that home is overloaded.
 *
 * <p>By Little's law, bytes in flight are the rate at which they are stored times the time that
 * each takes. So a window of {@code rate × (quickest answer + QUEUE)} keeps the home busy, and
 * keeps all the queues behind the door, wherever they form, to about {@code QUEUE} together. It
 * grows while answers are quicker than that, and shrinks while they are slower.
 *
 * <p>A home is overloaded once its answers have been late for several rounds on end, as in CoDel,
 * and the backlog is not shrinking. So a burst or an election only delays publishes.
 */
final class AdmissionWindow {
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(80);

  /** In a flood, this many times as much is refused as stored. */
  private static final int FLOOD_TIMES = 3;

  /** A project that has all of the window may then queue only this part, for the others' sake. */
  private static final double FLOOD_QUEUE_PART = 0.1;

  /**
   * The least for each of the window's two terms, and half that while much is being refused. An
   * ordinary load has no more in flight even while answers take a second, so it is never refused.
   */
  private static final long MIN_BYTES = 256 << 10;

  private static final long MIN_BYTES_ABROAD = 1 << 20;

  /** Until a home is overloaded it is taken to store 10 MB/s at least, so a burst passes whole. */
  private static final double PRESUMED_BYTES_PER_NANO = 0.01;

  /** Other doors' queues slow even the quickest answer, and must not pass for distance. */
  private static final long QUICKEST_MAX_NANOS = MILLISECONDS.toNanos(300);

  private static final long QUICKEST_MAX_NANOS_ABROAD = MILLISECONDS.toNanos(1500);

  /** Answers that take this long while the window is at its least are slow for another reason. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(400);

  private static final long SLOWNESS_MAX_NANOS = MILLISECONDS.toNanos(1500);

  /** Bursts spread answers too, and a wider window lets more of each in. */
  private static final long SPREAD_MAX_NANOS = MILLISECONDS.toNanos(250);

  private static final long ROUND_NANOS = MILLISECONDS.toNanos(100);
  private static final long REVIEW_BASE_NANOS = MILLISECONDS.toNanos(1000);

  /** Beyond the quickest answer, and from when the request was read. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(300);

  private static final int LATE_ROUNDS = 3;
  private static final double SHRUNK = 0.9;
  private static final double GROWN = 1.25;

  /**
   * An overload is over after a second with few refusals, which is how long clients are told to
   * wait. If any refusal kept it going, the short patience that it brings would cause the next.
   */
  private static final long CALM_NANOS = MILLISECONDS.toNanos(1000);

  private static final double FEW_REFUSALS = 0.25;

  /** In a round. */
  private static final int FEW_RETRIES = 10;

  private final LongSupplier waiting;
  private final LongSupplier inside;
  private final boolean isAbroad;
  private final long minBytes;
  private final long quickestMaxNanos;

  private double bytesPerNano;
  private double refusedPerNano;
  private long quickestNanos;

  /**
   * How long answers took on average though the window was at its least, if that was late; or 0.
   */
  private long slownessNanos;

  /**
   * How far answers range above the quickest of their own second, if that is over {@code QUEUE}; or
   * 0. They wait for the fsyncs that are under way: a standing queue would delay them all alike.
   */
  private long spreadNanos;

  /** How much of an answer's time this door's own queue cannot have caused, if that is news. */
  private long distanceNanos;

  /** The most that has been stored in this overload. */
  private double peakPerNano;

  /** Requests have waited for a whole round, and the home has stored little more for that. */
  private boolean isSaturated;

  private long overloadedUntilNanos;
  private int lateRounds;

  private long backlogBeforeBytes;
  private boolean isRefusingMuch;

  // Since the base was last reviewed.
  private long reviewedAtNanos;
  private long quickestLatelyNanos = Long.MAX_VALUE;
  private long latelyBytes;
  private double latelyByteNanos;
  private boolean wasFull;
  private boolean beganLeast;

  // Of this round.
  private long sinceNanos;
  private long storedBytes;
  private long refusedBytes;
  private long lateBytes;
  private long promptBytes;
  private boolean isRefusedInside;
  private int refusedRetries;
  private long refusedRetryBytes;
  private boolean beganWaiting;
  private long firstInsideNanos;
  private long firstAheadBytes;

  AdmissionWindow(boolean isAbroad, LongSupplier waiting, LongSupplier inside, long nowNanos) {
    this.inside = inside;
    this.waiting = waiting;
    this.isAbroad = isAbroad;
    this.minBytes = isAbroad ? MIN_BYTES_ABROAD : MIN_BYTES;
    this.quickestMaxNanos = isAbroad ? QUICKEST_MAX_NANOS_ABROAD : QUICKEST_MAX_NANOS;
    this.quickestNanos = quickestMaxNanos;
    this.overloadedUntilNanos = nowNanos;
    this.sinceNanos = nowNanos;
    this.reviewedAtNanos = nowNanos;
  }

  /**
   * @param share how much of what is in flight is the asking project's, from 0 to 1
   */
  long bytes(double share, long nowNanos) {
    double rate = isOverloaded(nowNanos) ? bytesPerNano : presumedRate();
    double least = minBytes * (isRefusingMuch && isOverloaded(nowNanos) ? 0.5 : 1);
    double queuePart = isFlooded(nowNanos) ? 1 - share * (1 - FLOOD_QUEUE_PART) : 1;
    double bytes =
        Math.max(least, rate * baseNanos())
            + Math.max(least, rate * queueNanos(nowNanos)) * queuePart;
    return Math.max(minBytes, (long) bytes);
  }

  /** Half of the window, or more if the rate could not grow with that. */
  long bytesForRetries(long nowNanos) {
    long all = bytes(1, nowNanos);
    long nanos = quickestNanos + Math.max(QUEUE_NANOS / 2, spreadNanos - QUEUE_NANOS);
    return Math.clamp(bytesStoredIn(nanos), all / 2, all);
  }

  long bytesStoredIn(long nanos) {
    return (long) (bytesPerNano * nanos);
  }

  boolean isOverloaded(long nowNanos) {
    return nowNanos - overloadedUntilNanos < 0;
  }

  void noteOverload(long nowNanos) {
    overloadedUntilNanos = nowNanos + CALM_NANOS;
    distanceNanos = 0;
  }

  /**
   * @param aheadBytes what was inside once these had gone in
   */
  void noteStored(long bytes, long aheadBytes, long waitedNanos, long insideNanos, long nowNanos) {
    if (storedBytes == 0) {
      firstInsideNanos = insideNanos;
      firstAheadBytes = aheadBytes;
    }
    distanceNanos = Math.min(distanceNanos, insideNanos);
    storedBytes += bytes;
    latelyBytes += bytes;
    latelyByteNanos += (double) bytes * insideNanos;
    quickestNanos = Math.min(quickestNanos, insideNanos);
    quickestLatelyNanos = Math.min(quickestLatelyNanos, insideNanos);
    if (waitedNanos + insideNanos > baseNanos() + LATE_NANOS) lateBytes += bytes;
    else promptBytes += bytes;
    endRoundIfDue(nowNanos);
  }

  void noteRefused(long bytes) {
    refusedBytes += bytes;
  }

  /** Retries keep an overload going, but do not make it a flood: they are its after-effect. */
  void noteRetryRefused(long bytes) {
    refusedRetries++;
    refusedRetryBytes += bytes;
  }

  /** A few arrays may be more than the home stores. */
  private boolean hasRefusedManyRetries() {
    return refusedRetries > FEW_RETRIES || refusedRetryBytes > storedBytes;
  }

  /** A queue behind the door has refused these, which is as bad as being late. */
  void noteRefusedInside(long bytes, long nowNanos) {
    lateBytes += bytes;
    isRefusedInside = true;
    endRoundIfDue(nowNanos);
  }

  /** How long an answer would take if this door's publishes made no queue. */
  private long baseNanos() {
    return Math.max(Math.max(quickestNanos, distanceNanos), slownessNanos);
  }

  /**
   * With less, the window for a far or slow home would take many round trips to grow. An overload's
   * would shrink to its least, if most answers outlasted what it allows.
   */
  private long queueNanos(long nowNanos) {
    long leastNanos = isOverloaded(nowNanos) ? Math.max(QUEUE_NANOS, spreadNanos) : QUEUE_NANOS;
    return Math.max(
        leastNanos, Math.max(quickestNanos / 2, Math.max(distanceNanos, slownessNanos)));
  }

  /**
   * A short window costs a project half its rate or so. That is fair only if it is offering far
   * more than any window would carry. Otherwise the short window would itself keep an overload
   * going.
   */
  private boolean isFlooded(long nowNanos) {
    if (isAbroad) return false; // The home's own door and the link see to the others.
    if (willBeLate() && (isSaturated || isOverloaded(nowNanos))) return true;
    double refusedRate = Math.max(refusedPerNano, (double) refusedBytes / ROUND_NANOS);
    // With slow fsyncs a short window costs nearly all of the rate.
    double storedRate = spreadNanos > 0 ? Math.max(peakPerNano, bytesPerNano) : bytesPerNano;
    return isOverloaded(nowNanos) && refusedRate > FLOOD_TIMES * storedRate;
  }

  private boolean willBeLate() {
    return waiting.getAsLong() > presumedRate() * (baseNanos() + LATE_NANOS);
  }

  private double presumedRate() {
    return Math.max(bytesPerNano, PRESUMED_BYTES_PER_NANO);
  }

  /**
   * The backlog that a stall or a burst has left is late too, but it shrinks. So are slow hosts'
   * answers, but they keep up, and nothing waits for the window.
   */
  private boolean staysLate() {
    long waitingBytes = waiting.getAsLong();
    boolean isLate = lateBytes > promptBytes && (waitingBytes > 0 || isRefusedInside);
    lateRounds = willBeLate() || isLate ? lateRounds + 1 : 0;
    long backlogBytes = waitingBytes + inside.getAsLong();
    if (lateRounds <= 1 || backlogBytes < backlogBeforeBytes * SHRUNK) {
      lateRounds = Math.min(lateRounds, 1);
      backlogBeforeBytes = backlogBytes;
    }
    return lateRounds >= LATE_ROUNDS && (isSaturated || isRefusedInside);
  }

  /**
   * Slower answers mean that the home is further off, or its hosts slower, only if the queue is not
   * of the door's own making: nothing waited for the window, or that is as small as it gets.
   */
  private void reviewBase(long nowNanos) {
    boolean isLeast =
        bytesPerNano * (baseNanos() + queueNanos(nowNanos))
            < (slownessNanos > 0 ? 3 : 1) * minBytes;
    boolean wasLeastThroughout = isLeast && beganLeast;
    beganLeast = isLeast && isOverloaded(nowNanos) && inside.getAsLong() < 3 * minBytes;
    if (!wasFull || wasLeastThroughout)
      quickestNanos = Math.min(quickestLatelyNanos, quickestMaxNanos);
    long meanNanos = (long) (latelyByteNanos / Math.max(1, latelyBytes));
    reviewSpread(meanNanos);
    if (!wasFull) slownessNanos = 0;
    else if (wasLeastThroughout && meanNanos > SLOW_NANOS)
      slownessNanos = Math.min(meanNanos, SLOWNESS_MAX_NANOS);
    else slownessNanos = Math.min(slownessNanos, meanNanos);
    reviewedAtNanos = nowNanos;
    quickestLatelyNanos = Long.MAX_VALUE;
    latelyByteNanos = latelyBytes = 0;
    wasFull = false;
  }

  /** The quickest answer took about one fsync, and the others wait for three more at most. */
  private void reviewSpread(long meanNanos) {
    long nanos = Math.min(2 * (meanNanos - quickestLatelyNanos), 3 * quickestNanos);
    spreadNanos = nanos > QUEUE_NANOS ? Math.min(nanos, SPREAD_MAX_NANOS) : 0;
  }

  /**
   * What was ahead of a request cannot have held it up for longer than the home now takes to store
   * that much. So a longer way shows at once, though requests wait for the window.
   */
  private void reviewDistance(double storedPerNano) {
    long unexplainedNanos = firstInsideNanos - (long) (firstAheadBytes / storedPerNano);
    if (unexplainedNanos > baseNanos() + QUEUE_NANOS)
      distanceNanos = Math.min(unexplainedNanos, quickestMaxNanos);
  }

  /**
   * Otherwise slow hosts could not store even a small load through an overload's short window, and
   * its refusals would keep the overload going. If the home has lost capacity, that shows again.
   */
  private void endOverloadIfLoadHasFallen(long nowNanos) {
    peakPerNano = isOverloaded(nowNanos) ? Math.max(peakPerNano, bytesPerNano) : 0;
    if (hasRefusedManyRetries() || bytesPerNano + refusedPerNano >= peakPerNano / 2) return;
    overloadedUntilNanos = nowNanos;
    lateRounds = 0;
    peakPerNano = 0;
  }

  private void endRoundIfDue(long nowNanos) {
    double lengthNanos = nowNanos - sinceNanos;
    if (lengthNanos < ROUND_NANOS) return;
    // A far home's answers come in a bunch for each round trip.
    double weight = 1 - Math.exp(-lengthNanos / (2 * (ROUND_NANOS + baseNanos())));
    double roundPerNano = storedBytes / lengthNanos;
    isSaturated = beganWaiting && roundPerNano < GROWN * bytesPerNano;
    if (isAbroad && storedBytes > 0 && !isOverloaded(nowNanos)) reviewDistance(roundPerNano);
    bytesPerNano += weight * (roundPerNano - bytesPerNano);
    refusedPerNano += weight * (refusedBytes / lengthNanos - refusedPerNano);
    endOverloadIfLoadHasFallen(nowNanos);
    isRefusingMuch =
        isOverloaded(nowNanos) && refusedBytes > 0 && refusedPerNano > bytesPerNano * FEW_REFUSALS;
    if (staysLate() || isRefusingMuch || hasRefusedManyRetries()) noteOverload(nowNanos);
    beganWaiting = waiting.getAsLong() > 0 || refusedBytes > 0;
    wasFull |= waiting.getAsLong() > 0 || refusedBytes > 0 || refusedRetries > 0;
    if (nowNanos - reviewedAtNanos >= REVIEW_BASE_NANOS) reviewBase(nowNanos);
    sinceNanos = nowNanos;
    storedBytes = refusedBytes = refusedRetryBytes = lateBytes = promptBytes = 0;
    isRefusedInside = false;
    refusedRetries = 0;
  }
}
