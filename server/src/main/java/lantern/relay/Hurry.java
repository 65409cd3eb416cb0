package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whether a link between regions should put throughput before delay. TCP takes each lost packet for
 * a full link, and over a long one a few in ten thousand hold it below a lane's rate for good. So
 * the sender hurries while entries wait in its log, unless it already sends twice what is written.
 */
final class Hurry {
  private static final long BEHIND_NANOS = MILLISECONDS.toNanos(200);

  /** Enough round trips for a change to show. */
  private static final long REVIEW_NANOS = SECONDS.toNanos(2);

  private boolean isOn;
  private long lastBacklogNanos;
  private long reviewedAtNanos;

  boolean review(long backlogNanos, long nowNanos) {
    long elapsedNanos = nowNanos - reviewedAtNanos;
    boolean wasBehind = lastBacklogNanos > BEHIND_NANOS;
    if (wasBehind && elapsedNanos < REVIEW_NANOS) return isOn;
    boolean gains = wasBehind && lastBacklogNanos - backlogNanos > elapsedNanos;
    isOn = backlogNanos > BEHIND_NANOS && !gains;
    lastBacklogNanos = backlogNanos;
    reviewedAtNanos = nowNanos;
    return isOn;
  }
}
