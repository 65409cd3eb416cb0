package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.ToLongFunction;
import lantern.replication.health.HealthBeat.State;

/**
 * What a replica judges its own waits against. Where a duty is itself what makes a replica slow,
 * moving it only makes the next one slow. So the figures are those of neighbours that have duties,
 * or had until they fell sick.
 *
 * @param median of two middle figures the worse, so a replica that is worse still is in a minority
 * @param mostWithheldNanos a host that withholds more is starved, and a quarter of the neighbours
 *     are on far better ones
 * @param mostStolenNanos the same for stolen time
 * @param delayNanos the median of all who serve
 * @param isAnyStarved some neighbour may be holding up what comes through it
 * @param isStrained most of them wait so long that they have little room for another's work
 */
record Usual(
    Waits median,
    long mostWithheldNanos,
    long mostStolenNanos,
    long delayNanos,
    boolean isAnyStarved,
    boolean isStrained) {
  private static final long STRAINED_NANOS = MILLISECONDS.toNanos(10);

  /**
   * @param neighbours how many there are, heard or not. For lags one that does not serve counts as
   *     far behind, so that viewers are sent away only if most replicas would do better.
   */
  static Usual of(Collection<HealthBeat> heard, int neighbours) {
    var serving = heard.stream().filter(it -> it.state() != State.AWAY).toList();
    var working =
        serving.stream().filter(it -> it.duties() > 0 || it.state() != State.WELL).toList();
    var peers = working.size() < 2 ? serving : working;
    var lagNanos = new LinkedHashMap<String, Long>();
    for (var one : serving) {
      for (String home : one.waits().lagNanos().keySet()) {
        lagNanos.computeIfAbsent(home, _ -> usualLagNanos(home, serving, neighbours));
      }
    }
    int middle = peers.size() / 2;
    ToLongFunction<HealthBeat> processor = it -> it.waits().processorNanos();
    return new Usual(
        new Waits(
            ranked(peers, processor, middle),
            ranked(peers, it -> it.waits().diskNanos(), middle),
            lagNanos),
        mostLostNanos(serving, it -> it.allotment().withheldNanos()),
        mostLostNanos(serving, it -> it.allotment().stolenNanos()),
        ranked(serving, it -> it.allotment().delayNanos(), serving.size() / 2),
        serving.stream().anyMatch(it -> it.allotment().isStarved()),
        !peers.isEmpty() && ranked(peers, processor, (peers.size() - 1) / 2) > STRAINED_NANOS);
  }

  private static long mostLostNanos(List<HealthBeat> serving, ToLongFunction<HealthBeat> loss) {
    // Where replicas share a busy machine, one alone may seem far better off for a moment.
    int better = Math.max(serving.size() / 4, serving.size() > 1 ? 1 : 0);
    return Math.max(Allotment.STARVED_NANOS, ranked(serving, loss, better) / 2 * 5);
  }

  /** What a whole column lacks, no other replica could serve. So it is held only against itself. */
  private static long usualLagNanos(String key, List<HealthBeat> serving, int neighbours) {
    ToLongFunction<HealthBeat> lag = it -> it.waits().lagNanos(key);
    if (!Waits.isColumnKey(key)) return ranked(serving, lag, neighbours / 2);
    var column = serving.stream().filter(it -> it.waits().lagNanos().containsKey(key)).toList();
    return ranked(column, lag, column.size() / 2);
  }

  /** The figure that so many are smaller than. */
  private static long ranked(List<HealthBeat> among, ToLongFunction<HealthBeat> figure, int rank) {
    return among.stream().mapToLong(figure).sorted().skip(rank).findFirst().orElse(Waits.UNKNOWN);
  }
}
