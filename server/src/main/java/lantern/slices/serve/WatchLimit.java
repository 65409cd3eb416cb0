package lantern.slices.serve;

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

  public boolean hasRoom(boolean isResumed) {
    return isResumed ? topics.get() < maxTopics : left() > 0;
  }

  /**
   * For a new topic of a gateway that has so many. Gateways stop their largest users well before
   * this, so it refuses only those that heard too late, or that do not share their room out.
   */
  boolean admits(int ownTopics) {
    return Shares.admits(ownTopics, left()) || left() > reserve() / 4;
  }

  /**
   * What each gateway may share out. A user counts apart on each, so through several it could take
   * nearly all. The reserve is therefore offered in parts so small that one user, with eight on
   * every gateway, has a quarter of it.
   */
  public long roomToShare(int gateways) {
    long left = left();
    return Math.max(left - reserve(), Math.min(left, reserve()) / 32 / Math.max(1, gateways));
  }

  private long left() {
    return maxTopics / 3 - topics.get();
  }

  private long reserve() {
    return maxTopics / 3 / 16;
  }

  public void count(long moreTopics) {
    topics.addAndGet(moreTopics);
  }
}
