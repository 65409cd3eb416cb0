package lantern.storage.index;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.concurrent.atomic.AtomicLong;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Checksum;
import lantern.storage.disk.ReadFailure;
import lantern.storage.disk.Volume;

/**
 * Heads on disk, sorted by rank, which is the top of the digest. The file never changes. Safe on
 * any thread.
 *
 * <pre>
 * file    = stripe*
 * stripe  = block{up to 240} summary{as many} padding to 1 MiB
 * block   = (digest:16 seq:8){up to 170} padding to 4 KiB
 * summary = firstRank:8 blockChecksum:8 filter:256
 * </pre>
 *
 * The summaries stay in memory, so finding a topic takes one read, and missing it nearly always
 * none. A checkpoint holds their checksum.
 */
final class HeadsFile {
  static final String SUFFIX = ".idle";
  static final int RANK_BITS = 40;
  static final int BLOCK_BYTES = 4096;
  static final int BLOCK_HEADS = 170;
  static final int STRIPE_BLOCKS = 240;
  static final int STRIPE_BYTES = 1 << 20;
  static final int SUMMARY_BYTES = (2 + BloomFilter.WORDS) * Long.BYTES;

  /** All that a checkpoint needs to find a file again, and to know that it is the same. */
  record Id(long number, long topics, long checksum) {
    static final int BYTES = 3 * Long.BYTES;

    String name() {
      return number + SUFFIX;
    }
  }

  private final Volume folder;
  private final Id id;
  private final String name;
  private final long[] firstRanks;
  private final int[] checksums;
  private final AtomicLong filterBytesLeft;

  /** Their address. NULL if there was no room, so that every lookup takes a read. */
  private long filters = NativeMemory.NULL;

  /** The last block for which the device gave an error, or -1 once it has been read again. */
  private volatile int failedBlock = -1;

  private HeadsFile(Volume folder, Id id, AtomicLong filterBytesLeft) {
    int blocks = Math.toIntExact(Math.ceilDiv(id.topics, BLOCK_HEADS));
    this.folder = folder;
    this.id = id;
    this.name = id.name();
    this.firstRanks = new long[blocks];
    this.checksums = new int[blocks];
    this.filterBytesLeft = filterBytesLeft;
  }

  /**
   * Reads and checks the summaries. A block is checked when it is read.
   *
   * @param freedBytes of filters that are about to be dropped
   */
  static HeadsFile open(Volume folder, Id id, AtomicLong filterBytesLeft, long freedBytes)
      throws IOException {
    var file = new HeadsFile(folder, id, filterBytesLeft);
    long wanted = file.filterBytes();
    long needed = wanted - freedBytes;
    if (filterBytesLeft.getAndUpdate(left -> left < needed ? left : left - wanted) >= needed) {
      file.filters = NativeMemory.zeroed(wanted);
    }
    try {
      file.readSummaries();
    } catch (IOException e) {
      file.dropFilters();
      ReadFailure.refuseUnlessDamage(folder, file.name, e);
      throw e;
    }
    return file;
  }

  static long rankOf(long digestHigh) {
    return digestHigh >>> (Long.SIZE - RANK_BITS);
  }

  /** Adds one stripe's summaries to the checksum of those before. */
  static long chain(long checksum, ByteBuffer summaries) {
    return checksum * 31 + Checksum.of(summaries.duplicate());
  }

  Id id() {
    return id;
  }

  /** False only if the topic is not here. Touches no disk. */
  boolean mayHold(TopicDigest topic) {
    long rank = rankOf(topic.high());
    for (int block = firstBlockFor(rank); startsBelow(block, rank + 1); block++) {
      if (mayHold(block, topic)) return true;
    }
    return false;
  }

  /** The topic's number, or 0. */
  long get(TopicDigest topic) throws IOException {
    long rank = rankOf(topic.high());
    for (int block = firstBlockFor(rank); startsBelow(block, rank + 1); block++) {
      if (!mayHold(block, topic)) continue;
      var words = read(block);
      for (int at = 0; at < words.limit(); at += DigestTable.SLOT_WORDS) {
        if (words.get(at) == topic.high() && words.get(at + 1) == topic.low()) {
          return words.get(at + 2);
        }
      }
    }
    return 0;
  }

  /** Adds the heads of a slice, as {@link DigestTable#copy} gives them. */
  void copy(Slice slice, LongArrayList into) throws IOException {
    for (int block = firstBlockFor(slice.firstRank());
        startsBelow(block, slice.endRank());
        block++) {
      slice.select(read(block), into);
    }
  }

  /** Tries the read that last failed, if any did. */
  void retry() throws IOException {
    int block = failedBlock;
    failedBlock = -1;
    if (block >= 0) read(block);
  }

  @Override
  public String toString() {
    return folder + "/" + name;
  }

  /** Gives their memory to other files. This one can still be read. */
  synchronized void dropFilters() {
    filterBytesLeft.addAndGet(heldFilterBytes());
    NativeMemory.free(filters);
    filters = NativeMemory.NULL;
  }

  synchronized long heldFilterBytes() {
    return filters == NativeMemory.NULL ? 0 : filterBytes();
  }

  private long filterBytes() {
    return (long) firstRanks.length * BloomFilter.BYTES;
  }

  private void readSummaries() throws IOException {
    long checksum = 0;
    for (int stripe = 0; stripe * STRIPE_BLOCKS < firstRanks.length; stripe++) {
      int first = stripe * STRIPE_BLOCKS;
      int blocks = Math.min(STRIPE_BLOCKS, firstRanks.length - first);
      var in = read(offsetOf(first) + (long) blocks * BLOCK_BYTES, blocks * SUMMARY_BYTES);
      checksum = chain(checksum, in);
      var words = in.asLongBuffer();
      long[] filter = new long[BloomFilter.WORDS];
      for (int i = 0; i < blocks; i++) {
        firstRanks[first + i] = words.get();
        checksums[first + i] = (int) words.get();
        words.get(filter);
        keepFilter(first + i, filter);
      }
    }
    if (checksum != id.checksum) throw new ReadFailure.Damaged(name + " is damaged");
  }

  private void keepFilter(int block, long[] words) {
    if (filters == NativeMemory.NULL) return;
    for (int i = 0; i < words.length; i++)
      NativeMemory.store(filterOf(block) + (long) i * Long.BYTES, words[i]);
  }

  /** The lock keeps another thread from freeing the filters meanwhile. */
  private synchronized boolean mayHold(int block, TopicDigest topic) {
    return filters == NativeMemory.NULL || BloomFilter.mayHold(filterOf(block), topic.low());
  }

  private long filterOf(int block) {
    return filters + (long) block * BloomFilter.BYTES;
  }

  /** The last block that starts below the rank, or the first of all. */
  private int firstBlockFor(long rank) {
    int block = 0;
    for (int span = firstRanks.length; span > 1; span -= span / 2) {
      if (firstRanks[block + span / 2] < rank) block += span / 2;
    }
    return block;
  }

  private boolean startsBelow(int block, long rank) {
    return block < firstRanks.length && firstRanks[block] < rank;
  }

  private LongBuffer read(int block) throws IOException {
    int heads = (int) Math.min(BLOCK_HEADS, id.topics - (long) block * BLOCK_HEADS);
    ByteBuffer in;
    try {
      in = read(offsetOf(block), heads * HeadsWriter.HEAD_BYTES);
    } catch (IOException e) {
      if (ReadFailure.of(e) == ReadFailure.DEVICE) failedBlock = block;
      throw e;
    }
    if (Checksum.of(in.duplicate()) != checksums[block])
      throw new ReadFailure.Damaged(name + " is damaged");
    return in.asLongBuffer();
  }

  private ByteBuffer read(long offset, int length) throws IOException {
    var in = ByteBuffer.allocate(length).order(LITTLE_ENDIAN);
    folder.fill(name, offset, in);
    if (in.hasRemaining()) throw new ReadFailure.Damaged(name + " is cut short");
    return in.flip();
  }

  private static long offsetOf(int block) {
    return (long) (block / STRIPE_BLOCKS) * STRIPE_BYTES
        + (long) (block % STRIPE_BLOCKS) * BLOCK_BYTES;
  }
}
