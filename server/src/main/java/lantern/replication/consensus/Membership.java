package lantern.replication.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Room;
import lantern.replication.consensus.Configuration.Voter;
import lantern.replication.health.Stall;
import org.jspecify.annotations.Nullable;

/**
 * A leader's changes to the configuration: new incarnations that join, and voters added or removed.
 */
final class Membership {
  private final Group group;
  private final GroupContext host;
  private final Map<ReplicaId, FollowerStream> streams;

  /** An operator's change, and the configuration that it was judged against. */
  private record Wanted(Configuration from, Configuration to) {}

  private @Nullable Wanted wanted;

  Membership(Group group, Map<ReplicaId, FollowerStream> streams) {
    this.group = group;
    this.host = group.host;
    this.streams = streams;
  }

  /** The configuration to write now, if any. Call it only when the present one has committed. */
  Optional<Configuration> nextConfiguration(long nowNanos) {
    var present = group.configuration();
    if (wanted != null && wanted.from.equals(present)) return Optional.of(wanted.to);
    wanted = null;

    Configuration joined = null;
    for (var voter : present.voters().entrySet()) {
      long incarnation = incarnation(voter.getKey(), nowNanos).id();
      if (incarnation != 0 && incarnation != voter.getValue().incarnation()) {
        var newVoter = new Voter(incarnation, host.drawName(), false);
        joined = (joined == null ? present : joined).with(voter.getKey(), newVoter);
      }
    }
    return Optional.ofNullable(joined);
  }

  /** It is confirmed, and answers. */
  boolean isPresent(ReplicaId id, long nowNanos) {
    return group.configuration().counts(id, incarnation(id, nowNanos));
  }

  /** It is confirmed, and would help to commit an event that was written now. */
  boolean isStoring(ReplicaId id, long nowNanos) {
    var stream = streams.get(id);
    return isCommitting(id, nowNanos)
        && (stream != null
            ? stream.isStoring(nowNanos)
            : host.room.get() != Room.FULL && !group.lane.isStuck());
  }

  /** It helps to commit no-op entries at least, as a full disk may. */
  boolean isCommitting(ReplicaId id, long nowNanos) {
    var stream = streams.get(id);
    return isPresent(id, nowNanos)
        && (stream != null
            ? stream.isFit(nowNanos) && stream.isSyncing(nowNanos)
            : host.health.unreadiness() != Stall.HUNG_DISK);
  }

  /**
   * The room of the best majority that could commit now, or of all that are left if they are fewer.
   * Room on a disk that is dead or hung is of no use, but a full one may be why commits have ended.
   */
  Room room(long nowNanos) {
    var configuration = group.configuration();
    var rooms = new ArrayList<Room>();
    for (var id : configuration.ids()) {
      var stream = streams.get(id);
      if (stream == null) {
        rooms.add(host.room.get());
      } else if (stream.isSyncing(nowNanos)
          || (stream.isHeard(nowNanos) && stream.ack().room() == Room.FULL)) {
        rooms.add(stream.ack().room());
      }
    }
    return rooms.stream()
        .sorted()
        .limit(configuration.majority())
        .max(Comparator.naturalOrder())
        .orElse(Room.PLENTY);
  }

  /** It answers, and will be confirmed as soon as it has caught up. */
  boolean isCatchingUp(ReplicaId id, long nowNanos) {
    var voter = group.configuration().voter(id).orElse(Voter.VACANT);
    return voter.trusted() && voter.incarnation() == incarnation(id, nowNanos).id();
  }

  /** Gives the reason if the change is unsafe. */
  Optional<String> add(ReplicaId id, long nowNanos) {
    if (group.configuration().has(id)) return Optional.empty();
    var stream = streams.get(id);
    if (stream == null || !stream.isStoring(nowNanos)) {
      return Optional.of(
          id
              + " is not running, has not caught up, or has a full disk; start it and wait until it"
              + " is ready");
    }
    var voter = new Voter(stream.ack().incarnation().id(), host.drawName(), true);
    // One more that stores makes nothing worse, so a region that is full may still grow.
    return want(group.configuration().with(id, voter), it -> isPresent(it, nowNanos), nowNanos);
  }

  /** Gives the reason if the change is unsafe. A leader hands over before it is removed. */
  Optional<String> remove(ReplicaId id, long nowNanos) {
    var configuration = group.configuration();
    if (!configuration.has(id)) return Optional.empty();
    if (configuration.voters().size() == 1) return Optional.of(id + " is the region's only voter");
    var refusal =
        want(
            configuration.without(id, host.topology::has), it -> isStoring(it, nowNanos), nowNanos);
    if (id.equals(host.self)) wanted = null;
    return refusal;
  }

  private Optional<String> want(Configuration next, Predicate<ReplicaId> counts, long nowNanos) {
    var absent =
        next.ids().stream()
            .filter(id -> group.configuration().has(id) && !counts.test(id))
            .toList();
    if (next.voters().size() - absent.size() < next.majority()) {
      // A new leader has yet to hear from its followers, and the operator's command asks again.
      if (absent.stream().anyMatch(id -> isAwaited(id, nowNanos))) return Optional.empty();
      return Optional.of(
          "that would leave no majority, with "
              + absent
              + " away or unable to store; bring them back first");
    }
    wanted = new Wanted(group.configuration(), next);
    return Optional.empty();
  }

  private boolean isAwaited(ReplicaId id, long nowNanos) {
    var stream = streams.get(id);
    return stream != null
        && host.reaches(id)
        && stream.isHeard(nowNanos)
        && stream.ack().term() == 0;
  }

  private Incarnation incarnation(ReplicaId id, long nowNanos) {
    if (id.equals(host.self)) return group.incarnation();
    var stream = streams.get(id);
    return stream != null && stream.isHeard(nowNanos)
        ? stream.ack().incarnation()
        : Incarnation.UNKNOWN;
  }
}
