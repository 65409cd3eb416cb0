package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import lantern.base.cluster.ReplicaId;
import lantern.replication.consensus.RaftMessage.TimeoutNow;
import org.jspecify.annotations.Nullable;

/**
 * Passes a lane on without an election: when its leader must go, or when a preferred replica is
 * back and has less to do.
 */
final class LeadershipTransfer {
  /** A replica that comes and goes must not take the lane with it each time. */
  private static final long STEADY_NANOS = SECONDS.toNanos(2);

  /** One that is back takes its lanes one at a time, so that a cold process is not swamped. */
  private static final long BETWEEN_LANES_NANOS = MILLISECONDS.toNanos(400);

  private static final long GIVE_UP_NANOS = MILLISECONDS.toNanos(400);
  private static final long RETRY_NANOS = SECONDS.toNanos(10);

  private final Group group;
  private final GroupContext host;
  private final Map<ReplicaId, FollowerStream> streams;

  private @Nullable ReplicaId target;
  private boolean told;
  private long sinceNanos;
  private long retryAtNanos;

  LeadershipTransfer(Group group, Map<ReplicaId, FollowerStream> streams, long nowNanos) {
    this.group = group;
    this.host = group.host;
    this.streams = streams;
    this.retryAtNanos = nowNanos;
  }

  /** Nothing is written meanwhile, so that the target's log stays as new as any. */
  boolean isUnderWay() {
    return target != null;
  }

  void review(long nowNanos) {
    if (target != null && nowNanos - sinceNanos > patienceNanos(target, nowNanos)) {
      target = null;
      retryAtNanos = nowNanos + RETRY_NANOS;
    }
    if (!host.willingToLead) {
      retryAtNanos =
          Math.min(retryAtNanos, sinceNanos + 2 * group.commitLatency.stretched(GIVE_UP_NANOS));
    }
    if (target != null || nowNanos < retryAtNanos) return;
    target = chooseTarget(nowNanos);
    told = false;
    sinceNanos = nowNanos;
  }

  private long patienceNanos(ReplicaId target, long nowNanos) {
    return host.health.isHeard(target, nowNanos)
        ? group.commitLatency.stretched(GIVE_UP_NANOS)
        : GIVE_UP_NANOS;
  }

  /** Call it when all that was written has committed. */
  void speak(long nowNanos) {
    var stream = target == null ? null : streams.get(target);
    if (target == null || stream == null || told) return;
    told = stream.ack().syncedThrough() == group.log.last().position();
    if (!told) return;
    group.send(target, new TimeoutNow(group.term()), nowNanos);
    if (group.commitLatency.isSlow()) sinceNanos = nowNanos;
  }

  private @Nullable ReplicaId chooseTarget(long nowNanos) {
    boolean staying = host.willingToLead && group.configuration().has(host.self);
    // A handover takes as long as three commits, and publishes would not wait for it.
    if (staying && group.commitLatency.isSlow()) return null;
    int round = group.lane.id().number() / group.configuration().ids().size();
    long steadyNanos = staying ? STEADY_NANOS + round * BETWEEN_LANES_NANOS : 0;
    ReplicaId slowHeir = null;
    for (var id : host.topology.preferenceOrder(group.configuration().ids(), group.lane.id())) {
      if (staying && id.equals(host.self)) return null;
      var stream = streams.get(id);
      if (stream != null
          && group.configuration().counts(id, stream.ack().incarnation())
          && stream.ack().syncedThrough() >= group.log.committedThrough() - 2
          && stream.steadyNanos(nowNanos) >= steadyNanos
          && (!staying || host.health.evensLoadToGive(id))) {
        boolean isChoked = host.health.isChoked(id, nowNanos);
        if (!isChoked && (staying || host.health.isQuick(id))) return id;
        if (!staying && slowHeir == null) slowHeir = id;
      }
    }
    return slowHeir;
  }
}
