package lantern.lab.bench.report;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
import org.jspecify.annotations.Nullable;

/**
 * A whole run, as {@code --out} saves it.
 *
 * @param audited the subscriptions that were held against the acknowledgements at the end
 * @param examples the first few violations
 * @param lateSeconds how long after the time that was asked for the phases began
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
    long serverBytesBeforeViewers,
    long lateSeconds) {

  /**
   * A phase, or the whole run.
   *
   * @param generatorBound the generator's own delay spoiled the figures
   * @param own null in a result that 0.5.0 saved
   * @param fault null unless the phase says what its fault touches
   */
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
      long serverBytes,
      @Nullable GeneratorDelay own,
      @Nullable FaultOutcome fault,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, ReplicaFigures> replicas,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, LoadHostFigures> loadHosts) {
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
