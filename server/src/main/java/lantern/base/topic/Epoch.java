package lantern.base.topic;

/** Names one unbroken history of a lane. Drawn at random, so epochs have no order. */
public record Epoch(long value) {
  public static final Epoch NONE = new Epoch(0);

  private static final int RADIX = Character.MAX_RADIX;

  /** The letters and digits that start a cursor. */
  @Override
  public String toString() {
    if (value >= 0) return Long.toString(value, RADIX);
    // Long.toUnsignedString would go through BigInteger, for every acknowledgement.
    return Long.toString(Long.divideUnsigned(value, RADIX), RADIX)
        + Character.forDigit((int) Long.remainderUnsigned(value, RADIX), RADIX);
  }
}
