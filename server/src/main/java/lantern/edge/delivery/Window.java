package lantern.edge.delivery;

import java.util.function.LongSupplier;

/**
 * How much of large events may have begun and not yet left the host. A full network may lose
 * nothing until hundreds of transfers share it, so this does not wait for losses. Safe on any
 * thread.
 */
final class Window {
  /** So much starts at once, since it is over before it can silence anyone. */
  static final int HARMLESS_BYTES = 8 << 20;

  /** So much may be under way even while packets are lost. */
  static final int ALWAYS_ALLOWED_BYTES = 1 << 20;

  // For each look, and each round. The first is small, since a queue shows a few looks late.
  private static final double GROWTH_WITH_ROOM = 1.25;
  private static final double GROWTH_WITH_THE_RATE = 1.5;

  /** One rate is clearly above another at this ratio. */
  private static final double CLEARLY = 1.2;

  /** Copies that would take longer to leave are not on their way. */
  private static final int STALLED_SECONDS = 8;

  private final LongSupplier leftBytes;
  private long underWayBytes;
  private long maxBytes = HARMLESS_BYTES;
  private long roundBeganNanos;
  private long roundBytes;
  private double rateAtLastGrowth;

  Window(LongSupplier leftBytes, long nowNanos) {
    this.leftBytes = leftBytes;
    this.roundBeganNanos = nowNanos;
  }

  synchronized boolean isEmpty() {
    return underWayBytes == 0;
  }

  synchronized boolean tryBegin(int bytes) {
    boolean hasRoom = isEmpty() || underWayBytes + bytes <= maxBytes;
    if (hasRoom) underWayBytes += bytes;
    return hasRoom;
  }

  synchronized void cancel(long bytes) {
    underWayBytes -= Math.min(underWayBytes, bytes);
  }

  /** Peers may have a network of their own, so they count only behind a proxy on this host. */
  synchronized void look(Acks peers, Acks viewers, long nowNanos) {
    boolean hasRoom =
        viewers.connections() > 0 ? viewers.prompt() >= viewers.late() : peers.prompt() > 0;
    long left = hasRoom || isEmpty() ? Long.MAX_VALUE : leftBytes.getAsLong();
    if (left == Long.MAX_VALUE) {
      long usedBytes = Math.min(maxBytes, underWayBytes);
      maxBytes = Math.max(HARMLESS_BYTES, (long) (GROWTH_WITH_ROOM * usedBytes));
      rateAtLastGrowth = underWayBytes = 0;
      return;
    }
    roundBytes += left;
    Acks all = peers.plus(viewers);
    if (all.showAQueue() && all.lostShare() > RateLimit.LOST_SHARE) maxBytes = ALWAYS_ALLOWED_BYTES;
    else if (nowNanos - roundBeganNanos >= RateLimit.ROUND_NANOS)
      resize(viewers.late() > 0, nowNanos);
    cancel(left);
  }

  /** It grows only while that makes the host send more, as it does for distant and slow readers. */
  private void resize(boolean isOnItsWay, long nowNanos) {
    double seconds = (nowNanos - roundBeganNanos) / 1e9;
    double rate = roundBytes / seconds;
    roundBeganNanos = nowNanos;
    roundBytes = 0;
    // Such a round began before these copies did.
    if (seconds > 1) return;
    if (maxBytes < HARMLESS_BYTES || underWayBytes < maxBytes / 2) {
      maxBytes = HARMLESS_BYTES;
      rateAtLastGrowth = Math.min(rate, rateAtLastGrowth);
    } else if (rate > CLEARLY * rateAtLastGrowth) {
      maxBytes = (long) (GROWTH_WITH_THE_RATE * maxBytes);
      rateAtLastGrowth = rate;
    }
    boolean isIdling = rate < rateAtLastGrowth / 2 || rate * STALLED_SECONDS < underWayBytes;
    // What has not left went to stalled readers behind a proxy, or that compressed it.
    if (isIdling && !isOnItsWay) cancel(underWayBytes / 2);
  }
}
