package lantern.slices.consume;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whether a stream may wait for a busy client port. Waiting lets the port work off a backlog with
 * no reads. But if some project's viewers want more than the port can write, it would keep every
 * other client behind too. So it may add only so much to the lag: then the stream goes on, and
 * those viewers alone fall back on the log.
 */
final class Pacing {
  private static final long MAX_ADDED_LAG_NANOS = SECONDS.toNanos(1);

  /** With no wait for this long, the next one starts a new spell. */
  private static final long CALM_NANOS = SECONDS.toNanos(1);

  private boolean hasWaited;
  private long waitedAtNanos;

  /** The least since this spell began. */
  private long leastLagNanos;

  private long lagNanos;

  /** Takes how far the stream is behind its source. */
  void noteLag(long nanos, long nowNanos) {
    lagNanos = nanos;
    hasWaited &= nowNanos - waitedAtNanos < CALM_NANOS;
    leastLagNanos = hasWaited ? Math.min(leastLagNanos, nanos) : nanos;
  }

  /** Call it while the port is busy. */
  boolean tryWait(long nowNanos) {
    hasWaited = true;
    waitedAtNanos = nowNanos;
    return lagNanos - leastLagNanos < MAX_ADDED_LAG_NANOS;
  }
}
