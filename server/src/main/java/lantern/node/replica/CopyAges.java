package lantern.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import lantern.base.cluster.Region;
import lantern.base.log.Lane;
import lantern.base.topic.Freshness.Standing;

/**
 * Carries the age of each other home's copy across a restart. A region that restarts in a cut has
 * nobody to ask, and a copy of unknown age is served to no token that can be revoked.
 */
public final class CopyAges {
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(100);
  private static final long NOTE_EVERY_NANOS = SECONDS.toNanos(1);

  /** The newest may name entries that the process did not live to write. */
  private static final int KEPT_OF_A_HOME = 4;

  /** A home that has yet to be heard looks cut off. */
  private static final long BELIEVES_A_CUT_NANOS = SECONDS.toNanos(5);

  /** A position in one of a home's lanes. */
  public record Reach(int lane, long epoch, long position) {}

  /**
   * All that the home had committed by then lies at or before those positions.
   *
   * @param asOfNanos on the machine's monotonic clock, which a reboot starts anew
   */
  public record Age(String home, long asOfNanos, List<Reach> lanes) {}

  private final Region own;
  private final List<Lane> lanes;
  private final long startedNanos;
  private final Set<Region> wasCutOff = new HashSet<>();
  private long reviewAtNanos;

  /** Oldest first. */
  private volatile List<Age> ages = List.of();

  CopyAges(Region own, List<Lane> lanes, long nowNanos) {
    this.own = own;
    this.reviewAtNanos = nowNanos;
    this.lanes = lanes;
    this.startedNanos = nowNanos;
  }

  /** What the next process should be given. Safe on any thread. */
  public List<Age> toKeep() {
    return ages;
  }

  /** Takes what an earlier process kept since the machine's boot. Call it before the first turn. */
  public void recall(List<Age> kept) {
    ages = List.copyOf(kept);
  }

  /** Notes how old the copies are. It sets no time of its own. */
  void turn(Function<Region, Standing> standingOf, long nowNanos) {
    if (nowNanos - reviewAtNanos < 0) return;
    reviewAtNanos = nowNanos + REVIEW_NANOS;
    for (var home : lanes.stream().map(lane -> lane.id().home()).distinct().toList()) {
      if (!home.equals(own)) standingOf.apply(home).asOfNanos().ifPresent(it -> note(home, it));
    }
  }

  /** Gives the kept age to a standing that a cut leaves without one. */
  Standing complete(Region home, Standing standing, long nowNanos) {
    if (standing.asOfNanos().isPresent()) {
      wasCutOff.remove(home);
      return standing;
    }
    if (standing.cutOff() && nowNanos - startedNanos > BELIEVES_A_CUT_NANOS) wasCutOff.add(home);
    if (!wasCutOff.contains(home)) return standing;
    return of(home).reversed().stream()
        .filter(age -> lanesOf(home).stream().allMatch(lane -> hasReached(lane, age)))
        .findFirst()
        .map(age -> new Standing(OptionalLong.of(age.asOfNanos), standing.cutOff()))
        .orElse(standing);
  }

  private void note(Region home, long asOfNanos) {
    var earlier = of(home);
    if (!earlier.isEmpty() && asOfNanos - earlier.getLast().asOfNanos < NOTE_EVERY_NANOS) return;
    var next = new ArrayList<>(ages);
    if (earlier.size() >= KEPT_OF_A_HOME) next.remove(earlier.getFirst());
    next.add(new Age(home.name(), asOfNanos, lanesOf(home).stream().map(CopyAges::reach).toList()));
    ages = List.copyOf(next);
  }

  private static Reach reach(Lane lane) {
    return new Reach(lane.id().number(), lane.committed().epoch().value(), lane.asOfPosition());
  }

  private static boolean hasReached(Lane lane, Age age) {
    return lane.index().isWhole()
        && age.lanes.stream()
            .anyMatch(
                it ->
                    it.lane == lane.id().number()
                        && it.epoch == lane.committed().epoch().value()
                        && it.position <= lane.index().appliedThrough());
  }

  private List<Age> of(Region home) {
    return ages.stream().filter(age -> age.home.equals(home.name())).toList();
  }

  private List<Lane> lanesOf(Region home) {
    return lanes.stream().filter(lane -> lane.id().home().equals(home) && lane.isKept()).toList();
  }
}
