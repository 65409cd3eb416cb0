package lantern.node.net;

import static java.util.concurrent.TimeUnit.MINUTES;

/**
 * Whether a trial has lately shown that UDP alone is limited on the way to a region. Such a limit
 * is usually shared by the region's replicas, and outlasts the load that met it.
 */
final class Policing {
  private static final long MEMORY_NANOS = MINUTES.toNanos(30);

  private long untilNanos;

  Policing(long nowNanos) {
    this.untilNanos = nowNanos;
  }

  void shown(long nowNanos) {
    untilNanos = nowNanos + MEMORY_NANOS;
  }

  boolean isKnown(long nowNanos) {
    return nowNanos - untilNanos < 0;
  }
}
