package lantern.lab.bench.report;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lantern.lab.bench.report.Measurements.Count;
import org.jspecify.annotations.Nullable;

/**
 * What a phase's fault did to those whom it should have left alone, and when all was well again.
 *
 * @param touched regions, and pairs as {@code home>viewer}
 * @param untouchedP99Ms the worst 5 s of the worst pair that is not touched
 * @param untouchedRefused like the next, at the replicas of the regions that are not touched
 * @param levelAfterS from the phase's start; null if its last second was not level
 */
public record FaultOutcome(
    List<String> touched,
    double untouchedP99Ms,
    long untouchedRefused,
    long untouchedDropped,
    @Nullable Integer levelAfterS) {

  /** Where a page stops saying {@code live}. */
  static final double LEVEL_P99_MS = 1000;

  /** A pair that has had so many deliveries in a second is missed in a second that has none. */
  private static final int MISSED_FROM_DELIVERIES = 10;

  /** {@code before} and {@code seconds} hold each second's latency by pair. */
  static FaultOutcome of(
      List<String> touched,
      Measurements phase,
      List<Measurements> windows,
      List<Map<String, Spread>> before,
      List<Map<String, Spread>> seconds) {
    Predicate<String> isUntouched =
        pair -> !touched.contains(pair) && Stream.of(pair.split(">")).noneMatch(touched::contains);
    List<Measurements> untouchedReplicas =
        phase.replicas().entrySet().stream()
            .filter(it -> touched.stream().noneMatch(name -> it.getKey().startsWith(name + "/")))
            .map(Map.Entry::getValue)
            .toList();
    return new FaultOutcome(
        touched,
        windows.stream().mapToDouble(window -> window.worstP99Ms(isUntouched)).max().orElse(0),
        untouchedReplicas.stream().mapToLong(it -> it.count(Count.REFUSED)).sum(),
        untouchedReplicas.stream().mapToLong(it -> it.count(Count.DROPPED)).sum(),
        levelAfter(seconds, busyPairs(before)));
  }

  private static Set<String> busyPairs(List<Map<String, Spread>> seconds) {
    var busy = new HashSet<String>();
    for (var second : seconds) {
      second.forEach(
          (pair, spread) -> {
            if (spread.count() >= MISSED_FROM_DELIVERIES) busy.add(pair);
          });
    }
    return busy;
  }

  /** A pair that is cut delivers nothing, so silence is no more level than lateness is. */
  private static @Nullable Integer levelAfter(List<Map<String, Spread>> seconds, Set<String> busy) {
    int after = seconds.size();
    for (var second : seconds.reversed()) {
      boolean late = second.values().stream().anyMatch(spread -> spread.p99Ms() > LEVEL_P99_MS);
      if (late || !second.keySet().containsAll(busy)) break;
      after--;
    }
    return after == seconds.size() ? null : after;
  }
}
