package lantern.lab.bench.report;

import java.util.List;
import java.util.Map;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;

/**
 * A whole run, as {@code --out} saves it.
 *
 * @param audited the subscriptions that were held against the acknowledgements at the end
 * @param examples the first few violations
 */
public record RunResult(
    long startEpochSecond,
    int viewers,
    List<Stretch> phases,
    List<Moment> timeline,
    Stretch total,
    long audited,
    long violations,
    List<Violation> examples,
    List<ClockOffset> clocks,
    long serverBytesBeforeViewers) {

  /** A phase, or the whole run. */
  public record Stretch(
      String name,
      int seconds,
      Map<Count, Long> counts,
      Map<Time, Spread> times,
      Spread latency,
      Map<String, Spread> pairs,
      double worstP99Ms,
      double worstFiveSecondsP99Ms,
      double generatorBusy,
      boolean generatorBound,
      double serverCores,
      long serverBytes) {
    public long count(Count count) {
      return counts.getOrDefault(count, 0L);
    }
  }

  /** One second. Latency is that of the deliveries read in it. */
  public record Moment(
      long acknowledged, long delivered, double p50Ms, double worstP99Ms, double ackMaxMs) {}

  /** How far a machine's clock was ahead of the leader's, to within half the round trip. */
  public record ClockOffset(String machine, double offsetMs, double roundTripMs) {}
}
