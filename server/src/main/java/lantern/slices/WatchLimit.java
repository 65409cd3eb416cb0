package lantern.slices;

import java.util.concurrent.atomic.AtomicLong;
import lantern.base.fairness.Shares;

/**
 * Bounds the topics in a replica's watch tables. New topics may fill only a third of the room. The
 * rest is for gateways that bring theirs from another replica, so that a move takes topics from
 * nobody. Safe on any thread.
 */
public final class WatchLimit {
  private final long maxTopics;
  private final AtomicLong topics = new AtomicLong();

  public WatchLimit(long maxTopics) {
    this.maxTopics = maxTopics;
  }

  boolean hasRoom(boolean isResumed) {
    return isResumed ? topics.get() < maxTopics : roomFor(0) > 0;
  }

  /** For new topics of a gateway that has so many. Whichever has most runs out first. */
  long roomFor(int ownTopics) {
    return Shares.leftFor(ownTopics, maxTopics / 3 - topics.get());
  }

  void count(long moreTopics) {
    topics.addAndGet(moreTopics);
  }
}
