package lantern.storage.index;

import it.unimi.dsi.fastutil.longs.Long2LongOpenCustomHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHash;
import java.nio.ByteBuffer;
import java.util.List;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;
import lantern.base.topic.Keep;
import org.jspecify.annotations.Nullable;

/**
 * The last events of those of a lane's topics that were published with {@code keep}. Rows lie
 * outside the heap, as heads do, and are copied as they lie. Safe on any thread.
 *
 * <pre>
 * row = digest:16 seq:8 untilMillis:8 projectTag:2 length:2 data:length
 * </pre>
 *
 * Applying entries again, from any earlier position on, leads to the same table.
 */
final class KeptValues implements AutoCloseable {
  private static final int DIGEST_BYTES = 16;
  private static final int SEQ_AT = 16;
  private static final int UNTIL_AT = 24;
  private static final int PROJECT_AT = 32;
  private static final int LENGTH_AT = 34;
  private static final int DATA_AT = 36;

  static final int MAX_ROW_BYTES = DATA_AT + Keep.MAX_DATA_BYTES;

  /** A sweep visits every row. */
  private static final long MIN_MILLIS_BETWEEN_SWEEPS = 5_000;

  private static final LongHash.Strategy BY_DIGEST =
      new LongHash.Strategy() {
        @Override
        public int hashCode(long row) {
          return row == NativeMemory.NULL ? 0 : Long.hashCode(NativeMemory.load(row + Long.BYTES));
        }

        @Override
        public boolean equals(long one, long other) {
          if (one == NativeMemory.NULL || other == NativeMemory.NULL) return one == other;
          return NativeMemory.load(one) == NativeMemory.load(other)
              && NativeMemory.load(one + Long.BYTES) == NativeMemory.load(other + Long.BYTES);
        }
      };

  /** Each row's address, under itself. Any address that holds the same digest finds it. */
  private final Long2LongOpenCustomHashMap rows = new Long2LongOpenCustomHashMap(BY_DIGEST);

  private final Long2LongOpenHashMap costByProject = new Long2LongOpenHashMap();

  /** Holds the digest that is being looked up. */
  private long sought = NativeMemory.NULL;

  private long sweepAtMillis = Long.MAX_VALUE;
  private boolean isClosed;

  // Changed under the lock, which the core thread must not wait for.
  private volatile long costBytes;
  private volatile long removals;

  /** Takes a batch's kept values, and drops those that its events and resets replace. */
  synchronized void apply(Batch batch, long clockMillis) {
    for (var kept : batch.kept()) {
      var row = ByteBuffer.allocate(DATA_AT + kept.data().length);
      row.putLong(kept.topic().high()).putLong(kept.topic().low()).putLong(kept.seq());
      row.putLong(clockMillis + kept.seconds() * 1000L);
      row.putChar(kept.projectTag()).putChar((char) kept.data().length);
      put(row.put(kept.data()).flip());
    }
    // Last, since a reset may follow a value in its own batch.
    if (!rows.isEmpty()) batch.groups().forEach(this::dropIfReplaced);
  }

  synchronized void dropIfReplaced(Batch.Group later) {
    long row = find(later.topic());
    if (row != NativeMemory.NULL && header(row).getLong(SEQ_AT) < later.lastSeq()) remove(row);
  }

  /** That event's data, if it is still kept at that lane time. */
  synchronized byte @Nullable [] dataOf(TopicDigest topic, long seq, long clockMillis) {
    long address = find(topic);
    if (address == NativeMemory.NULL) return null;
    var row = whole(address);
    if (row.getLong(SEQ_AT) != seq || row.getLong(UNTIL_AT) <= clockMillis) return null;
    byte[] data = new byte[row.getChar(LENGTH_AT)];
    row.get(DATA_AT, data);
    return data;
  }

  /** Frees the rows whose time is over. */
  synchronized void expire(long clockMillis) {
    if (clockMillis < sweepAtMillis) return;
    long nextMillis = Long.MAX_VALUE;
    for (long row : rows.values().toLongArray()) {
      long untilMillis = header(row).getLong(UNTIL_AT);
      if (untilMillis <= clockMillis) remove(row);
      else nextMillis = Math.min(nextMillis, untilMillis);
    }
    sweepAtMillis = Math.max(nextMillis, clockMillis + MIN_MILLIS_BETWEEN_SWEEPS);
  }

  /** Of all rows. See {@link Keep#costBytes}. */
  long costBytes() {
    return costBytes;
  }

  /** Of that topic's row, or 0. */
  synchronized int costBytes(TopicDigest topic) {
    long row = find(topic);
    return row == NativeMemory.NULL ? 0 : costOf(row);
  }

  /** Of that project's rows. One project in 65,536 shares its count. */
  synchronized long costBytesOf(String project) {
    return costByProject.get(Keep.tagOf(project));
  }

  /** How many rows have ever gone. A copy made at a lower count may have data to erase. */
  long removals() {
    return removals;
  }

  synchronized List<TopicDigest> topics() {
    return rows.values()
        .longStream()
        .mapToObj(KeptValues::header)
        .map(row -> new TopicDigest(row.getLong(), row.getLong()))
        .toList();
  }

  /** Writes the topic's row, if it still has one. */
  synchronized void copy(TopicDigest topic, ByteBuffer out) {
    long row = find(topic);
    if (row != NativeMemory.NULL) out.put(whole(row));
  }

  /** Takes rows that {@link #copy} wrote. False if they are malformed, or more than a home has. */
  synchronized boolean addAll(ByteBuffer in) {
    while (in.hasRemaining()) {
      if (in.remaining() < DATA_AT || costBytes > 2 * Keep.HOME_BYTES) return false;
      int size = DATA_AT + in.getChar(in.position() + LENGTH_AT);
      if (size <= DATA_AT || size > Math.min(MAX_ROW_BYTES, in.remaining())) return false;
      put(in.slice(in.position(), size));
      in.position(in.position() + size);
    }
    return true;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    for (long row : rows.values().toLongArray()) NativeMemory.free(row);
    rows.clear();
    NativeMemory.free(sought);
    sought = NativeMemory.NULL;
  }

  private void put(ByteBuffer row) {
    if (isClosed) return;
    long old = find(new TopicDigest(row.getLong(0), row.getLong(Long.BYTES)));
    if (old != NativeMemory.NULL) {
      if (header(old).getLong(SEQ_AT) >= row.getLong(SEQ_AT)) return;
      remove(old);
    }
    sweepAtMillis = Math.min(sweepAtMillis, row.getLong(UNTIL_AT));
    long address = NativeMemory.zeroed(row.remaining());
    NativeMemory.view(address, row.remaining()).put(row);
    rows.put(address, address);
    count(address, costOf(address));
  }

  private void remove(long row) {
    rows.remove(row);
    count(row, -costOf(row));
    removals = removals() + 1;
    NativeMemory.free(row);
  }

  private void count(long row, int bytes) {
    costBytes = costBytes() + bytes;
    char tag = header(row).getChar(PROJECT_AT);
    if (costByProject.addTo(tag, bytes) == -bytes) costByProject.remove(tag);
  }

  private long find(TopicDigest topic) {
    if (rows.isEmpty()) return NativeMemory.NULL;
    if (sought == NativeMemory.NULL) sought = NativeMemory.zeroed(DIGEST_BYTES);
    NativeMemory.view(sought, DIGEST_BYTES).putLong(topic.high()).putLong(topic.low());
    return rows.get(sought);
  }

  private static int costOf(long row) {
    return Keep.costBytes(header(row).getChar(LENGTH_AT));
  }

  private static ByteBuffer header(long row) {
    return NativeMemory.view(row, DATA_AT);
  }

  private static ByteBuffer whole(long row) {
    return NativeMemory.view(row, DATA_AT + header(row).getChar(LENGTH_AT));
  }
}
