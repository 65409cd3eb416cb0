package lantern.remote;

import java.util.ArrayDeque;
import lantern.topic.Topics;
import lantern.topic.Topics.Page;

/**
 * One gateway's reads at its replica. Many run at once, since reads that wait together share their
 * work. Pages that come faster than the link takes them are dropped, and read again fewer at a
 * time.
 */
final class PageQueue {
  private static final int MAX_READS = 250_000;
  private static final int MAX_WINDOW = 1 << 16;
  private static final int MAX_HELD_BYTES = 16 << 20;

  private record Held(long readId, Page page) {}

  private final Topics topics;
  private final Inbox inbox;
  private final ArrayDeque<Request.Read> waiting = new ArrayDeque<>();
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** The gateway has more pages than it can send. */
  boolean isPaused;

  private long heldBytes;
  private int running;
  private int window = MAX_WINDOW;

  PageQueue(Topics topics, Inbox inbox) {
    this.topics = topics;
    this.inbox = inbox;
  }

  /** False if too many wait. */
  boolean offer(Request.Read request) {
    return waiting.size() + running + held.size() < MAX_READS && waiting.add(request);
  }

  boolean canStart() {
    return !waiting.isEmpty() && running < window && heldBytes < MAX_HELD_BYTES / 2;
  }

  void startReads(int atMost) {
    for (int i = 0; i < atMost && canStart(); i++) {
      var request = waiting.removeFirst();
      running++;
      topics.read(request.read(), page -> inbox.add(_ -> hold(request, page)));
    }
  }

  boolean hasNext() {
    return !held.isEmpty() && !isPaused;
  }

  Reply next() {
    var next = held.removeFirst();
    heldBytes -= next.page.heapBytes();
    return Reply.to(next.readId, next.page);
  }

  /** Reads that are running are still answered, and the gateway ignores that. */
  void clear() {
    waiting.clear();
    held.clear();
    heldBytes = 0;
  }

  private void hold(Request.Read request, Page page) {
    running--;
    if (heldBytes < MAX_HELD_BYTES || page.heapBytes() == 0) {
      if (held.isEmpty()) window = Math.min(MAX_WINDOW, window + 1);
      held.add(new Held(request.id(), page));
      heldBytes += page.heapBytes();
      return;
    }
    window = Math.clamp(MAX_HELD_BYTES / 2 / page.heapBytes(), 1, window);
    // The cursor was good, and must not expire for having waited here.
    var read = request.read();
    var again =
        new Topics.Read(
            read.topic(), read.after(), read.maxEvents(), read.maxBytes(), true, read.asker());
    waiting.addFirst(new Request.Read(request.id(), again));
  }
}
