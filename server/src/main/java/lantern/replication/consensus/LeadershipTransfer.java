package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.function.Predicate;
import lantern.base.cluster.ReplicaId;
import lantern.replication.consensus.RaftMessage.TimeoutNow;
import lantern.replication.health.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Passes a lane on without an election: when its leader must go, or when {@link Placement} has a
 * better one.
 */
final class LeadershipTransfer {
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
    if (!isWilling()) {
      retryAtNanos =
          Math.min(retryAtNanos, sinceNanos + 2 * group.commitLatency.stretched(GIVE_UP_NANOS));
    }
    if (target != null || nowNanos < retryAtNanos) return;
    target = chooseTarget(nowNanos);
    told = false;
    sinceNanos = nowNanos;
  }

  private boolean isWilling() {
    return host.willingToLead && !group.lane.awaitsRefill();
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
    boolean staying = isWilling() && group.configuration().has(host.self);
    // A handover takes as long as three commits, and publishes would not wait for it.
    if (staying && group.commitLatency.isSlow()) return null;
    int round = group.lane.id().number() / group.configuration().ids().size();
    long steadyNanos = staying ? Placement.STEADY_NANOS + round * Placement.BETWEEN_LANES_NANOS : 0;
    Predicate<ReplicaId> isAble =
        id ->
            streams.get(id) instanceof FollowerStream stream
                && group.configuration().counts(id, stream.ack().incarnation())
                && stream.ack().syncedThrough() >= group.log.committedThrough() - 2
                && stream.steadyNanos(nowNanos) >= steadyNanos;
    var order = host.topology.preferenceOrder(group.configuration().ids(), group.lane.id());
    var placement = host.health.placement();
    var chosen =
        staying
            ? placement.betterLeader(group.lane.id().number(), order, isAble, nowNanos)
            : placement.heir(order.stream().filter(isAble).toList(), nowNanos);
    return chosen.orElse(null);
  }
}
