package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Supplier;

/**
 * The viewers' part of the host's network, which all delivery threads share. Peers' traffic is
 * never held back, so it has whatever room it needs, and viewers get what is left without losses.
 *
 * <p>It goes by the kernel's counts for the whole host. Those are the same under any congestion
 * control, and take in a proxy on the same host. Safe on any thread.
 */
public final class Uplink {
  private static final System.Logger LOG = System.getLogger(Uplink.class.getName());

  /** So much of large events starts at once, since it is over before it can silence anyone. */
  static final int HARMLESS_BYTES = 8 << 20;

  /** So much may be under way even while packets are lost. */
  static final int ALWAYS_ALLOWED_BYTES = 1 << 20;

  private static final double WINDOW_GROWTH = 1.5;

  /** One rate is clearly above another at this ratio. */
  private static final double CLEARLY = 1.2;

  /** Copies that would take longer to leave are not on their way. */
  private static final int STALLED_SECONDS = 8;

  /** Two ticks, of which the second may come a little early. */
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(190);

  /** A look takes about a millisecond, so a steady load that loses nothing gets few. */
  private static final long CALM_ROUND_NANOS = MILLISECONDS.toNanos(990);

  // While large events wait for others to leave, it looks after this time, or after so much began.
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(20);
  private static final int LOOK_BYTES = HARMLESS_BYTES / 2;

  /** Viewers who were sent less since the last look fill no network, so it is not worth another. */
  private static final int WORTH_A_LOOK_BYTES = 32 << 10;

  /** What was not sent in time may be made up for in a burst of this length. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(15);

  private final Supplier<SentTraffic> sinceLastLook;
  private final RateLimit limit = new RateLimit();
  private volatile boolean isLimited;

  /** When all that has been let through will have been paid for, at the limit. */
  private long paidNanos;

  /** Of large events, what has begun and not yet left the host, and how much that may be. */
  private long underWayBytes;

  private long windowBytes = HARMLESS_BYTES;

  private long lookedNanos;

  /** Of large events, since the last look. */
  private long begunBytes;

  private long roundBeganNanos;
  private SentTraffic round = SentTraffic.NONE;

  // To this process's viewers: in this round, and for each second of the last.
  private long deliveredBytes;
  private double deliveredRate;

  private boolean hasHeldBack;
  private boolean isWindowFull;
  private boolean wasWindowFull;
  private double rateAtLastGrowth;

  /**
   * @param sinceLastLook is called by one thread at a time
   */
  public Uplink(Supplier<SentTraffic> sinceLastLook, long nowNanos) {
    this.sinceLastLook = sinceLastLook;
    this.paidNanos = this.lookedNanos = this.roundBeganNanos = nowNanos;
  }

  boolean isLimited() {
    return isLimited;
  }

  /**
   * Each thread calls it once a tick.
   *
   * @param bytes that it has delivered since its last call
   * @param isHoldingBack some viewer has waited for the limit since then
   */
  synchronized void tick(long bytes, boolean isHoldingBack, long nowNanos) {
    deliveredBytes += bytes;
    hasHeldBack |= isHoldingBack;
    if (isRoundOver(nowNanos - roundBeganNanos)) endRound(nowNanos);
  }

  private boolean isRoundOver(long nanos) {
    if (nanos < ROUND_NANOS) return false;
    if (isLimited || limit.isLosing() || isWindowFull || wasWindowFull) return true;
    if (windowBytes < HARMLESS_BYTES) return true;
    return deliveredBytes >= WORTH_A_LOOK_BYTES
        && (nanos >= CALM_ROUND_NANOS || deliveredBytes * 1e9 / nanos > CLEARLY * deliveredRate);
  }

  /** Takes bytes from the limit, or gives them back. Returns when the caller may take more. */
  synchronized long charge(long bytes, long nowNanos) {
    if (nowNanos - paidNanos > BURST_NANOS || !isLimited) paidNanos = nowNanos - BURST_NANOS;
    paidNanos += (long) (bytes * 1e9 / limit.bytesPerSecond());
    return paidNanos;
  }

  /** Whether one more copy of a large event may begin. */
  synchronized boolean tryBegin(int bytes, long nowNanos) {
    boolean mayLook = nowNanos - lookedNanos >= LOOK_NANOS || begunBytes >= LOOK_BYTES;
    if (mayLook && !hasRoomFor(bytes)) look(nowNanos);
    if (!hasRoomFor(bytes)) {
      isWindowFull = true;
      return false;
    }
    underWayBytes += bytes;
    begunBytes += bytes;
    return true;
  }

  /** For a copy that will not be sent after all. */
  synchronized void cancel(int bytes) {
    underWayBytes = Math.max(0, underWayBytes - bytes);
  }

  private boolean hasRoomFor(int bytes) {
    return underWayBytes == 0 || underWayBytes + bytes <= windowBytes;
  }

  private void look(long nowNanos) {
    SentTraffic traffic = sinceLastLook.get();
    lookedNanos = nowNanos;
    begunBytes = 0;
    round = round.plus(traffic);
    underWayBytes = Math.max(0, underWayBytes - traffic.carriedBytes());
  }

  private void endRound(long nowNanos) {
    look(nowNanos);
    double seconds = (nowNanos - roundBeganNanos) / 1e9;
    deliveredRate = deliveredBytes / seconds;
    limit.endRound(
        round, seconds, deliveredRate, hasHeldBack, underWayBytes > 2 * ALWAYS_ALLOWED_BYTES);
    setLimited(limit.bytesPerSecond() != RateLimit.NONE, seconds);
    resizeWindow(round.bytes() / seconds);
    roundBeganNanos = nowNanos;
    round = SentTraffic.NONE;
    deliveredBytes = 0;
    wasWindowFull = isWindowFull;
    hasHeldBack = isWindowFull = false;
  }

  private void setLimited(boolean isNow, double seconds) {
    if (isNow && !isLimited) {
      LOG.log(
          System.Logger.Level.WARNING,
          "holding viewers back: this host sends {0} Mbit/s, and loses {1}% of its packets",
          Math.round(round.bytes() * 8e-6 / seconds),
          Math.round(100 * round.lostShare()));
    } else if (isLimited && !isNow) {
      LOG.log(System.Logger.Level.INFO, "no longer holding viewers back");
    }
    isLimited = isNow;
  }

  /**
   * A full network may lose nothing until hundreds of transfers share it. So the window grows only
   * while that makes the host send more, as it does for distant and slow readers.
   */
  private void resizeWindow(double sentRate) {
    if (limit.isLosing()) {
      windowBytes = ALWAYS_ALLOWED_BYTES;
      return;
    }
    if (windowBytes < HARMLESS_BYTES) {
      windowBytes *= 2;
    } else if (!isWindowFull) {
      underWayBytes /= 2;
      windowBytes = Math.max(HARMLESS_BYTES, windowBytes / 2);
      rateAtLastGrowth = 0;
    } else if (wasWindowFull && sentRate >= CLEARLY * rateAtLastGrowth) {
      windowBytes = (long) (WINDOW_GROWTH * windowBytes);
      rateAtLastGrowth = sentRate;
    } else if (wasWindowFull && isIdling(sentRate)) {
      // What has not left went to stalled readers, or was compressed.
      underWayBytes /= 2;
    }
  }

  private boolean isIdling(double sentRate) {
    return CLEARLY * sentRate < rateAtLastGrowth || sentRate * STALLED_SECONDS < underWayBytes;
  }
}
