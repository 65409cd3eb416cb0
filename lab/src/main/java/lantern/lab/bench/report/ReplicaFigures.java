package lantern.lab.bench.report;

import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of one replica or gateway saw in a phase.
 *
 * @param viewers those that it had as the phase ended
 * @param worstFiveSecondsP99Ms of its deliveries
 * @param levelAfterS when its last second with a p99 over 1 s ended. Null in older results.
 * @param backP999Ms for the viewers who returned to it in a storm, or moved to it from their region
 */
public record ReplicaFigures(
    long viewers,
    double deliveryP50Ms,
    double deliveryP99Ms,
    double worstFiveSecondsP99Ms,
    @Nullable Integer levelAfterS,
    double ackP99Ms,
    double backP999Ms,
    long refused,
    long dropped,
    long turnedAway) {

  static ReplicaFigures of(
      Measurements replica, Spread delivery, double worstFiveSecondsP99Ms, int levelAfterS) {
    return new ReplicaFigures(
        replica.count(Count.VIEWERS),
        delivery.p50Ms(),
        delivery.p99Ms(),
        worstFiveSecondsP99Ms,
        levelAfterS,
        replica.spread(Time.ACK).p99Ms(),
        Math.max(replica.spread(Time.CATCH_UP).p999Ms(), replica.spread(Time.MOVE).p999Ms()),
        replica.count(Count.REFUSED),
        replica.count(Count.DROPPED),
        replica.count(Count.TURNED_AWAY));
  }
}
