package lantern.replication.wan;

/**
 * The least delay of the last 50 to 100 ms, however few datagrams came. Over equal times, a busy
 * link and a quiet one that share a queue show the same.
 */
final class StandingQueue {
  private long startNanos;
  private long leastNanos;
  private long olderLeastNanos;

  void add(long delayNanos, long nowNanos) {
    if (Math.abs(nowNanos - startNanos) > Gauge.WINDOW_NANOS / 2) {
      olderLeastNanos = leastNanos;
      leastNanos = delayNanos;
      startNanos = nowNanos;
    }
    leastNanos = Math.min(leastNanos, delayNanos);
  }

  long delayNanos() {
    return Math.min(leastNanos, olderLeastNanos);
  }
}
