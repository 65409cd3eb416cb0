package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Bounds a queue behind the doors. A door sees all of a home's lanes together, and may miss that
 * one leader or link is offered too much. The queue refuses a newcomer at once if, at the rate at
 * which it is being served, that would miss its deadline anyway. A queue has such a rate only while
 * it is served and still does not empty, so a burst or a stall is not refused.
 */
final class ProposalQueueLimit {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(500);

  /** One large batch may take all that time, and be followed by a small one. */
  private static final int PERIOD_SERVINGS = 3;

  /** A proposal's turn must come this long before its deadline, since rates vary. */
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(1000);

  private final long periodNanos;
  private boolean isStanding;

  // Of this period.
  private long sinceNanos;
  private long servedBytes;
  private int servings;

  // In bytes a nanosecond, or 0. It takes two, and the higher counts, since a stall makes one
  // period slow.
  private double rate;
  private double earlierRate;

  ProposalQueueLimit() {
    this(PERIOD_NANOS);
  }

  ProposalQueueLimit(long periodNanos) {
    this.periodNanos = periodNanos;
  }

  /** Call it after serving from the queue. Returns whether its rate has been measured anew. */
  boolean noteServed(long bytes, boolean isEmpty, long nowNanos) {
    if (isEmpty) {
      clear();
    } else if (!isStanding) {
      isStanding = true;
      beginPeriod(nowNanos);
    } else {
      servedBytes += bytes;
      if (++servings < PERIOD_SERVINGS || nowNanos - sinceNanos < periodNanos) return false;
      earlierRate = rate;
      rate = (double) servedBytes / (nowNanos - sinceNanos);
      beginPeriod(nowNanos);
      return true;
    }
    return false;
  }

  /** The queue has been emptied. */
  void clear() {
    isStanding = false;
    rate = earlierRate = 0;
  }

  /**
   * @param leftNanos until the newcomer must have left the queue
   */
  boolean refuses(long aheadBytes, long leftNanos) {
    long waitNanos = Math.max(PERIOD_NANOS, leftNanos - MARGIN_NANOS);
    return earlierRate > 0 && aheadBytes > Math.max(rate, earlierRate) * waitNanos;
  }

  private void beginPeriod(long nowNanos) {
    sinceNanos = nowNanos;
    servedBytes = servings = 0;
  }
}
