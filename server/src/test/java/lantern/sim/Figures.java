package lantern.sim;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** A figure that depends on luck, such as which packet is lost, from several seeds. */
public final class Figures {
  private static final boolean IS_STRICT = "fail".equals(System.getProperty("knownBugs"));

  private final long first;
  private final long[] sorted;

  public Figures(LongStream figures) {
    sorted = figures.toArray();
    first = sorted[0];
    Arrays.sort(sorted);
  }

  /**
   * Plays a scenario from seeds 1 to {@code seeds}. Whatever it asserts on the way must hold in
   * every one, as must the judges' rules.
   */
  public static Figures of(int seeds, LongUnaryOperator figureOfSeed) {
    return new Figures(LongStream.rangeClosed(1, seeds).map(figureOfSeed));
  }

  /** The figure of seed 1. */
  public long first() {
    return first;
  }

  public long median() {
    return sorted[sorted.length / 2];
  }

  public long least() {
    return sorted[0];
  }

  public long most() {
    return sorted[sorted.length - 1];
  }

  /**
   * A median alone would let the other seeds miss by any amount, so they have a ceiling. With
   * {@code -DknownBugs=fail} each must meet the limit, which shows {@code routing-misses-its-aims}.
   */
  public void assertBelow(long limit, long ceiling) {
    assertTrue(median() < limit, "the median of " + this + " is not below " + limit);
    long forEach = IS_STRICT ? limit : ceiling;
    assertTrue(most() < forEach, "one of " + this + " is not below " + forEach);
  }

  /** As {@link #assertBelow}, where more is better. */
  public void assertAbove(long limit, long floor) {
    new Figures(Arrays.stream(sorted).map(figure -> -figure)).assertBelow(-limit, -floor);
  }

  @Override
  public String toString() {
    return Arrays.toString(sorted);
  }
}
