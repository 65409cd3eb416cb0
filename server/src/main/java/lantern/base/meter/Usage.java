package lantern.base.meter;

/**
 * How much of one limit is taken.
 *
 * @param limit its name in metrics and in docs/limits.md, such as {@code keys}; never from a client
 */
public record Usage(String limit, long used, long max) {
  /** At least 80% is used, which leaves an operator time to act. */
  public boolean runsShort() {
    return max > 0 && used >= 0.8 * max;
  }
}
