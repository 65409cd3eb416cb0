package lantern.lab.bench.report;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The percentiles of some durations, good to 1%. */
public record Spread(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
  static Spread of(Histogram micros) {
    return new Spread(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT, "p50 %.1f  p99 %.1f  p99.9 %.1f  max %.1f ms", p50Ms, p99Ms, p999Ms, maxMs);
  }
}
