package lantern.client;

/**
 * Spaces one home's requests out by a token's limits, for a while after one was refused for them.
 * Refusals and their waits would leave much of the limit unused. It is of no use behind a balancer,
 * where each server counts for itself.
 */
final class RequestPace {
  /** A replica lets a user be this far ahead of its token's limits. */
  static final double BURST_MILLIS = 1_000;

  /** The last request may have been slower on its way than the next. */
  private static final double MARGIN_MILLIS = 50;

  private static final long PACED_FOR_MILLIS = 60_000;

  private double paidAtMillis = Double.NEGATIVE_INFINITY;
  private long untilMillis = Long.MIN_VALUE;

  synchronized void refused(long nowMillis) {
    paidAtMillis = Math.max(paidAtMillis, nowMillis + BURST_MILLIS);
    untilMillis = nowMillis + PACED_FOR_MILLIS;
  }

  /** Books a request that takes so much of the limits, and says how long it must wait. */
  synchronized long waitMillis(double costMillis, long nowMillis) {
    if (nowMillis > untilMillis) return 0;
    double due = paidAtMillis + costMillis - BURST_MILLIS + MARGIN_MILLIS;
    double startMillis = Math.max((double) nowMillis, due);
    paidAtMillis = Math.max(paidAtMillis, startMillis) + costMillis;
    return (long) (startMillis - nowMillis);
  }
}
