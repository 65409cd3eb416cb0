package lantern.replication.consensus;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Topology;
import lantern.replication.history.Mandate;

/**
 * How many voters each lane has, by the word of those of its home's replicas that were believed. It
 * stands in for the log where no lane of that home is kept. Until a believed replica says
 * otherwise, every replica that the config file lists may be a voter.
 */
final class ReportedVoters {
  private final Topology topology;
  private final Map<LaneId, Integer> counts = new HashMap<>();

  ReportedVoters(Topology topology) {
    this.topology = topology;
    topology.follow(() -> counts.keySet().retainAll(topology.lanes()));
  }

  /** Whether a mandate speaks for most of the lane's voters. */
  boolean backs(LaneId lane, Mandate mandate) {
    return 2 * size(mandate) > count(lane);
  }

  /**
   * Takes two mandates that one working replica has shown in turn. The count changes only on the
   * word of a replica that is believed, or was just before, which a stray never was.
   */
  void hear(LaneId lane, Mandate earlier, Mandate latest) {
    if (backs(lane, earlier) || backs(lane, latest)) counts.put(lane, latest.seats());
  }

  /** 0 if there has been none. */
  int lastReport(LaneId lane) {
    return counts.getOrDefault(lane, 0);
  }

  void recall(LaneId lane, int count) {
    counts.put(lane, count);
  }

  private int count(LaneId lane) {
    int listed = topology.replicas(lane.home()).size();
    return Math.min(listed, counts.getOrDefault(lane, listed));
  }

  private static int size(Mandate mandate) {
    return Math.min(mandate.listed(), mandate.voters());
  }
}
