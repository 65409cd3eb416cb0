package lantern.sim;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Judges a figure that depends on luck, such as which packet is lost. */
public final class Figures {
  private Figures() {}

  /**
   * Plays a scenario from seeds 1 to {@code seeds}. Whatever it asserts on the way must hold in
   * every one, as must the judges' rules.
   */
  public static long medianOf(int seeds, LongUnaryOperator figureOfSeed) {
    return median(LongStream.rangeClosed(1, seeds).map(figureOfSeed));
  }

  public static long median(LongStream figures) {
    long[] sorted = figures.sorted().toArray();
    return sorted[sorted.length / 2];
  }
}
