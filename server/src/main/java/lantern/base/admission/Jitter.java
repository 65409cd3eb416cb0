package lantern.base.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How long a door's answers wait, on average, in queues that come and go.
 *
 * <p>A queue that too much load has built stands, and delays every answer. Waits for busy
 * processors spare some answers, and holding publishes back does not shorten them. A leader reports
 * both as queued, so the door tells them apart by its quickest answers, as CoDel does.
 */
final class Jitter {
  /** The quickest answer is forgotten in about this time. */
  private static final double QUICKEST_NANOS = SECONDS.toNanos(2);

  private static final double AVERAGED_NANOS = SECONDS.toNanos(5);

  private long quickestNanos;
  private boolean isQueueStanding;
  private long nanos;

  /**
   * @param meanNanos of the latest answers
   * @param baseNanos what an answer takes with no queue
   * @param sinceNanos since the last answer, and well under a second
   */
  void noteAnswer(long tookNanos, long meanNanos, long baseNanos, long sinceNanos) {
    quickestNanos += (long) (sinceNanos / QUICKEST_NANOS * (meanNanos - quickestNanos));
    quickestNanos = Math.min(quickestNanos, tookNanos);
    long queueNanos = meanNanos - baseNanos;
    // Every window allows for the least slack anyway.
    long extraNanos = Math.max(0, queueNanos - AdmissionWindow.SLACK_NANOS);
    isQueueStanding = extraNanos > 0 && quickestNanos - baseNanos > queueNanos / 2;
    nanos += (long) (sinceNanos / AVERAGED_NANOS * ((isQueueStanding ? 0 : extraNanos) - nanos));
  }

  long nanos() {
    return nanos;
  }

  /** Even the quickest answers have waited for over half as long as the mean. */
  boolean isQueueStanding() {
    return isQueueStanding;
  }
}
