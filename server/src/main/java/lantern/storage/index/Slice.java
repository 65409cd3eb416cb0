package lantern.storage.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.LongBuffer;

/**
 * One of several equal ranges of digests. Heads are spilled, merged and exported a slice at a time,
 * so that none of these needs much memory.
 *
 * @param count a power of two, and no less than a table's shards
 */
record Slice(int number, int count) {
  private static final int TOPICS = 16 << 10;

  /** How many slices to cut this many topics into. */
  static int countFor(long topics) {
    return Math.max(DigestTable.SHARDS, Integer.highestOneBit(Math.toIntExact(topics / TOPICS)));
  }

  long firstRank() {
    return number * width();
  }

  long endRank() {
    return firstRank() + width();
  }

  /** The one shard of a table that holds all of it. */
  int shard() {
    return number / (count / DigestTable.SHARDS);
  }

  /** Copies those of the heads that lie in this slice. */
  void select(LongBuffer heads, LongArrayList into) {
    long first = firstRank();
    long end = endRank();
    for (int at = 0; at < heads.limit(); at += DigestTable.SLOT_WORDS) {
      long rank = HeadsFile.rankOf(heads.get(at));
      if (rank < first || rank >= end) continue;
      for (int i = 0; i < DigestTable.SLOT_WORDS; i++) into.add(heads.get(at + i));
    }
  }

  private long width() {
    return (1L << HeadsFile.RANK_BITS) / count;
  }
}
