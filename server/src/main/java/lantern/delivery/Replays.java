package lantern.delivery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import lantern.topic.Topics;

/**
 * Shares out reads of the stored events among the sessions that are behind their feeds' tails. Any
 * number may wait at once, since reads that wait together share their work. What is bounded is the
 * pages that have come and are not yet sent. Those of sessions whose sockets are full are parked,
 * in a budget of their own, so that slow readers hold up nobody else's reads.
 */
final class Replays {

  private final Topics topics;
  private final Inbox inbox;
  private final long heldMaxBytes;
  private final ArrayDeque<Paging> waiting = new ArrayDeque<>();
  private List<Subscription> postponed = new ArrayList<>();
  private long heldBytes;
  private long parkedBytes;

  Replays(Topics topics, Inbox inbox, long heldMaxBytes) {
    this.heldMaxBytes = heldMaxBytes;
    this.topics = topics;
    this.inbox = inbox;
  }

  void enqueue(Paging session) {
    waiting.addLast(session);
  }

  /** Stops well short of the limit, to leave room for the reads that are under way. */
  boolean canStart() {
    return !waiting.isEmpty() && heldBytes <= heldMaxBytes / 8;
  }

  /** Lets that many sessions start their reads, the longest waiting first. */
  void start(int sessions) {
    for (int i = 0; i < sessions && canStart(); i++) waiting.removeFirst().startReads();
  }

  void read(Subscription subscription, Topics.Read read) {
    topics.read(read, page -> inbox.add(_ -> subscription.receive(page)));
  }

  /** Whether another page may be kept. If not, it had better be read again later. */
  boolean hasRoom(boolean isParked) {
    return isParked ? parkedBytes < heldMaxBytes / 2 : heldBytes < heldMaxBytes;
  }

  /**
   * Counts more bytes of pages, or fewer.
   *
   * @param longBytes those in long pages. A short page may be waiting for its session's other
   *     pages, so it must not hold those back.
   */
  void count(long bytes, long longBytes, boolean isParked) {
    if (isParked) {
      parkedBytes += bytes;
    } else {
      heldBytes += bytes;
      if (longBytes != 0) topics.backlog(longBytes);
    }
  }

  /** For a read that brought nothing: asking again at once would only spin. */
  void postpone(Subscription subscription) {
    postponed.add(subscription);
  }

  void retryPostponed() {
    if (postponed.isEmpty()) return;
    var due = postponed;
    postponed = new ArrayList<>();
    due.forEach(Subscription::retry);
  }
}
