package lantern.base.config;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.cluster.Topology;

/**
 * Which copies of homes a changed config file would delete or add, in regions that stay.
 *
 * @param from the one in force
 */
record ResidencyChange(Topology from, Topology to) {
  List<String> deletions() {
    return to.regions().stream()
        .filter(home -> !regionsLeaving(home).isEmpty())
        .map(
            home ->
                LiveConfig.narrowing(home)
                    + "its events and kept values are deleted in "
                    + regionsLeaving(home).stream().map(Region::name).collect(joining(", "))
                    + ", and clients there are refused")
        .toList();
  }

  List<String> widenings() {
    return to.regions().stream()
        .filter(home -> !regionsJoining(home).isEmpty())
        .map(
            home ->
                "the residency of %s widens: its events go to %s, though another replica's file bars that or a region has not answered"
                    .formatted(
                        home,
                        regionsJoining(home).stream().map(Region::name).collect(joining(", "))))
        .toList();
  }

  boolean isAny() {
    return !deletions().isEmpty() || !widenings().isEmpty();
  }

  /**
   * Lets each region keep what either file does.
   *
   * @param regions those of both files
   */
  Residency held(List<Region> regions) {
    var writeOnly =
        those(
            regions,
            region ->
                newest(region).writeOnly().contains(region)
                    && regions.stream().noneMatch(home -> takes(region, home)));
    var lists = new HashMap<Region, Set<Region>>();
    for (var home : regions) {
      var list = those(regions, region -> takes(region, home));
      var withNoList = those(regions, it -> !it.equals(home) && !writeOnly.contains(it));
      // A home's first list bars nobody until the order, so until then it has none.
      boolean isInForce = newest(home).hasList(home) && regionsLeaving(home).isEmpty();
      if (isInForce || !list.equals(withNoList)) lists.put(home, list);
    }
    return new Residency(Map.copyOf(lists), writeOnly);
  }

  private List<Region> regionsLeaving(Region home) {
    return to.regions().stream().filter(it -> from.keeps(it, home) && !to.keeps(it, home)).toList();
  }

  private List<Region> regionsJoining(Region home) {
    return to.regions().stream()
        .filter(it -> AgreedLists.bars(from, it, home) && to.keeps(it, home))
        .toList();
  }

  /** No file lists both a new region and one that is being removed, so both files must agree. */
  private boolean takes(Region region, Region otherHome) {
    if (region.equals(otherHome)) return false;
    return from.keeps(region, otherHome)
        || to.keeps(region, otherHome)
        || (from.residency().allows(region, otherHome) && to.residency().allows(region, otherHome));
  }

  /** That of the last file which lists the region. */
  private Residency newest(Region region) {
    return (to.has(region) ? to : from).residency();
  }

  private static Set<Region> those(List<Region> regions, Predicate<Region> isChosen) {
    return regions.stream().filter(isChosen).collect(toUnmodifiableSet());
  }
}
