package lantern.sim.cost;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Locale;
import java.util.Map;
import lantern.sim.cost.Scoreboard.Count;

/**
 * What a scene's noise did. Counts are in real viewers and events, and cover the noise and the 10 s
 * after it. So do the worst times, which are each the p99 of some 5 s.
 *
 * @param wellP99Millis for the viewers of hosts that had not been starved for 5 s
 * @param missedP99Millis with the events that viewers missed while they had no connection
 * @param afterP99Millis in the 5 s after those 10
 * @param calmCores by thread, as the mean of the hosts. The next two are for the noise
 */
public record NoiseReport(
    long calmP99Millis,
    long worstP99Millis,
    long wellP99Millis,
    long missedP99Millis,
    long afterP99Millis,
    long afterWithMissedP99Millis,
    long ackP99Millis,
    Map<Count, Long> counts,
    int leadMoves,
    int starvedHosts,
    int starvedAndSick,
    int wellAndSick,
    Map<String, Double> calmCores,
    Map<String, Double> starvedCores,
    Map<String, Double> wellCores) {
  /** The farthest home is 200 ms away. */
  private static final long CALM_MILLIS = 500;

  static String nameOf(Count count) {
    return count.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static double total(Map<String, Double> cores) {
    return cores.values().stream().mapToDouble(it -> it).sum();
  }

  public double calmCoresInAll() {
    return total(calmCores);
  }

  public long refused() {
    return counts.get(Count.REFUSED);
  }

  public void requireCalmAround() {
    assertTrue(calmP99Millis < CALM_MILLIS, "it is not calm before the noise");
    assertTrue(afterWithMissedP99Millis < CALM_MILLIS, "it is not calm 10 s after the noise");
  }

  @Override
  public String toString() {
    return """
      p99 in ms: calm %d; worst 5 s %d, on well hosts %d, with missed events %d; acks %d
      10 s later %d, with missed events %d
      %s
      %d lead moves; called sick: %d of %d starved hosts, and %d well ones
      cores when calm  %s
      of starved hosts %s
      of well hosts    %s
    """
        .formatted(
            calmP99Millis,
            worstP99Millis,
            wellP99Millis,
            missedP99Millis,
            ackP99Millis,
            afterP99Millis,
            afterWithMissedP99Millis,
            counts.entrySet().stream()
                .map(it -> "%,d %s".formatted(it.getValue(), nameOf(it.getKey())))
                .collect(joining(", ")),
            leadMoves,
            starvedAndSick,
            starvedHosts,
            wellAndSick,
            describe(calmCores),
            describe(starvedCores),
            describe(wellCores));
  }

  private static String describe(Map<String, Double> cores) {
    return cores.entrySet().stream()
        .filter(it -> it.getValue() >= 0.005)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .map(it -> "%s %.2f".formatted(it.getKey(), it.getValue()))
        .collect(joining(", ", "%.2f: ".formatted(total(cores)), ""));
  }
}
