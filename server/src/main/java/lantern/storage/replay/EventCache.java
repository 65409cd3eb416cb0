package lantern.storage.replay;

import java.util.Arrays;
import lantern.base.batch.TopicDigest;
import lantern.base.topic.TopicEvent;
import org.jspecify.annotations.Nullable;

/**
 * Decompressed events of the topics that several reads ask for, so that their viewers share the
 * work. Most topics have one viewer, and keeping their events would cost more than reading them.
 *
 * <p>All replay threads share it. A slot holds an immutable record that is checked before it is
 * used, so looking needs no lock.
 */
final class EventCache {
  private static final int SLOTS = 1 << 15;

  /** What the heap spends on an event besides its data. */
  private static final int OVERHEAD_BYTES = 96;

  record Cached(Object history, TopicEvent event, long position) {}

  private final long[] askedFor = new long[SLOTS];
  private final @Nullable Cached[] slots = new Cached[SLOTS];
  private final long maxBytes;
  private int users;
  private int evictionHand;
  private long bytes;

  EventCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized void addUser() {
    users++;
  }

  /** The last to leave empties it. */
  synchronized void removeUser() {
    if (--users > 0) return;
    Arrays.fill(slots, null);
    Arrays.fill(askedFor, 0);
    bytes = 0;
  }

  /** Notes a read of a topic, and says whether there was another a short while ago. */
  boolean isShared(TopicDigest topic) {
    int slot = slotOf(topic, 0);
    boolean wasAskedFor = askedFor[slot] == topic.high();
    askedFor[slot] = topic.high();
    return wasAskedFor;
  }

  /** The event that a page needs next. */
  @Nullable Cached next(OpenPage page) {
    if (!page.isShared) return null;
    var cached = slots[slotOf(page.topic, page.nextSeq())];
    boolean isIt =
        cached != null
            && cached.event.seq() == page.nextSeq()
            && cached.history.equals(page.view.runs().identity())
            && cached.event.topic().equals(page.request.read().topic());
    return isIt ? cached : null;
  }

  void put(OpenPage reader, TopicEvent event, long position) {
    if (!reader.isShared) return;
    var cached = new Cached(reader.view.runs().identity(), event, position);
    put(slotOf(reader.topic, event.seq()), cached);
  }

  private synchronized void put(int slot, Cached cached) {
    bytes += weight(cached.event);
    while (bytes > maxBytes) {
      evict(evictionHand);
      evictionHand = (evictionHand + 1) % SLOTS;
    }
    evict(slot);
    slots[slot] = cached;
  }

  private static int weight(TopicEvent event) {
    return event.data().length + OVERHEAD_BYTES;
  }

  private void evict(int slot) {
    if (slots[slot] instanceof Cached old) bytes -= weight(old.event);
    slots[slot] = null;
  }

  /** A topic's events lie side by side, so they never push each other out. */
  private static int slotOf(TopicDigest topic, long seq) {
    return (int) (topic.high() + seq) & (SLOTS - 1);
  }
}
