package lantern.base.topic;

/**
 * Names one unbroken history of a lane.
 *
 * <p>A dated epoch is a set top bit, 33 bits of the wall clock's second, and 30 random ones. Those
 * that 0.4.0 and earlier drew are positive, and all random.
 */
public record Epoch(long value) {
  public static final Epoch NONE = new Epoch(0);

  private static final int RADIX = Character.MAX_RADIX;
  private static final int RANDOM_BITS = 30;

  /** The top 8 of those bits. One in 256 of 0.5.0's epochs has the mark by chance. */
  private static final long MARK_BITS = 0xFFL << 22;

  private static final long MARK = 0x60L << 22;
  private static final long LAST_SECOND = Long.MAX_VALUE >> RANDOM_BITS;

  /**
   * @param random not negative
   */
  public static Epoch dated(long wallMillis, long random) {
    long second = Math.clamp(wallMillis / 1000, 1, LAST_SECOND);
    return new Epoch(Long.MIN_VALUE | (second << RANDOM_BITS) | (random % (1L << RANDOM_BITS)));
  }

  /**
   * By the clocks of those who drew them, which may have been wrong. An undated one counts as
   * earlier.
   */
  public boolean isLikelyLaterThan(Epoch other) {
    return second() > other.second();
  }

  /** Whether its date is nearer to the second's than to the first's, or past both. */
  public boolean isPastHalfway(Epoch earlier, Epoch later) {
    return 2 * second() > earlier.second() + later.second();
  }

  /** Whether its history may have lost revocations, so that older tokens are void. */
  public boolean voidsOlderTokens() {
    return value < 0 && (value & MARK_BITS) == MARK;
  }

  /** One of the same date, for which {@link #voidsOlderTokens} gives that answer. */
  public Epoch voidingOlderTokens(boolean voids) {
    if (voids == voidsOlderTokens()) return this;
    return new Epoch((value & ~MARK_BITS) | (voids ? MARK : 0));
  }

  /** Whether its date is yet to come, so that one of the two clocks is wrong. */
  public boolean isDatedAfter(long wallMillis) {
    return second() > wallMillis / 1000;
  }

  /**
   * The name that a topic's clients know it by, or the other way round. It differs for each topic,
   * so that one's cursor is unknown on another. An undated epoch keeps its name, since its cursors
   * have been given out.
   */
  public Epoch renamedFor(Topic topic) {
    return value < 0 ? new Epoch(value ^ (topic.digestHigh() >>> 1)) : this;
  }

  /** 0 if it is undated. */
  public long second() {
    return value < 0 ? (value >> RANDOM_BITS) & LAST_SECOND : 0;
  }

  /** The letters and digits that start a cursor. */
  @Override
  public String toString() {
    if (value >= 0) return Long.toString(value, RADIX);
    // Long.toUnsignedString would go through BigInteger, for every acknowledgement.
    return Long.toString(Long.divideUnsigned(value, RADIX), RADIX)
        + Character.forDigit((int) Long.remainderUnsigned(value, RADIX), RADIX);
  }
}
