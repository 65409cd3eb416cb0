package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.base.cluster.ReplicaId;

/**
 * Tells a lane's leader of absent regions that were back while no leader could record it. A leader
 * that was down then would otherwise take two cuts for one.
 */
final class Returns {
  private static final long TELL_EVERY_NANOS = SECONDS.toNanos(1);

  private final Group group;
  private long tellAtNanos;

  Returns(Group group, long nowNanos) {
    this.group = group;
    this.tellAtNanos = nowNanos;
  }

  void tick(long nowNanos) {
    var absences = group.configuration().absences();
    if (absences.isEmpty() || nowNanos < tellAtNanos || group.asLeader().isPresent()) return;
    if (!(group.role().leader(nowNanos) instanceof ReplicaId leader)) return;
    tellAtNanos = nowNanos + TELL_EVERY_NANOS;
    for (var absence : absences) {
      long through = group.host.retention.returnedThrough(lane(), absence, nowNanos);
      if (through == 0) continue;
      var epoch = group.log.last().epoch();
      group.send(leader, new RaftMessage.Returned(absence.region(), epoch, through), nowNanos);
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
