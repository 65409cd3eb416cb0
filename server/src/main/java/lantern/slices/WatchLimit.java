package lantern.slices;

import java.util.concurrent.atomic.AtomicLong;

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
    return topics.get() < (isResumed ? maxTopics : maxTopics / 3);
  }

  void count(long moreTopics) {
    topics.addAndGet(moreTopics);
  }
}
