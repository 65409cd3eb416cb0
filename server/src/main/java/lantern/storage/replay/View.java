package lantern.storage.replay;

import lantern.base.batch.TopicDigest;
import lantern.base.topic.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * A topic and its lane at one moment.
 *
 * @param resetSeq the number of the topic's last reset, or 0
 * @param expiredThrough events through this position have expired, or are lost
 * @param lostThrough events through this position are lost
 * @param runs also names the lane's history: a lane that is replaced gets new ones
 * @param clockMillis the lane's clock
 */
public record View(
    Cursor head,
    long resetSeq,
    long expiredThrough,
    long lostThrough,
    long clockMillis,
    Runs runs,
    KeptData kept) {
  /** The lane's kept values, as they are when asked. */
  public interface KeptData {
    byte @Nullable [] of(TopicDigest topic, long seq, long clockMillis);
  }

  /** {@link #expiredThrough} for a cursor that arrived earlier. */
  long expiredThroughAt(long nanos) {
    return Math.clamp(runs.timeline().expiredThroughAt(nanos), lostThrough, expiredThrough);
  }
}
