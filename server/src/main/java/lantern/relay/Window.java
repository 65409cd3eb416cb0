package lantern.relay;

import lantern.peer.Link;

/**
 * Sizes the credit of a subscription that crosses regions. It follows the lane's rate, so that a
 * backlog stays in the sender's log, where it can be had by another route, and not in a socket.
 */
final class Window {
  private static final long MAX_BYTES = 8 << 20;
  private static final long CLEAR_MIN_BYTES = 256 << 10;
  private static final long QUEUED_MIN_BYTES = 32 << 10;

  private long roundStartNanos;
  private long roundBytes;
  private long lastRoundBytes;
  private boolean socketQueues;

  /** Starts on a new link, and expects the lane to be as busy as it was. */
  void restart(long nowNanos) {
    skipRound(nowNanos);
    socketQueues = false;
  }

  void sample(Link link, long bytes) {
    socketQueues = link.queueDelayNanos() > Gauge.QUEUED_NANOS;
    roundBytes += bytes;
  }

  void tend(Link link, long nowNanos) {
    if (nowNanos - roundStartNanos < Gauge.shortRoundNanos(link)) return;
    if (roundBytes > 0) lastRoundBytes = roundBytes;
    skipRound(nowNanos);
  }

  void skipRound(long nowNanos) {
    roundStartNanos = nowNanos;
    roundBytes = 0;
  }

  long bytes() {
    long bytes = Math.max(roundBytes, lastRoundBytes);
    return socketQueues
        ? Math.clamp(2 * bytes, QUEUED_MIN_BYTES, MAX_BYTES)
        : Math.clamp(4 * bytes, CLEAR_MIN_BYTES, MAX_BYTES);
  }
}
