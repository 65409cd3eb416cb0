package lantern.node.replica;

import java.util.List;
import java.util.function.Predicate;
import lantern.base.cluster.LaneId;
import lantern.base.log.Lane;
import lantern.base.peer.Metronome;

/**
 * Has all lanes apply their entries together, once a beat. Slices and deliveries follow each round,
 * so this paces them too. A lane that is led here never waits, since its publishes are answered
 * only once they are applied.
 */
final class ApplyRounds {
  private final List<Lane> lanes;
  private final List<Lane> homeLanes;
  private final Predicate<LaneId> isLed;
  private final Metronome beat;

  /** Some entry waits for the next beat. */
  private boolean isOwed;

  ApplyRounds(List<Lane> lanes, List<Lane> homeLanes, Predicate<LaneId> isLed, Metronome beat) {
    this.lanes = lanes;
    this.homeLanes = homeLanes;
    this.isLed = isLed;
    this.beat = beat;
  }

  /** Returns whether more can be applied at once. */
  boolean apply(long nowNanos) {
    if (!beat.isDue(nowNanos)) return applyLed();
    if (isAnyWaiting()) beat.spend(nowNanos);
    isOwed = false;
    boolean hasMore = false;
    for (var lane : lanes) hasMore |= lane.apply();
    return hasMore;
  }

  /** The same, for the lanes that are led here. */
  boolean applyLed() {
    boolean hasMore = false;
    for (var lane : homeLanes) if (isLed.test(lane.id())) hasMore |= lane.apply();
    return hasMore;
  }

  /** Sees to the entries that the rest of the turn has stored, and returns when to call again. */
  long finish(long nowNanos) {
    if (!isAnyWaiting()) return Long.MAX_VALUE;
    if (!beat.isDue(nowNanos)) return beat.dueAtNanos();
    return apply(nowNanos) ? nowNanos : Long.MAX_VALUE;
  }

  boolean isAnyLed() {
    for (var lane : homeLanes) if (isLed.test(lane.id())) return true;
    return false;
  }

  /** For a core that is not woken when a round is over. */
  long lookAgainAtNanos(long nowNanos) {
    for (var lane : lanes) if (lane.index().isApplying()) return beat.after(nowNanos);
    return Long.MAX_VALUE;
  }

  private boolean isAnyWaiting() {
    for (int i = 0; i < lanes.size() && !isOwed; i++) {
      var lane = lanes.get(i);
      isOwed =
          lane.isKept()
              && !lane.index().isApplying()
              && !lane.isStuck()
              && lane.index().appliedThrough() < lane.log().committedThrough();
    }
    return isOwed;
  }
}
