package lantern.storage.index;

import static lantern.storage.index.NativeMemory.load;
import static lantern.storage.index.NativeMemory.store;

import java.lang.ref.Cleaner;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;

/**
 * Maps digests to positive numbers, outside the heap, in 31 to 44 bytes each. It is many small hash
 * tables that grow one at a time, so that no call takes long. Safe on any thread.
 *
 * <p>A digest is two words. The bits of the low word outside {@code lowMask} are not compared, and
 * hold a note from the caller.
 */
final class DigestTable implements AutoCloseable {
  static final int SHARDS = 256;
  static final int SLOT_WORDS = 3;
  static final int MAX_ENTRY_BYTES = 44;

  private static final long SLOT_BYTES = SLOT_WORDS * Long.BYTES;
  private static final long CACHE_LINE_BYTES = 64;

  /** The search for a new digest passes about seven slots. */
  private static final int TOUCHED_LINES = 4;

  private static final int LOW = Long.BYTES;
  private static final int VALUE = 2 * Long.BYTES;
  private static final double FRESH_LOAD = 0.55;
  private static final double MAX_LOAD = 0.78;
  private static final long MARK = Long.MIN_VALUE;
  private static final int SPARE_SLOTS = 4;
  private static final int MAX_EXPECTED_PER_SHARD = 1 << 16;
  private static final Cleaner CLEANER = Cleaner.create();

  private final long lowMask;
  private final LongPredicate isLive;
  private final long[] addresses = new long[SHARDS];
  private final int[] capacities = new int[SHARDS];
  private final int[] counts = new int[SHARDS];

  /** Random, so that neither chosen names nor another table's order pile up in one place. */
  private final long scatter = ThreadLocalRandom.current().nextLong() | 1;

  private int expectedPerShard;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads in touch().
  private long touched;

  /** Changed under the lock. A volatile store would wait for each slot's write to end. */
  private final AtomicLong size = new AtomicLong();

  private volatile long sizeBytes;

  /** {@code isLive} says, by its low word, whether an entry survives its shard's rebuilding. */
  DigestTable(long lowMask, LongPredicate isLive) {
    this.lowMask = lowMask;
    this.isLive = isLive;
    long[] owned = addresses;
    CLEANER.register(this, () -> freeAll(owned));
  }

  /** A table that compares whole digests and keeps them for ever. */
  static DigestTable permanent() {
    return new DigestTable(-1L, _ -> true);
  }

  /** Saves growing step by step to a size that is known beforehand. */
  synchronized void expect(long entries) {
    expectedPerShard = Math.clamp(entries / SHARDS, 0, MAX_EXPECTED_PER_SHARD);
  }

  /** Starts fetching these digests' slots, so that the cache misses overlap. */
  synchronized <T> void touch(List<T> items, ToLongFunction<T> highOf) {
    long[] slots = new long[TOUCHED_LINES * items.size()];
    int found = 0;
    for (var item : items) {
      long high = highOf.applyAsLong(item);
      int shard = shardOf(high);
      if (counts[shard] == 0) continue;
      long slot = firstSlotOf(shard, high);
      for (int line = 0; line < TOUCHED_LINES; line++)
        slots[found++] = Math.min(slot + line * CACHE_LINE_BYTES, endOf(shard) - Long.BYTES);
    }
    // Nothing else is in this loop, so the processor has many loads under way at once.
    long sum = 0;
    for (int i = 0; i < found; i++) sum += load(slots[i]);
    touched = sum;
  }

  /** A live entry's number, or 0. */
  synchronized long get(long high, long low) {
    int shard = shardOf(high);
    if (counts[shard] == 0) return 0;
    long slot = slotOf(shard, high, low);
    return holdsLive(slot) ? numberIn(slot) : 0;
  }

  /** Stores a number, with its note, unless a higher one is there. Returns the old one, or 0. */
  synchronized long raise(long high, long low, long value) {
    int shard = shardOf(high);
    if (counts[shard] + 1 > capacities[shard] * MAX_LOAD) rebuild(shard, 1);
    long slot = slotOf(shard, high, low);
    long old = numberIn(slot);
    if (value > old) write(slot, high, low, value);
    if (old == 0) {
      counts[shard]++;
      size.lazySet(size.get() + 1);
    }
    return old;
  }

  /** Drops a shard's dead entries, and gives back their memory. */
  synchronized void sweep(int shard) {
    if (counts[shard] > 0) rebuild(shard, 0);
  }

  /** A shard's live entries, {@link #SLOT_WORDS} words each: high, low and number. */
  synchronized long[] copy(int shard) {
    long[] words = new long[counts[shard] * SLOT_WORDS];
    int length = 0;
    for (long slot = addresses[shard], end = endOf(shard); slot < end; slot += SLOT_BYTES) {
      if (!holdsLive(slot)) continue;
      words[length++] = load(slot);
      words[length++] = load(slot + LOW);
      words[length++] = numberIn(slot);
    }
    return length == words.length ? words : Arrays.copyOf(words, length);
  }

  /** Copies a shard and marks its entries. Raising one takes its mark off. */
  synchronized long[] copyAndMark(int shard) {
    for (long slot = addresses[shard], end = endOf(shard); slot < end; slot += SLOT_BYTES) {
      if (holdsLive(slot)) store(slot + VALUE, load(slot + VALUE) | MARK);
    }
    return copy(shard);
  }

  /** Drops a shard's marked entries, and gives back their memory. */
  synchronized void dropMarked(int shard) {
    for (long slot = addresses[shard], end = endOf(shard); slot < end; slot += SLOT_BYTES) {
      if ((load(slot + VALUE) & MARK) != 0) store(slot + VALUE, 0);
    }
    expectedPerShard = 0;
    sweep(shard);
  }

  long size() {
    return size.get();
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Empties the table and frees its memory now. One that is just dropped is freed later. */
  @Override
  public synchronized void close() {
    freeAll(addresses);
    Arrays.fill(capacities, 0);
    Arrays.fill(counts, 0);
    size.set(0);
    sizeBytes = 0;
  }

  /**
   * Whether a slot is taken cannot be predicted, so this branches on it as seldom as it can: live
   * slots are listed by arithmetic, and free ones are found in a bitmap.
   */
  private synchronized void rebuild(int shard, int extra) {
    long oldStart = addresses[shard];
    int[] live = new int[counts[shard] + 1];
    int count = 0;
    for (int i = 0; i < capacities[shard]; i++) {
      live[count] = i;
      count += oneIfLive(oldStart + i * SLOT_BYTES);
    }
    int wanted = Math.max(count + extra, expectedPerShard);
    int capacity = wanted == 0 ? 0 : (int) (wanted / FRESH_LOAD) + SPARE_SLOTS;
    long start = capacity == 0 ? NativeMemory.NULL : NativeMemory.zeroed(capacity * SLOT_BYTES);
    var taken = new BitSet(capacity);
    for (int i = 0; i < count; i++) {
      long old = oldStart + live[i] * SLOT_BYTES;
      long high = load(old);
      int free = taken.nextClearBit(homeOf(high, capacity));
      if (free == capacity) free = taken.nextClearBit(0);
      taken.set(free);
      write(start + free * SLOT_BYTES, high, load(old + LOW), load(old + VALUE));
    }
    NativeMemory.free(oldStart);
    addresses[shard] = start;
    size.addAndGet(count - counts[shard]);
    sizeBytes += (capacity - capacities[shard]) * SLOT_BYTES;
    capacities[shard] = capacity;
    counts[shard] = count;
  }

  private int oneIfLive(long slot) {
    return Long.signum(load(slot + VALUE)) & (isLive.test(load(slot + LOW)) ? 1 : 0);
  }

  /** The address of the slot that holds a digest, or of the empty one where it belongs. */
  private long slotOf(int shard, long high, long low) {
    long end = endOf(shard);
    long slot = firstSlotOf(shard, high);
    while (load(slot + VALUE) != 0
        && (load(slot) != high || ((load(slot + LOW) ^ low) & lowMask) != 0)) {
      slot += SLOT_BYTES;
      if (slot == end) slot = addresses[shard];
    }
    return slot;
  }

  private long firstSlotOf(int shard, long high) {
    return addresses[shard] + homeOf(high, capacities[shard]) * SLOT_BYTES;
  }

  private int homeOf(long high, int capacity) {
    return (int) Math.unsignedMultiplyHigh(high * scatter, capacity);
  }

  private long endOf(int shard) {
    return addresses[shard] + capacities[shard] * SLOT_BYTES;
  }

  private boolean holdsLive(long slot) {
    return load(slot + VALUE) != 0 && isLive.test(load(slot + LOW));
  }

  private static long numberIn(long slot) {
    return load(slot + VALUE) & ~MARK;
  }

  private static void write(long slot, long high, long low, long value) {
    store(slot, high);
    store(slot + LOW, low);
    store(slot + VALUE, value);
  }

  private static int shardOf(long high) {
    return (int) Math.unsignedMultiplyHigh(high, SHARDS);
  }

  private static void freeAll(long[] addresses) {
    for (long address : addresses) NativeMemory.free(address);
    Arrays.fill(addresses, NativeMemory.NULL);
  }
}
