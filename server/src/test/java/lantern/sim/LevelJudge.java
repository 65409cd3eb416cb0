package lantern.sim;

import static lantern.sim.Judge.require;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Service;

/** Checks that no new format may be written while any listed replica could run an older release. */
final class LevelJudge implements Watcher {
  /** The highest floor that each machine has had on its disk. */
  private final Map<ReplicaId, FeatureLevel> floors = new HashMap<>();

  private final Map<ReplicaId, Instance> started = new HashMap<>();
  private FeatureLevel inForce = FeatureLevel.OLDEST;

  @Override
  public void sent(Machine from, Machine to, Service service, byte[] frame, boolean abandoned) {
    if (inForce != FeatureLevel.NEWEST && from.isUp()) noteFloor(from.process);
  }

  @Override
  public void turned(Instance process) {
    if (inForce == FeatureLevel.NEWEST) return;
    noteFloor(process);
    var level = process.replica.levels().inForce();
    boolean isFromItsLog = !process.equals(started.put(process.machine.id, process));
    if (!inForce.isBelow(level)) return;
    inForce = level;
    // A folder from another world, such as a drill, rose there.
    if (isFromItsLog) return;
    for (var region : process.topology.regions()) {
      for (var id : process.topology.replicas(region)) {
        require(
            !floors.getOrDefault(id, FeatureLevel.BASE).isBelow(level),
            "a feature level is in force only once every replica's folder refuses older releases");
      }
    }
  }

  boolean hasReached(FeatureLevel level) {
    return !inForce.isBelow(level)
        || started.values().stream().anyMatch(it -> it.replica.levels().allows(level));
  }

  private void noteFloor(Instance process) {
    floors.merge(process.machine.id, process.disk.floor().floor(), FeatureLevel::max);
  }
}
