package lantern.node.net;

/** Lets each packet number through once, as in RFC 6479. Numbers far behind are refused. */
final class ReplayWindow {
  private static final int WORDS = 256;

  private final long[] seen = new long[WORDS];
  private long newestWord;

  boolean isNew(long number) {
    long word = number / Long.SIZE;
    if (number < 0 || word <= newestWord - WORDS) return false;
    return word > newestWord || (seen[(int) (word % WORDS)] & (1L << number)) == 0;
  }

  /** Only for a new number, whose packet has proved authentic. */
  void add(long number) {
    long word = number / Long.SIZE;
    for (long next = Math.max(newestWord, word - WORDS) + 1; next <= word; next++)
      seen[(int) (next % WORDS)] = 0;
    newestWord = Math.max(newestWord, word);
    seen[(int) (word % WORDS)] |= 1L << number;
  }
}
