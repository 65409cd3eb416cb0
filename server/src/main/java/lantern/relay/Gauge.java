package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.peer.Link;

/**
 * Watches a subscription that crosses regions. Caps are not announced, so it judges by delay and
 * progress: a link is full when entries wait for it round after round, and it neither speeds up nor
 * works the wait off.
 */
final class Gauge {
  /** A wait shorter than this is noise. */
  static final long QUEUED_NANOS = MILLISECONDS.toNanos(200);

  /** One lost packet can cause this wait, and a move to a cold link causes a longer one. */
  private static final long BEARABLE_NANOS = MILLISECONDS.toNanos(500);

  private static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(700);
  private static final long MIN_ROUND_NANOS = MILLISECONDS.toNanos(300);
  private static final long MAX_ROUND_NANOS = SECONDS.toNanos(5);
  private static final long STRAIN_LASTS_NANOS = SECONDS.toNanos(3);
  private static final double STRIKES_WHEN_FULL = 1.5;

  /** On a full link TCP stalls and then bursts, so one good round proves little. */
  private static final double FORGIVEN_A_ROUND = 0.15;

  private static final long UNMEASURED = Long.MAX_VALUE;

  private long roundStartNanos;
  private long roundBytes;
  private long roundDelayNanos = UNMEASURED;
  private long lastRoundDelayNanos;
  private long latestDelayNanos;
  private long leastDelayNanos = UNMEASURED;
  private double peakBytesPerNano;
  private double strikes;
  private long strainedUntilNanos = Long.MIN_VALUE;

  Gauge(long nowNanos) {
    this.roundStartNanos = nowNanos;
  }

  /** The shortest time in which a link's rate shows. */
  static long shortRoundNanos(Link link) {
    return Math.max(MIN_ROUND_NANOS, link.roundTripNanos());
  }

  void sample(Link link, long bytes, long backlogNanos, long nowNanos) {
    latestDelayNanos = Math.max(0, link.queueDelayNanos()) + backlogNanos;
    roundDelayNanos = Math.min(roundDelayNanos, latestDelayNanos);
    if (bytes > 0) leastDelayNanos = Math.min(leastDelayNanos, latestDelayNanos);
    roundBytes += bytes;
    if (latestDelayNanos > QUEUED_NANOS) strainedUntilNanos = nowNanos + STRAIN_LASTS_NANOS;
  }

  void tend(Link link, long nowNanos) {
    long elapsedNanos = nowNanos - roundStartNanos;
    if (elapsedNanos < roundNanos(link)) return;
    long delayNanos =
        roundDelayNanos == UNMEASURED ? latestDelayNanos + elapsedNanos : roundDelayNanos;
    double bytesPerNano = (double) roundBytes / elapsedNanos;
    boolean speedsUp = 3 * bytesPerNano > 4 * peakBytesPerNano;
    boolean worksOff = lastRoundDelayNanos - delayNanos > Math.min(delayNanos, elapsedNanos) / 3;
    if (delayNanos < BEARABLE_NANOS || worksOff) strikes = Math.max(0, strikes - FORGIVEN_A_ROUND);
    else if (!speedsUp) strikes += roundBytes > 0 && delayNanos > LONG_WAIT_NANOS ? 2 : 1;
    strikes = Math.min(strikes, 2 * STRIKES_WHEN_FULL);
    peakBytesPerNano = Math.max(bytesPerNano, 0.9 * peakBytesPerNano);
    if (roundDelayNanos == UNMEASURED) latestDelayNanos = delayNanos;
    lastRoundDelayNanos = delayNanos;
    skipRound(nowNanos);
  }

  /** Starts a new round, and draws nothing from the present one. */
  void skipRound(long nowNanos) {
    roundStartNanos = nowNanos;
    roundBytes = 0;
    roundDelayNanos = UNMEASURED;
  }

  /** Entries have had to wait lately. */
  boolean isStrained(long nowNanos) {
    return nowNanos < strainedUntilNanos;
  }

  boolean isFull() {
    return strikes >= STRIKES_WHEN_FULL;
  }

  /**
   * A wait that the lane brought with it is not this link's doing, and another move would cost
   * another slow start. So the longer that is, the longer the link has to show what it can do.
   */
  private long roundNanos(Link link) {
    long patienceNanos = Math.min(leastDelayNanos / 2, MAX_ROUND_NANOS);
    return Math.max(shortRoundNanos(link), leastDelayNanos == UNMEASURED ? 0 : patienceNanos);
  }
}
