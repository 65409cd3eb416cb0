package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Sums up one home's answers at one door, a round at a time. Answers come in a bunch for each
 * commit, so a round lasts as long as an answer takes, and ends as a bunch begins.
 */
final class Rounds {
  private static final long SHORTEST_NANOS = MILLISECONDS.toNanos(100);

  /** Rates are in bytes a nanosecond. The mean time of an answer is weighted by bytes. */
  record Round(double storedRate, double offeredRate, long meanNanos) {}

  private long sinceNanos;
  private long lengthNanos = SHORTEST_NANOS;
  private long storedBytes;
  private long refusedBytes;
  private double byteNanos;
  private long lastMeanNanos;
  private long usualNanos;

  Rounds(long nowNanos) {
    sinceNanos = nowNanos;
  }

  long lengthNanos() {
    return lengthNanos;
  }

  /** The mean answer of the quicker of the last two rounds, since a stall makes one round slow. */
  long usualNanos() {
    return usualNanos;
  }

  void noteStored(long bytes, long tookNanos) {
    storedBytes += bytes;
    byteNanos += (double) bytes * tookNanos;
  }

  void noteRefused(long bytes) {
    refusedBytes += bytes;
  }

  /** What this round has stored by then, as if nothing more will come. */
  double storedRateSoFar(long atNanos) {
    return (double) storedBytes / Math.max(lengthNanos, atNanos - sinceNanos);
  }

  double refusedRateSoFar() {
    return (double) refusedBytes / lengthNanos;
  }

  /**
   * Call it before noting an answer. Gives the round that has ended, if it stored something.
   *
   * @param longestNanos for the next round, so that one late answer does not blind the door
   */
  @Nullable Round endIfDue(long longestNanos, long nowNanos) {
    double nanos = nowNanos - sinceNanos;
    if (nanos < lengthNanos) return null;
    Round round = null;
    if (storedBytes > 0) {
      long meanNanos = (long) (byteNanos / storedBytes);
      round = new Round(storedBytes / nanos, (storedBytes + refusedBytes) / nanos, meanNanos);
      lengthNanos = Math.max(SHORTEST_NANOS, Math.min(meanNanos, longestNanos));
      usualNanos = Math.min(meanNanos, lastMeanNanos);
      lastMeanNanos = meanNanos;
    }
    sinceNanos = nowNanos;
    byteNanos = storedBytes = refusedBytes = 0;
    return round;
  }
}
