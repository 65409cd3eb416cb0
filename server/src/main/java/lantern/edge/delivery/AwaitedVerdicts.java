package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.cluster.Region;
import lantern.base.seal.Seal;
import lantern.base.seal.SealDesk;
import lantern.base.topic.Freshness;
import org.jspecify.annotations.Nullable;

/**
 * The seals that a connection came with, and that may yet show a rollback. Until a home has judged
 * its seal, the client's cursors may name events that it never had, and it is not live. A verdict
 * may never come, so each wait has an end.
 */
final class AwaitedVerdicts {
  private static final long HOLD_NANOS = SECONDS.toNanos(5);

  /** Time for which the home is cut off does not count. */
  private static final long DOUBT_NANOS = SECONDS.toNanos(10);

  private static final class Doubt {
    final Seal seal;
    long sinceNanos;
    boolean holdsCursors = true;
    OptionalLong clearedAtNanos = OptionalLong.empty();

    Doubt(Seal seal, long sinceNanos) {
      this.seal = seal;
      this.sinceNanos = sinceNanos;
    }
  }

  private final SealDesk desk;
  private final Freshness freshness;
  private final List<Doubt> doubts = new ArrayList<>(0);

  AwaitedVerdicts(SealDesk desk, Freshness freshness, List<SealDesk.Shown> shown, long nowNanos) {
    this.desk = desk;
    this.freshness = freshness;
    for (var it : shown) if (it.seal() instanceof Seal seal) doubts.add(new Doubt(seal, nowNanos));
  }

  /** Returns whether any is still awaited. */
  boolean review(@Nullable String user, long nowNanos) {
    for (var doubt : doubts) {
      boolean isCutOff = freshness.of(doubt.seal.home()).cutOff();
      doubt.holdsCursors &= !isCutOff && nowNanos - doubt.sinceNanos < HOLD_NANOS;
      if (isCutOff) doubt.sinceNanos = nowNanos;
    }
    doubts.removeIf(it -> nowNanos - it.sinceNanos >= DOUBT_NANOS || isSettled(it, user, nowNanos));
    return !doubts.isEmpty();
  }

  /** A verdict can overtake the new epoch that it has started. */
  private boolean isSettled(Doubt doubt, @Nullable String user, long nowNanos) {
    var home = doubt.seal.home();
    var given = desk.of(home).exchange(doubt.seal, user);
    if (given.isEmpty()) return false;
    if (given.get().epochs().equals(doubt.seal.epochs())) return true;
    long clearedAtNanos = doubt.clearedAtNanos.orElse(nowNanos);
    doubt.clearedAtNanos = OptionalLong.of(clearedAtNanos);
    return freshness.of(home).asOfNanos().orElse(clearedAtNanos) - clearedAtNanos > 0;
  }

  boolean doubts(Region home) {
    return doubts.stream().anyMatch(it -> it.seal.home().equals(home));
  }

  boolean holdsCursorsOf(Region home) {
    return doubts.stream().anyMatch(it -> it.holdsCursors && it.seal.home().equals(home));
  }
}
