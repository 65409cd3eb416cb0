package lantern.consensus;

import java.util.Map;
import java.util.Optional;
import lantern.cluster.ReplicaId;
import lantern.consensus.Roster.Seat;
import org.jspecify.annotations.Nullable;

/** A leader's changes to the roster: new boots that join, and voters added or removed. */
final class Seating {
  private final Group group;
  private final Host host;
  private final Map<ReplicaId, FollowerStream> streams;

  /** An operator's change, and the roster that it was judged against. */
  private record Wanted(Roster from, Roster to) {}

  private @Nullable Wanted wanted;

  Seating(Group group, Map<ReplicaId, FollowerStream> streams) {
    this.group = group;
    this.host = group.host;
    this.streams = streams;
  }

  /** The roster to write now, if any. Call it only when the present one has committed. */
  Optional<Roster> nextRoster(long nowNanos) {
    var present = group.roster();
    var change = wanted;
    wanted = null;
    if (change != null && change.from.equals(present)) return Optional.of(change.to);

    Roster joined = null;
    for (var seat : present.seats().entrySet()) {
      long boot = voter(seat.getKey(), nowNanos).boot();
      if (boot != 0 && boot != seat.getValue().boot()) {
        var newSeat = new Seat(boot, host.drawName(), false);
        joined = (joined == null ? present : joined).with(seat.getKey(), newSeat);
      }
    }
    return Optional.ofNullable(joined);
  }

  /** It is confirmed, and answers. */
  boolean isPresent(ReplicaId id, long nowNanos) {
    return group.roster().counts(id, voter(id, nowNanos));
  }

  /** Gives the reason if the change is unsafe. */
  Optional<String> add(ReplicaId id, long nowNanos) {
    if (group.roster().has(id)) return Optional.empty();
    var stream = streams.get(id);
    if (stream == null || !stream.isFit(nowNanos)) {
      return Optional.of(
          id + " is not running, or has not caught up; start it and wait until it is ready");
    }
    var seat = new Seat(stream.ack().voter().boot(), host.drawName(), true);
    return want(group.roster().with(id, seat), nowNanos);
  }

  /** Gives the reason if the change is unsafe. A leader hands over before it is removed. */
  Optional<String> remove(ReplicaId id, long nowNanos) {
    var roster = group.roster();
    if (!roster.has(id)) return Optional.empty();
    if (roster.seats().size() == 1) return Optional.of(id + " is the region's only voter");
    var refusal = want(roster.without(id), nowNanos);
    if (id.equals(host.self)) wanted = null;
    return refusal;
  }

  private Optional<String> want(Roster next, long nowNanos) {
    var absent =
        next.ids().stream()
            .filter(id -> group.roster().has(id) && !isPresent(id, nowNanos))
            .toList();
    if (next.seats().size() - absent.size() < next.majority()) {
      // A new leader has yet to hear from its followers, and the operator's command asks again.
      if (absent.stream().anyMatch(id -> isAwaited(id, nowNanos))) return Optional.empty();
      return Optional.of(
          "that would leave no majority, with " + absent + " away; bring them back first");
    }
    wanted = new Wanted(group.roster(), next);
    return Optional.empty();
  }

  private boolean isAwaited(ReplicaId id, long nowNanos) {
    var stream = streams.get(id);
    return stream != null
        && host.reaches(id)
        && stream.isHeard(nowNanos)
        && stream.ack().term() == 0;
  }

  private Voter voter(ReplicaId id, long nowNanos) {
    if (id.equals(host.self)) return group.voter();
    var stream = streams.get(id);
    return stream != null && stream.isHeard(nowNanos) ? stream.ack().voter() : Voter.UNKNOWN;
  }
}
