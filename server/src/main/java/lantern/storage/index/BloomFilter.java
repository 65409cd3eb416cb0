package lantern.storage.index;

/**
 * A Bloom filter for one block's 170 digests, inside a larger array. A digest sets one bit in each
 * of eight adjacent words, so a test costs one cache miss. It is wrong about one time in 200.
 */
final class BloomFilter {
  static final int WORDS = 32;
  static final int BYTES = WORDS * Long.BYTES;

  private static final int LINE_WORDS = 8;
  private static final int BITS_TO_NAME_A_BIT = 6;

  private BloomFilter() {}

  static void add(long[] words, int start, long digestLow) {
    long bits = spread(digestLow);
    int line = start + lineOf(bits);
    for (int i = 0; i < LINE_WORDS; i++) words[line + i] |= bitOf(bits, i);
  }

  /** Tests the filter at that address of {@link NativeMemory}. */
  static boolean mayHold(long address, long digestLow) {
    long bits = spread(digestLow);
    long line = address + (long) lineOf(bits) * Long.BYTES;
    long missing = 0;
    for (int i = 0; i < LINE_WORDS; i++)
      missing |= bitOf(bits, i) & ~NativeMemory.load(line + (long) i * Long.BYTES);
    return missing == 0;
  }

  /** Some of a digest's bits choose its lane, and so are the same throughout a file. */
  private static long spread(long digestLow) {
    return digestLow * 0x9E37_79B9_7F4A_7C15L;
  }

  private static int lineOf(long bits) {
    return (int) Math.unsignedMultiplyHigh(bits, WORDS / LINE_WORDS) * LINE_WORDS;
  }

  private static long bitOf(long bits, int word) {
    return 1L << (bits >>> (BITS_TO_NAME_A_BIT * word));
  }
}
