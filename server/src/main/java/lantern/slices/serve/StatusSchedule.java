package lantern.slices.serve;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.slices.message.SliceReply.Home;
import lantern.slices.message.SliceReply.Status;
import org.jspecify.annotations.Nullable;

/**
 * Which of a replica's statuses one consumer is sent. A consumer that uses the replica gets them
 * all. One that keeps it as a spare gets one when it asks, or when there is news.
 */
final class StatusSchedule {
  /** Consumers act only on larger differences between replicas. */
  private static final long NOTABLE_LAG_NANOS = MILLISECONDS.toNanos(100);

  /** A consumer that has been paused has not asked, and must not find the link silent. */
  private static final long AT_LEAST_EVERY_NANOS = MILLISECONDS.toNanos(1000);

  private boolean isPolled;

  /** Null while one is owed. */
  private @Nullable Status told;

  private long toldAtNanos;

  void asked(boolean polls) {
    isPolled = polls;
    told = null;
  }

  /** Returns whether this one is to be sent. */
  boolean tryTell(Status status, long nowNanos) {
    boolean isRecent = nowNanos - toldAtNanos < AT_LEAST_EVERY_NANOS;
    if (isPolled && told != null && isRecent && !isNews(status, told)) return false;
    told = status;
    toldAtNanos = nowNanos;
    return true;
  }

  private static boolean isNews(Status now, Status before) {
    return now.fitness() != before.fitness()
        || now.gateways() != before.gateways()
        || !now.electorate().equals(before.electorate())
        || now.homes().entrySet().stream()
            .anyMatch(it -> isNews(it.getValue(), before.homes().get(it.getKey())));
  }

  private static boolean isNews(Home now, @Nullable Home before) {
    return before == null
        || now.isCutOff() != before.isCutOff()
        || now.canPublish() != before.canPublish()
        || now.servedLanes() != before.servedLanes()
        || Math.abs(now.lagNanos() - before.lagNanos()) > NOTABLE_LAG_NANOS;
  }
}
