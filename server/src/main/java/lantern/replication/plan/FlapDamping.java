package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The price of moving a lane onto a link that has lately failed. As in BGP's route flap damping, it
 * grows with each failure and fades while the link works.
 */
final class FlapDamping {
  private static final double FIRST_MILLIS = 400;
  private static final double MAX_MILLIS = 100_000;
  private static final double GROWTH = 4;
  private static final long MEMORY_NANOS = SECONDS.toNanos(5);

  private final Average priceMillis;
  private boolean isUp;
  private boolean wasEverUp;
  private long failedAtNanos;
  private long excusedAtNanos;

  FlapDamping(long nowNanos) {
    this.priceMillis = new Average(MEMORY_NANOS, 0, nowNanos);
    this.excusedAtNanos = nowNanos;
    this.failedAtNanos = nowNanos - MEMORY_NANOS;
  }

  /** How long it has been down while both its regions were heard in other ways. */
  double downMillis(long nowNanos) {
    return (nowNanos - excusedAtNanos) / 1e6;
  }

  boolean isUp() {
    return isUp;
  }

  /** Infinite while the link is down. */
  double priceMillis() {
    return isUp ? priceMillis.value() : Double.POSITIVE_INFINITY;
  }

  void observe(boolean isUp, boolean endsAreHeard, long nowNanos) {
    if (isUp || !endsAreHeard) excusedAtNanos = nowNanos;
    this.isUp = isUp;
    wasEverUp |= isUp;
    priceMillis.add(isUp ? 0 : priceMillis.value(), nowNanos);
    if (!isUp && wasEverUp) failed(nowNanos);
  }

  /** One failure shows in several lanes and reports, which count once. */
  void failed(long nowNanos) {
    if (nowNanos - failedAtNanos > MEMORY_NANOS / 2) {
      double old = priceMillis.value();
      priceMillis.raise(Math.clamp(GROWTH * old, FIRST_MILLIS, MAX_MILLIS) - old);
    }
    failedAtNanos = nowNanos;
  }
}
