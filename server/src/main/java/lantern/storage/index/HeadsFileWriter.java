package lantern.storage.index;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static lantern.base.cluster.Invariants.check;
import static lantern.storage.index.DigestTable.SLOT_WORDS;
import static lantern.storage.index.HeadsFile.BLOCK_BYTES;
import static lantern.storage.index.HeadsFile.BLOCK_HEADS;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import lantern.base.log.Checksum;
import lantern.storage.disk.Volume;

/** Writes a {@link HeadsFile}. It counts for nothing until a checkpoint names it. */
final class HeadsFileWriter {
  private static final int PLACE_BITS = Long.SIZE - 1 - HeadsFile.RANK_BITS;
  private static final int STRIPE_WORDS = HeadsFile.STRIPE_BLOCKS * BLOCK_HEADS * SLOT_WORDS;

  private final Volume folder;
  private final long number;
  private final LongArrayList unwritten = new LongArrayList();
  private long stripes;
  private long topics;
  private long checksum;

  HeadsFileWriter(Volume folder, long number) {
    this.folder = folder;
    this.number = number;
  }

  String name() {
    return number + HeadsFile.SUFFIX;
  }

  /** Takes the next slice's heads, in any order. Of a topic's numbers, the highest is kept. */
  void add(long[] heads) throws IOException {
    long[] order = new long[heads.length / SLOT_WORDS];
    check(order.length < 1 << PLACE_BITS, "digests spread evenly over the slices");
    Arrays.setAll(order, i -> HeadsFile.rankOf(heads[i * SLOT_WORDS]) << PLACE_BITS | i);
    Arrays.sort(order);
    for (long next : order) {
      int at = (int) (next & ((1 << PLACE_BITS) - 1)) * SLOT_WORDS;
      put(heads[at], heads[at + 1], heads[at + 2]);
    }
    while (unwritten.size() >= STRIPE_WORDS) writeStripe();
  }

  /** One long sync at the end would hold up the write-ahead log's. */
  void sync() throws IOException {
    if (stripes > 0) folder.sync(name());
  }

  HeadsFile.Id finish() throws IOException {
    if (!unwritten.isEmpty()) writeStripe();
    sync();
    folder.release(name());
    folder.syncNames();
    return new HeadsFile.Id(number, topics, checksum);
  }

  private void put(long high, long low, long seq) {
    long[] words = unwritten.elements();
    for (int at = unwritten.size() - SLOT_WORDS;
        at >= 0 && HeadsFile.rankOf(words[at]) == HeadsFile.rankOf(high);
        at -= SLOT_WORDS) {
      if (words[at] != high || words[at + 1] != low) continue;
      words[at + 2] = Math.max(words[at + 2], seq);
      return;
    }
    unwritten.add(high);
    unwritten.add(low);
    unwritten.add(seq);
  }

  private void writeStripe() throws IOException {
    int heads = Math.min(unwritten.size(), STRIPE_WORDS) / SLOT_WORDS;
    int blocks = Math.ceilDiv(heads, BLOCK_HEADS);
    var out = ByteBuffer.allocate(blocks * (BLOCK_BYTES + HeadsFile.SUMMARY_BYTES));
    var summaries = out.slice(blocks * BLOCK_BYTES, blocks * HeadsFile.SUMMARY_BYTES);
    summaries.order(LITTLE_ENDIAN);
    for (int block = 0; block < blocks; block++) {
      int first = block * BLOCK_HEADS;
      int bytes = Math.min(BLOCK_HEADS, heads - first) * HeadsWriter.HEAD_BYTES;
      putBlock(first, out.slice(block * BLOCK_BYTES, bytes).order(LITTLE_ENDIAN), summaries);
    }
    folder.write(name(), stripes++ * HeadsFile.STRIPE_BYTES, out);
    checksum = HeadsFile.chain(checksum, summaries.flip());
    topics += heads;
    unwritten.removeElements(0, heads * SLOT_WORDS);
  }

  private void putBlock(int firstHead, ByteBuffer block, ByteBuffer summaries) {
    long[] words = unwritten.elements();
    int start = firstHead * SLOT_WORDS;
    int length = block.limit() / Long.BYTES;
    block.asLongBuffer().put(words, start, length);
    long[] filter = new long[BloomFilter.WORDS];
    for (int at = start; at < start + length; at += SLOT_WORDS) {
      BloomFilter.add(filter, 0, words[at + 1]);
    }
    summaries.putLong(HeadsFile.rankOf(words[start])).putLong(Checksum.of(block));
    for (long word : filter) summaries.putLong(word);
  }
}
