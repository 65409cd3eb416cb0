package lantern.storage.replay;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Entry;
import org.jspecify.annotations.Nullable;

/** A run in memory: the one that is growing, or one that waits to be stored. */
final class OpenRun implements Run {
  /** Just under 4 MiB of them, since the collector gives a large array whole regions. */
  private static final int MAX_POSTINGS = 104_000;

  private static final int MIN_POSTINGS = 1024;

  /** With its place in the hash chains. */
  private static final int POSTING_BYTES = (Posting.WORDS + 1) * Long.BYTES;

  /** Bounds the log that a restart must read again. */
  private static final long FULL_LOG_BYTES = 24 << 20;

  static final int FULL_ENTRIES = 1 << Posting.POSITION_BITS;
  private static final int FIRST_CAPACITY = 16;
  private static final int POSTINGS_PER_BUCKET = 4;
  private static final int NONE = -1;

  /** The log is kept from a run's oldest dictionary on, until the whole run has expired. */
  private static final long DICTIONARY_RUN_MILLIS = 60_000;

  private final int fullPostings;
  private final long firstPosition;
  private final long previousChain;
  private final long firstClockMillis;
  private Entry last;
  private long oldestDictionary = NO_DICTIONARY;
  private long logBytes;
  private long[] words;
  private int count;

  // Hash chains, newest first. They are brought up to date by the readers, who are far fewer than
  // the events, so that adding a posting is only an append.
  private int[] newestInBucket = {};
  private int[] olderInBucket = {};
  private int chainedCount;

  OpenRun(Entry first, int expectedPostings, long maxBytes) {
    fullPostings = Math.clamp(maxBytes / POSTING_BYTES, MIN_POSTINGS, MAX_POSTINGS);
    words =
        new long
            [Math.clamp(expectedPostings * 9L / 8, FIRST_CAPACITY, fullPostings) * Posting.WORDS];
    firstPosition = first.position();
    previousChain = first.previousChain();
    firstClockMillis = first.clockMillis();
    last = first;
  }

  synchronized void add(Entry entry, @Nullable Batch batch) {
    last = entry;
    logBytes += entry.sizeBytes();
    if (batch == null) return;
    if (batch.dictionaryPosition() > 0) {
      oldestDictionary = Math.min(oldestDictionary, batch.dictionaryPosition());
    }
    int neededWords = (count + batch.groups().size()) * Posting.WORDS;
    if (neededWords > words.length) {
      words =
          Arrays.copyOf(
              words,
              Math.max(neededWords, Math.min(2 * words.length, fullPostings * Posting.WORDS)));
    }
    for (var group : batch.groups()) {
      Posting.of(batch, group).write(words, count++ * Posting.WORDS);
    }
  }

  /** Whether this entry belongs here, rather than at the start of a new run. */
  synchronized boolean hasRoomFor(Entry entry, @Nullable Batch batch, long maxMillis) {
    long limitMillis =
        oldestDictionary == NO_DICTIONARY ? maxMillis : Math.min(maxMillis, DICTIONARY_RUN_MILLIS);
    boolean isOld = count > 0 && entry.clockMillis() - firstClockMillis >= limitMillis;
    return !isOld
        && count + (batch == null ? 0 : batch.groups().size()) <= fullPostings
        && logBytes < FULL_LOG_BYTES
        && entry.position() - firstPosition < FULL_ENTRIES;
  }

  @Override
  public synchronized Span span() {
    return new Span(
        firstPosition, previousChain, last.logId(), last.clockMillis(), oldestDictionary);
  }

  @Override
  public synchronized void scan(TopicDigest topic, RunFiles files, Predicate<Posting> wantsMore) {
    chain();
    var postings = LongBuffer.wrap(words);
    var newestFirst = new IntArrayList();
    for (int i = newestInBucket[bucketOf(topic.high())]; i != NONE; i = olderInBucket[i]) {
      if (Posting.isOf(topic, postings, i * Posting.WORDS)) newestFirst.add(i * Posting.WORDS);
    }
    while (!newestFirst.isEmpty()) {
      if (!wantsMore.test(Posting.read(postings, newestFirst.popInt(), last.position()))) return;
    }
  }

  /** The postings, in the order of their positions. Only for a run that has stopped growing. */
  synchronized long[] words() {
    return words;
  }

  @Override
  public synchronized int count() {
    return count;
  }

  private void chain() {
    int capacity = words.length / Posting.WORDS;
    if (olderInBucket.length < capacity) {
      olderInBucket = new int[capacity];
      newestInBucket = new int[Integer.highestOneBit(capacity) / POSTINGS_PER_BUCKET];
      Arrays.fill(newestInBucket, NONE);
      chainedCount = 0;
    }
    for (; chainedCount < count; chainedCount++) {
      int bucket = bucketOf(words[chainedCount * Posting.WORDS]);
      olderInBucket[chainedCount] = newestInBucket[bucket];
      newestInBucket[bucket] = chainedCount;
    }
  }

  private int bucketOf(long digestHigh) {
    return (int) digestHigh & (newestInBucket.length - 1);
  }
}
