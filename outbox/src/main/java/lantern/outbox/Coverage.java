package lantern.outbox;

import java.time.Duration;

/**
 * The time as of which a {@link Backlog} has been told of every row. A full scan sets it. Polls see
 * only new rows, so they move it on only while nothing has been dropped since that scan began.
 *
 * <p>Times are nanoseconds since the backlog was made. Guarded by that backlog.
 */
final class Coverage {
  /** Stands for any time before the backlog was made, so a row of this date may have any age. */
  static final long UNKNOWN = 0;

  static final Duration CURRENT_FOR = Duration.ofSeconds(2);
  private static final long NEVER = Long.MAX_VALUE;

  private long completeNanos = UNKNOWN;
  private long firstPollEndedNanos = NEVER;
  private long lastPollBeganNanos;
  private long droppedNanos = UNKNOWN;
  private boolean scanned;
  private boolean unbroken;

  /** Every row that was committed before this time has been offered, and kept. */
  long completeNanos() {
    return completeNanos;
  }

  void dropped(long nowNanos) {
    droppedNanos = nowNanos;
    unbroken = false;
  }

  void polled(long beganNanos, boolean isWhole, long nowNanos) {
    firstPollEndedNanos = Math.min(firstPollEndedNanos, nowNanos);
    lastPollBeganNanos = beganNanos;
    if (unbroken && isWhole) completeNanos = Math.max(completeNanos, beganNanos);
  }

  void scanned(long beganNanos) {
    // Neither would have seen a row that was committed between the scan and the first poll.
    if (beganNanos < firstPollEndedNanos) return;
    scanned = true;
    if (beganNanos <= droppedNanos) return;
    unbroken = true;
    completeNanos = Math.max(completeNanos, beganNanos);
  }

  boolean needsScan() {
    return !unbroken && firstPollEndedNanos != NEVER;
  }

  boolean wasScanned() {
    return scanned;
  }

  /** Whether the outbox has been scanned, and polled just now. */
  boolean isCurrent(long nowNanos) {
    return scanned && nowNanos - lastPollBeganNanos < CURRENT_FOR.toNanos();
  }
}
