package lantern.base.topic;

/**
 * Names one unbroken history of a lane.
 *
 * <p>A dated epoch is a set top bit, 33 bits of the wall clock's second, a mark of 8 bits, and 22
 * random ones. 0.5.0 drew the mark's bits at random too. Those that 0.4.0 and earlier drew are
 * positive, and all random.
 */
public record Epoch(long value) {
  public static final Epoch NONE = new Epoch(0);

  private static final int RADIX = Character.MAX_RADIX;
  private static final int BELOW_SECOND_BITS = 30;
  private static final int BELOW_MARK_BITS = 22;
  private static final long MARK = 0x60;
  private static final long LAST_SECOND = Long.MAX_VALUE >> BELOW_SECOND_BITS;

  /**
   * @param random not negative
   */
  public static Epoch dated(long wallMillis, long random) {
    long second = Math.clamp(wallMillis / 1000, 1, LAST_SECOND);
    return new Epoch(
        Long.MIN_VALUE
            | (second << BELOW_SECOND_BITS)
            | (MARK << BELOW_MARK_BITS)
            | (random % (1L << BELOW_MARK_BITS)));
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

  /**
   * The second from which its history holds every revocation. It is 0 if an earlier release drew
   * it, since that history is older than revoking.
   */
  public long remembersFromSecond() {
    return (value >> BELOW_MARK_BITS & 0xFF) == MARK ? second() : 0;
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

  private long second() {
    return value < 0 ? (value >> BELOW_SECOND_BITS) & LAST_SECOND : 0;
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
