package lantern.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import lantern.base.cluster.FeatureLevel;
import lantern.node.admin.ClusterView.Answer;
import lantern.node.admin.ClusterView.RegionView;
import lantern.node.admin.ReplicaState.Upgrade;

/**
 * The cluster's feature level, and what keeps it from rising.
 *
 * @param level the lowest that any replica is at, or 0 if none answers. One whose release the
 *     others have left behind does not count, since they refuse it.
 * @param newestLevel the highest that this release, or any replica's, has. A cluster that is too
 *     old for this release must first reach the oldest that this one has.
 * @param canGoBack no replica refuses the releases of {@code level} yet
 * @param waitsFor what must be mended before the level can rise, even on an order
 * @param trialLeftMs the least time before it rises by itself
 */
public record UpgradeView(
    int level, int newestLevel, boolean canGoBack, List<String> waitsFor, long trialLeftMs) {
  static UpgradeView of(List<RegionView> regions) {
    var answers = regions.stream().flatMap(region -> region.replicas().stream()).toList();
    var upgrades =
        answers.stream()
            .map(Answer::state)
            .filter(Objects::nonNull)
            .map(ReplicaState::upgrade)
            .toList();
    int reached = highest(upgrades, Upgrade::level);
    int level =
        upgrades.stream()
            .filter(it -> it.newestLevel() >= reached)
            .mapToInt(Upgrade::level)
            .min()
            .orElse(0);
    int newest =
        0 < reached && reached < FeatureLevel.OLDEST.number()
            ? FeatureLevel.OLDEST.number()
            : Math.max(FeatureLevel.NEWEST.number(), highest(upgrades, Upgrade::newestLevel));
    if (level == newest) return new UpgradeView(level, newest, false, List.of(), 0);

    var waitsFor = new ArrayList<String>();
    for (var answer : answers) {
      if (!(answer.state() instanceof ReplicaState state)) {
        waitsFor.add(answer.id() + " does not answer");
      } else if (state.upgrade().newestLevel() < newest) {
        waitsFor.add(answer.id() + " runs " + state.version());
      }
    }
    upgrades.stream()
        .flatMap(upgrade -> Stream.ofNullable(upgrade.olderPeer()))
        .filter(peer -> answers.stream().noneMatch(answer -> answer.id().equals(peer)))
        .distinct()
        .forEach(gateway -> waitsFor.add("the gateway " + gateway + " runs an older release"));
    long trialLeftMs = upgrades.stream().mapToLong(Upgrade::trialLeftMs).max().orElse(0);
    boolean canGoBack = highest(upgrades, Upgrade::floor) == level;
    return new UpgradeView(level, newest, canGoBack, waitsFor, trialLeftMs);
  }

  public boolean hasFinished() {
    return level == newestLevel;
  }

  /** For an operator. Empty if no replica answers. */
  public String describe() {
    if (level == 0) return "";
    if (hasFinished()) return "Feature level " + level + ".";
    return "Feature level %d of %d. %s %s"
        .formatted(
            level,
            newestLevel,
            whatIsLeft(),
            canGoBack
                ? "Until then the upgrade can be taken back."
                : "The upgrade can no longer be taken back.");
  }

  private String whatIsLeft() {
    if (!waitsFor.isEmpty()) {
      int others = waitsFor.size() - 1;
      return "It rises once every replica and gateway runs the new release, but %s%s."
          .formatted(waitsFor.getFirst(), others == 0 ? "" : " (and " + others + " more)");
    }
    if (trialLeftMs > 0) {
      return "It rises by itself in %d min, or on `lantern upgrade finish`."
          .formatted(Math.ceilDiv(trialLeftMs, 60_000));
    }
    return "It rises once one replica hears all the others, and their config files list the same replicas.";
  }

  private static int highest(List<Upgrade> upgrades, ToIntFunction<Upgrade> part) {
    return upgrades.stream().mapToInt(part).max().orElse(0);
  }
}
