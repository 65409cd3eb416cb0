package lantern.edge.delivery;

import java.util.HashMap;
import java.util.Map;
import lantern.base.topic.Topics;
import org.jspecify.annotations.Nullable;

/**
 * Shares out reads of the stored events among the sessions that are behind their feeds' tails. Any
 * number may wait at once, since reads that wait together share their work. What is bounded is the
 * pages that have come and are not yet sent.
 *
 * <p>Two kinds of page have budgets of their own, so that nobody is held up by another's replay:
 * those of sessions whose sockets are full, which are parked, and those of projects that hold few.
 */
final class Replays {
  private final Topics topics;
  private final Inbox inbox;
  private final long heldMaxBytes;
  private final Rota<Paging> waiting = new Rota<>();
  private final Map<String, Long> heldByProject = new HashMap<>();
  private long heldBytes;

  /** Of those, the bytes of projects that hold few. */
  private long lightBytes;

  private long parkedBytes;

  Replays(Topics topics, Inbox inbox, long maxBytes) {
    // Parked pages may take half as much again, and light projects a quarter.
    this.heldMaxBytes = maxBytes * 4 / 7;
    this.topics = topics;
    this.inbox = inbox;
  }

  void enqueue(String project, Paging session) {
    waiting.add(project, session);
  }

  boolean canStart() {
    return nextProject() != null;
  }

  /** Lets that many sessions start their reads. */
  void start(int sessions) {
    for (int i = 0; i < sessions && nextProject() instanceof String project; i++) {
      waiting.take(project).startReads();
    }
  }

  void read(Subscription subscription, Topics.Read read) {
    topics.read(read, page -> handOver(page, subscription));
  }

  /** On the source's thread, which must see the page counted however long this one is away. */
  private void handOver(Topics.Page page, Subscription subscription) {
    long bytes = page.heapBytes();
    topics.backlog(bytes);
    inbox.add(
        _ -> {
          subscription.receive(page);
          topics.backlog(-bytes);
        });
  }

  /** Whether another page may be kept. If not, it had better be read again later. */
  boolean hasRoom(String project, boolean isParked) {
    if (isParked) return parkedBytes < heldMaxBytes / 2;
    return heldBytes < heldMaxBytes || (isLight(project) && lightBytes < heldMaxBytes / 4);
  }

  /**
   * Counts more bytes of pages, or fewer.
   *
   * @param longBytes those in long pages. A short page may be waiting for its session's other
   *     pages, so it must not hold those back.
   */
  void count(String project, long bytes, long longBytes, boolean isParked) {
    if (isParked) {
      parkedBytes += bytes;
      return;
    }
    long before = heldByProject.getOrDefault(project, 0L);
    heldByProject.compute(project, (_, _) -> before + bytes == 0 ? null : before + bytes);
    heldBytes += bytes;
    lightBytes += (isLight(before + bytes) ? before + bytes : 0) - (isLight(before) ? before : 0);
    if (longBytes != 0) topics.backlog(longBytes);
  }

  /** Reads stop well short of the limit, to leave room for those that are under way. */
  private @Nullable String nextProject() {
    if (waiting.isEmpty() || lightBytes > heldMaxBytes / 8) return null;
    return waiting.next(project -> heldBytes <= heldMaxBytes / 8 || isLight(project));
  }

  private boolean isLight(String project) {
    return isLight(heldByProject.getOrDefault(project, 0L));
  }

  private boolean isLight(long projectBytes) {
    return projectBytes <= heldMaxBytes / 64;
  }
}
