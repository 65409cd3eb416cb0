package lantern.storage.index;

import java.time.Duration;
import lantern.base.batch.Batch;
import lantern.base.log.Entry;
import lantern.base.topic.TopicEvent;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the time of a lane's next batch. It stands still while the leader's clock is behind,
 * since searches halve.
 *
 * <p>One leader with a clock that is years ahead must not stop the time for years. So it may fall,
 * but only once all unexpired events have the same time. The oldest unexpired event is then later
 * than any to which the time fell, and a search looks at that one first.
 */
final class BatchTimes {
  /** A clock that is behind by no more than this is waited for. */
  private static final long LEAST_FALL_MILLIS = Duration.ofHours(1).toMillis();

  /** A request that has been waiting may still read what had not expired when it arrived. */
  private static final long SLACK_MILLIS = Duration.ofMinutes(1).toMillis();

  private static final long NEVER = Long.MAX_VALUE;

  private long newestMillis;

  /** No batch after this position has another time. */
  private long stillSincePosition;

  /** By the lane's clock. */
  private long mayFallAtMillis = NEVER;

  /** No batch after that position has a time other than this one. */
  synchronized void standAt(long millis, long position) {
    newestMillis = millis;
    stillSincePosition = position;
    mayFallAtMillis = NEVER;
  }

  synchronized void apply(Entry entry, @Nullable Batch batch) {
    if (batch != null && batch.timeMillis() != newestMillis)
      standAt(batch.timeMillis(), entry.position());
    if (mayFallAtMillis == NEVER && entry.expiredThrough() >= stillSincePosition)
      mayFallAtMillis = entry.clockMillis() + SLACK_MILLIS;
  }

  /**
   * For the batch that follows {@code last}.
   *
   * @param unappliedMillis the time of the batch before it, if that may not have been applied
   */
  synchronized long next(Entry last, long unappliedMillis, long wallMillis) {
    boolean hasMoved = unappliedMillis != TopicEvent.NO_TIME && unappliedMillis != newestMillis;
    if (hasMoved && wallMillis != TopicEvent.NO_TIME) return Math.max(unappliedMillis, wallMillis);
    boolean falls =
        newestMillis - wallMillis > LEAST_FALL_MILLIS && last.clockMillis() >= mayFallAtMillis;
    return falls || wallMillis == TopicEvent.NO_TIME
        ? wallMillis
        : Math.max(newestMillis, wallMillis);
  }
}
