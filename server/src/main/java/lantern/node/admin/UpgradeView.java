package lantern.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
 * @param canGoBack no replica refuses the releases of {@code level} yet, and no life is raised
 * @param waitsFor what must be mended before the level can rise, even on an order
 * @param trialLeftMs the least time before it rises by itself
 * @param undatedTokensOn the replicas and gateways where tokens that the level would refuse are in
 *     use
 */
public record UpgradeView(
    int level,
    int newestLevel,
    boolean canGoBack,
    List<String> waitsFor,
    long trialLeftMs,
    List<String> undatedTokensOn) {
  /** An older release reports no such list. */
  public UpgradeView {
    undatedTokensOn = Objects.requireNonNullElse(undatedTokensOn, List.of());
  }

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
    if (level == newest) return new UpgradeView(level, newest, false, List.of(), 0, List.of());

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
    // An older release refuses a config file that has `lives`, and would unfence old machines.
    boolean hasLives =
        regions.stream().flatMap(it -> it.states().stream()).anyMatch(it -> !it.lives().isEmpty());
    boolean canGoBack = highest(upgrades, Upgrade::floor) == level && !hasLives;
    var undated =
        upgrades.stream()
            .flatMap(it -> Stream.ofNullable(it.undatedTokensOn()))
            .distinct()
            .toList();
    return new UpgradeView(level, newest, canGoBack, waitsFor, trialLeftMs, undated);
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
            undatedTokens().map(it -> it + " ").orElse("") + whatIsLeft(),
            canGoBack
                ? "Until then the upgrade can be taken back."
                : "The upgrade can no longer be taken back.");
  }

  /** Empty if none is in use. */
  public Optional<String> undatedTokens() {
    if (undatedTokensOn.isEmpty()) return Optional.empty();
    return Optional.of(
        "Tokens with a `sub` or `jti` and no `iat` are in use on %s. Level 4 refuses those, so give them an `iat`."
            .formatted(firstOf(undatedTokensOn)));
  }

  private static String firstOf(List<String> all) {
    return all.getFirst() + (all.size() == 1 ? "" : " (and " + (all.size() - 1) + " more)");
  }

  private String whatIsLeft() {
    if (!waitsFor.isEmpty()) {
      return "It rises once every replica and gateway runs the new release, but %s."
          .formatted(firstOf(waitsFor));
    }
    if (!undatedTokensOn.isEmpty()) {
      return "It rises by itself an hour after the last one is used, or on `lantern upgrade finish`.";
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
