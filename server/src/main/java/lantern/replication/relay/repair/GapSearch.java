package lantern.replication.relay.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Lane;
import lantern.replication.relay.state.RelayContext;

/**
 * Decides when a lane's only voter stops looking for the entries of files that it has lost: once
 * every other replica that may keep the lane has said that it lacks them, or has been silent for
 * {@code max_hold}.
 */
final class GapSearch {
  private static final System.Logger LOG = System.getLogger(GapSearch.class.getName());
  private static final long WARN_NANOS = SECONDS.toNanos(10);

  /** A neighbour cannot help while it is in another epoch, and soon follows into a new one. */
  private static final long NEIGHBOUR_LACKS_NANOS = SECONDS.toNanos(3);

  private final RelayContext context;
  private final Lane lane;
  private final Set<ReplicaId> called = new HashSet<>();
  private final Set<ReplicaId> lacking = new HashSet<>();
  private final Map<ReplicaId, Long> firstLackedAtNanos = new HashMap<>();

  /** The first entry that is missing, or 0. */
  private long position;

  /** The first later entry that some replica has. */
  private long offeredFrom = Long.MAX_VALUE;

  private long sinceNanos;
  private boolean hasWarned;

  GapSearch(RelayContext context, Lane lane) {
    this.context = context;
    this.lane = lane;
  }

  void noteCall(ReplicaId donor) {
    called.add(donor);
  }

  /**
   * @param trimmedThrough how far that replica has trimmed its log, or 0 if that is not the reason
   */
  void noteLack(ReplicaId donor, long trimmedThrough, long nowNanos) {
    boolean isOfEarlierPosition = trimmedThrough > 0 && trimmedThrough < position;
    if (position == 0 || isOfEarlierPosition) return;
    long lackedNanos = nowNanos - firstLackedAtNanos.computeIfAbsent(donor, _ -> nowNanos);
    if (context.wan().isOfOtherRegion(donor) || lackedNanos > NEIGHBOUR_LACKS_NANOS) {
      lacking.add(donor);
    }
    if (trimmedThrough > 0) offeredFrom = Math.min(offeredFrom, trimmedThrough + 1);
  }

  /**
   * @param isBetweenDonors no answer can be on its way
   */
  void tick(boolean isBetweenDonors, long nowNanos) {
    long missing = lane.log().afterGap() == 0 ? 0 : lane.log().damagedPosition().orElse(0);
    if (missing != position) startOver(missing, nowNanos);
    if (position == 0 || !isBetweenDonors) return;
    var awaited = awaited();
    boolean isOver = nowNanos - sinceNanos > context.home().maxHold().toNanos();
    if (awaited.isEmpty() || (isOver && awaited.stream().allMatch(this::hadItsChance))) {
      lane.giveUpGapBefore(offeredFrom);
    } else if (!hasWarned && nowNanos - sinceNanos > WARN_NANOS) {
      hasWarned = true;
      LOG.log(
          System.Logger.Level.WARNING,
          "Lane {0} has lost files, and waits up to max_hold for {1}, which may have their events."
              + " Start or reconnect them. To give the events up, restart with a short max_hold",
          lane.id(),
          awaited);
    }
  }

  /** A neighbour is called only while it is heard. */
  private boolean hadItsChance(ReplicaId id) {
    return called.contains(id) || context.neighbourhood().silent().contains(id);
  }

  private void startOver(long missing, long nowNanos) {
    position = missing;
    called.clear();
    lacking.clear();
    firstLackedAtNanos.clear();
    offeredFrom = Long.MAX_VALUE;
    sinceNanos = nowNanos;
    hasWarned = false;
  }

  private List<ReplicaId> awaited() {
    var topology = context.topology();
    return topology.regionsKeeping(lane.id().home()).stream()
        .flatMap(region -> topology.replicas(region).stream())
        .filter(id -> !id.equals(context.self()) && !lacking.contains(id))
        .toList();
  }
}
