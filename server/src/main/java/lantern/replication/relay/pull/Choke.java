package lantern.replication.relay.pull;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.replication.health.PullCapacity;
import lantern.replication.relay.message.LaneStatus;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.RelayContext;
import org.jspecify.annotations.Nullable;

/**
 * Notices a lane that falls behind on a flow with no room, where the plan knows of no full link.
 * Then one of the flow's two machines is too thin, which no route between regions would mend. It is
 * the sender if what its neighbour sends here does not queue, and otherwise this replica.
 *
 * <p>The plan takes many thin machines for a full link. But a full link delays all who share it, so
 * a sender or a receiver whose flow is held back while a neighbour's is not is thin whatever the
 * plan says.
 */
final class Choke {
  /** Time for the plan to name a full link, and for rate control to find what there is. */
  private static final long ROUND_NANOS = SECONDS.toNanos(3);

  private static final long MIN_BACKLOG_MILLIS = 1000;

  /** A backlog that shrinks by this much in a round is left to end by itself. */
  private static final long SHRINKING_MILLIS = 300;

  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(20);

  /** What has been seen of one parent since a moment. */
  private static final class Round {
    final RemoteSource parent;
    final PullCapacity.Baseline start;
    final long backlogMillis;
    long lastBacklogMillis;
    int looks;
    int unexplained;
    int neighbourClear;
    int queuedAlone;
    int heldAlone;

    Round(RemoteSource parent, long backlogMillis, PullCapacity.Baseline start) {
      this.parent = parent;
      this.backlogMillis = backlogMillis;
      this.lastBacklogMillis = backlogMillis;
      this.start = start;
    }
  }

  private final RelayContext context;
  private final LocalLane localLane;
  private final RemoteSources sources;
  private final PullCapacity capacity;
  private @Nullable Round round;

  Choke(RelayContext context, LocalLane localLane, RemoteSources sources) {
    this.context = context;
    this.localLane = localLane;
    this.sources = sources;
    this.capacity = context.neighbourhood().health().placement().pullCapacity();
  }

  /** Call it whenever the lane is tended. */
  void watch(@Nullable RemoteSource parent, long nowNanos) {
    if (parent == null
        || !parent.link().inbound().limited()
        || !sources.isHeard(parent, nowNanos)) {
      if (round != null) capacity.noteBacklog(localLane.id(), 0, 0);
      round = null;
      return;
    }
    long backlogMillis = parent.clockMillis() - localLane.lane().committed().clockMillis();
    if (round == null || !round.parent.equals(parent))
      round = new Round(parent, backlogMillis, capacity.start(nowNanos));
    capacity.noteBacklog(localLane.id(), backlogMillis, backlogMillis - round.lastBacklogMillis);
    round.lastBacklogMillis = backlogMillis;
    round.looks++;
    if (parent.link().lacksRoom()) {
      if (context.routing().isKnownClear(parent.region())) round.unexplained++;
      else if (isClearNextDoor(round)) round.heldAlone++;
    }
    if (clearNeighbour(parent, nowNanos) instanceof RemoteSource other) {
      round.neighbourClear++;
      if (queuesAlone(parent, other)) round.queuedAlone++;
    }
    long tookNanos = nowNanos - round.start.atNanos();
    if (tookNanos < (isInherited(round) ? ROUND_NANOS * 2 / 3 : ROUND_NANOS)) return;

    boolean fallsBehind =
        backlogMillis > Math.max(MIN_BACKLOG_MILLIS, round.backlogMillis - SHRINKING_MILLIS);
    if (fallsBehind) blame(round, nowNanos);
    round = null;
  }

  /** A neighbour has given the lane up with this backlog, so the plan has had its time already. */
  private boolean isInherited(Round round) {
    return round.backlogMillis > MIN_BACKLOG_MILLIS
        && context.neighbourhood().heard().stream()
            .anyMatch(
                it ->
                    it.in(localLane.id()) instanceof Peer peer
                        && peer.status().fitness() == LaneStatus.Fitness.UNFED);
  }

  private void blame(Round round, long nowNanos) {
    boolean isUnexplained = 4 * round.unexplained > 3 * round.looks;
    if (2 * round.neighbourClear > round.looks) {
      if (isUnexplained || 2 * round.queuedAlone > round.looks)
        sources.avoid(round.parent, nowNanos);
      return;
    }
    sources.sampleNeighbourOf(round.parent, ROUND_NANOS + RelayTiming.POLL_NANOS, nowNanos);
    boolean isOwn = 4 * (round.unexplained + round.heldAlone) > 3 * round.looks;
    if (!sources.forgive(nowNanos) && isOwn) capacity.measure(round.start, nowNanos);
  }

  /**
   * An idle flow may meet no queue even on a full link. That is worth one move, but after that only
   * a neighbour that pulls is believed.
   */
  private boolean isClearNextDoor(Round round) {
    return context.neighbourhood().heard().stream()
        .filter(it -> it.hearsClearly(round.parent.region()))
        .anyMatch(it -> it.pullsFrom(localLane.id().home()) || !isInherited(round));
  }

  /**
   * Each flow in the end takes a standing queue for distance, at a moment of its own. So the other
   * may only seem clear, unless its round trip is the shorter.
   */
  private static boolean queuesAlone(RemoteSource parent, RemoteSource other) {
    return parent.link().congestion().queueNanos() > QUEUE_NANOS
        && parent.link().roundTripNanos() > other.link().roundTripNanos() + QUEUE_NANOS;
  }

  private @Nullable RemoteSource clearNeighbour(RemoteSource parent, long nowNanos) {
    for (var other : sources.all()) {
      if (!other.equals(parent)
          && other.region().equals(parent.region())
          && !sources.isAvoided(other)
          && sources.isHeard(other, nowNanos)
          && other.link().isClear()) return other;
    }
    return null;
  }
}
