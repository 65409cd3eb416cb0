package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;

/**
 * Tells a lane's leader of absent regions that were back while no leader could record it. A leader
 * that was down then would otherwise take two cuts for one. While there is no leader to tell, the
 * word is stored, so that it outlasts a restart.
 */
final class Returns {
  private static final long TELL_EVERY_NANOS = SECONDS.toNanos(1);

  private final Group group;
  private long tellAtNanos;

  /** For each region, the last absence whose end has been stored. */
  private final Map<Region, Absence> stored = new HashMap<>();

  Returns(Group group, long nowNanos) {
    this.group = group;
    this.tellAtNanos = nowNanos;
  }

  void tick(long nowNanos) {
    var absences = group.configuration().absences();
    if (absences.isEmpty() || nowNanos < tellAtNanos) return;
    tellAtNanos = nowNanos + TELL_EVERY_NANOS;
    var retention = group.host.retention;
    for (var absence : absences) {
      var region = absence.region();
      retention.heardAtSecondHand(
          region, lane(), group.lane.index().storedReturn(region), nowNanos);
      long through = retention.returnedThrough(lane(), absence, nowNanos);
      if (through == 0) continue;
      if (group.asLeader().isEmpty()) tell(absence, through, nowNanos);
    }
  }

  private void tell(Absence absence, long through, long nowNanos) {
    var epoch = group.log.last().epoch();
    if (group.role().leader(nowNanos) instanceof ReplicaId leader) {
      group.send(leader, new RaftMessage.Returned(absence.region(), epoch, through), nowNanos);
    } else if (!absence.equals(stored.put(absence.region(), absence))) {
      group.lane.index().storeReturn(absence.region(), epoch, through);
    }
  }

  void hear(RaftMessage.Returned word, long nowNanos) {
    if (word.epoch().equals(group.log.last().epoch())
        && word.through() <= group.log.committedThrough()) {
      group.host.retention.heardAtSecondHand(word.region(), lane(), word.through(), nowNanos);
    }
  }

  private int lane() {
    return group.lane.id().number();
  }
}
