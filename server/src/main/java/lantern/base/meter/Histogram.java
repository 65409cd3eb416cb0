package lantern.base.meter;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts durations in fixed buckets, from 1 ms to 5 s. */
public final class Histogram {
  private static final long[] BOUNDS_MICROS = {
    1_000,
    2_500,
    5_000,
    10_000,
    25_000,
    50_000,
    100_000,
    250_000,
    500_000,
    1_000_000,
    2_500_000,
    5_000_000,
    Long.MAX_VALUE
  };

  /**
   * @param counts for each of {@link #boundsSeconds}, those above the bound before it
   */
  public record Snapshot(List<Long> counts, long sumMicros) {
    public long count() {
      return counts.stream().mapToLong(Long::longValue).sum();
    }

    public double sumSeconds() {
      return sumMicros / 1e6;
    }
  }

  private final List<LongAdder> counts =
      Stream.generate(LongAdder::new).limit(BOUNDS_MICROS.length).toList();
  private final LongAdder sumMicros = new LongAdder();

  /** Each bucket's upper bound, which it includes. The last is infinite. */
  public static List<Double> boundsSeconds() {
    return Arrays.stream(BOUNDS_MICROS)
        .mapToObj(micros -> micros == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : micros / 1e6)
        .toList();
  }

  /** Counts {@code times} things that each took this long. */
  public void add(long nanos, long times) {
    long micros = Math.max(0, nanos / 1000);
    int bucket = 0;
    while (micros > BOUNDS_MICROS[bucket]) bucket++;
    counts.get(bucket).add(times);
    sumMicros.add(micros * times);
  }

  public Snapshot snapshot() {
    return new Snapshot(counts.stream().map(LongAdder::sum).toList(), sumMicros.sum());
  }
}
