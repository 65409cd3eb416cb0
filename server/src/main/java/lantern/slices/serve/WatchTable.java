package lantern.slices.serve;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;

/**
 * Which gateways watch which of a lane's topics. A gateway is a small number, its seat. The table
 * is one array with linear probing, so a lookup is one cache miss and the collector has nothing to
 * trace. A slot is a topic's whole digest and then a bit for each seat; one with no bit is free.
 */
final class WatchTable {
  private static final int DIGEST_WORDS = 2;
  private static final int MIN_SLOTS = 16;

  private int slots = MIN_SLOTS;
  private int slotWords = DIGEST_WORDS + 1;
  private long[] words = new long[slots * slotWords];
  private int size;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings({"UnusedVariable", "FieldCanBeLocal"})
  private long prefetched;

  /** How many topics someone watches. */
  int size() {
    return size;
  }

  boolean contains(TopicDigest topic) {
    return !isFree(find(topic.high(), topic.low()));
  }

  /** False if that seat had the topic already. */
  boolean add(TopicDigest topic, int slot) {
    if (wordOf(slot) >= slotWords) resize(slots, wordOf(slot) + 1);
    if (size >= slots / 3 * 2) resize(slots * 2, slotWords);
    int at = find(topic.high(), topic.low());
    if (has(at, slot)) return false;
    if (isFree(at)) size++;
    words[at] = topic.high();
    words[at + 1] = topic.low();
    words[at + wordOf(slot)] |= 1L << slot;
    return true;
  }

  /** False if that seat did not have the topic. */
  boolean remove(TopicDigest topic, int slot) {
    return clear(find(topic.high(), topic.low()), slot);
  }

  void removeAll(int slot) {
    for (int at = 0; at < words.length; ) {
      // A later topic may have moved into a slot that was freed.
      if (!clear(at, slot)) at += slotWords;
    }
    int needed = Math.max(MIN_SLOTS, Integer.highestOneBit(size) * 4);
    if (needed < slots / 2) resize(needed, slotWords);
  }

  /** Says what is about to be looked up, so that the CPU's cache misses overlap. */
  void prefetch(List<Batch.Group> groups) {
    long sum = 0;
    for (int i = 0; i < groups.size(); i++)
      sum += words[home(groups.get(i).topic().high()) + DIGEST_WORDS];
    prefetched = sum;
  }

  /** Replaces the contents of {@code slots} with those that watch the topic. */
  void watchersOf(TopicDigest topic, IntList slots) {
    slots.clear();
    int at = find(topic.high(), topic.low());
    for (int word = DIGEST_WORDS; word < slotWords; word++) {
      for (long bits = words[at + word]; bits != 0; bits &= bits - 1) {
        slots.add((word - DIGEST_WORDS) * Long.SIZE + Long.numberOfTrailingZeros(bits));
      }
    }
  }

  /** Where the topic's slot starts, or else the free one that it would take. */
  private int find(long high, long low) {
    int at = home(high);
    while (!isFree(at) && (words[at] != high || words[at + 1] != low)) at = next(at);
    return at;
  }

  private boolean clear(int at, int slot) {
    if (!has(at, slot)) return false;
    words[at + wordOf(slot)] &= ~(1L << slot);
    if (isFree(at)) closeGap(at);
    return true;
  }

  /** Moves back the topics that a search would no longer reach past a freed slot. */
  private void closeGap(int freed) {
    size--;
    int gap = freed;
    for (int at = next(gap); !isFree(at); at = next(at)) {
      if (distance(home(words[at]), at) < distance(gap, at)) continue;
      System.arraycopy(words, at, words, gap, slotWords);
      Arrays.fill(words, at, at + slotWords, 0);
      gap = at;
    }
  }

  private void resize(int newSlots, int newSlotWords) {
    long[] old = words;
    int oldSlotWords = slotWords;
    slots = newSlots;
    slotWords = newSlotWords;
    words = new long[slots * slotWords];
    for (int at = 0; at < old.length; at += oldSlotWords) {
      if (isFree(old, at, oldSlotWords)) continue;
      System.arraycopy(old, at, words, find(old[at], old[at + 1]), oldSlotWords);
    }
  }

  private boolean has(int at, int slot) {
    return wordOf(slot) < slotWords && (words[at + wordOf(slot)] & (1L << slot)) != 0;
  }

  private boolean isFree(int at) {
    return isFree(words, at, slotWords);
  }

  private static boolean isFree(long[] words, int at, int slotWords) {
    for (int word = DIGEST_WORDS; word < slotWords; word++) if (words[at + word] != 0) return false;
    return true;
  }

  private static int wordOf(int slot) {
    return DIGEST_WORDS + slot / Long.SIZE;
  }

  private int home(long high) {
    return ((int) high & (slots - 1)) * slotWords;
  }

  private int next(int at) {
    return at + slotWords == words.length ? 0 : at + slotWords;
  }

  private int distance(int from, int to) {
    return Math.floorMod(to - from, words.length);
  }
}
