package lantern.base.config;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lantern.base.cluster.Region;

/**
 * The homes whose count of lanes this process may have wrong. It would look for their topics in the
 * wrong lanes, so it serves none of them. Greetings compare counts too, but a link can be older
 * than a home.
 *
 * <p>A witness is a replica of a home that runs, or one whose count a witness has confirmed. The
 * home's log settles the matter, or until it has settings its replicas' word. Until then, any
 * witness with another count makes a dispute.
 */
final class LaneDisputes {
  private final Region own;
  private final KnownSettings logs;
  private final Map<Region, Integer> countsFromHomes = new HashMap<>();
  private final Set<Region> disputed = new HashSet<>();
  private final Set<Region> proven = new HashSet<>();

  LaneDisputes(Region own, KnownSettings logs) {
    this.logs = logs;
    this.own = own;
  }

  Set<Region> disputed() {
    return Set.copyOf(disputed);
  }

  boolean isProven(Region home) {
    return proven.contains(home);
  }

  /**
   * @param isHeard whether this process has heard a home itself
   * @return whether the others must be asked again
   */
  boolean judge(Config mine, List<PeerConfig> answers, Predicate<Region> isHeard) {
    var homes = mine.topology().homesKeptIn(own);
    disputed.retainAll(homes);
    proven.retainAll(homes);
    if (isHeard.test(own)) proven.add(own);
    countsFromHomes.keySet().retainAll(homes);
    boolean isOpen = false;
    for (var home : homes) {
      if (!home.equals(own)) isOpen |= judge(home, mine.lanes().of(home), answers, isHeard);
    }
    return isOpen;
  }

  private boolean judge(
      Region home, int count, List<PeerConfig> answers, Predicate<Region> isHeard) {
    Predicate<PeerConfig> differs = it -> it.config().lanes().of(home) != count;
    var listing = answers.stream().filter(it -> !it.config().in(home).isEmpty()).toList();
    var witnesses =
        listing.stream()
            .filter(it -> !it.unproven().contains(home))
            .filter(it -> it.config().residency().allows(it.region(), home))
            .toList();
    for (var it : witnesses) {
      if (it.region().equals(home)) countsFromHomes.put(home, it.config().lanes().of(home));
    }
    if (logs.of(home).exist()) countsFromHomes.put(home, logs.of(home).lanes());
    boolean isQuestioned =
        listing.stream().anyMatch(differs.or(it -> it.disputed().contains(home)));
    if (countsFromHomes.get(home) instanceof Integer formedWith) {
      set(home, formedWith != count);
      return false;
    }
    if (!witnesses.isEmpty()) set(home, witnesses.stream().anyMatch(differs));
    else if (isQuestioned && !isProven(home) && !isHeard.test(home)) set(home, true);
    return !isProven(home) && (isQuestioned || disputed.contains(home) || isHeard.test(home));
  }

  private void set(Region home, boolean isDisputed) {
    (isDisputed ? disputed : proven).add(home);
    (isDisputed ? proven : disputed).remove(home);
  }
}
