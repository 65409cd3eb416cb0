package lantern.base.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Which regions may be sent each home's events, to keep or to pass on.
 *
 * @param lists for each home that has one, the only regions besides itself
 * @param writeOnly the regions that take no other home's events
 */
public record Residency(Map<Region, Set<Region>> lists, Set<Region> writeOnly) {
  /** Every region keeps every home. It is all that releases before 0.6.0 know. */
  public static final Residency ANYWHERE = new Residency(Map.of(), Set.of());

  /**
   * The settings that allow just what is asked, among these regions.
   *
   * @param hasList the homes that have a list even if they need none
   * @param mayBeWriteOnly the regions that are called so if they take no other home
   */
  public static Residency of(
      List<Region> regions,
      BiPredicate<Region, Region> allows,
      Predicate<Region> hasList,
      Predicate<Region> mayBeWriteOnly) {
    BiPredicate<Region, Region> takes = allows.and((region, home) -> !region.equals(home));
    var writeOnly =
        those(
            regions,
            mayBeWriteOnly.and(it -> regions.stream().noneMatch(home -> takes.test(it, home))));
    var lists = new HashMap<Region, Set<Region>>();
    for (var home : regions) {
      var list = those(regions, region -> takes.test(region, home));
      var withNoList = those(regions, it -> !it.equals(home) && !writeOnly.contains(it));
      if (hasList.test(home) || !list.equals(withNoList)) lists.put(home, list);
    }
    return new Residency(Map.copyOf(lists), writeOnly);
  }

  private static Set<Region> those(List<Region> regions, Predicate<Region> isChosen) {
    return regions.stream().filter(isChosen).collect(Collectors.toUnmodifiableSet());
  }

  /** The same, with no word on any other region. */
  public Residency among(List<Region> regions) {
    return of(regions, this::allows, this::hasList, writeOnly::contains);
  }

  public boolean allows(Region region, Region home) {
    if (region.equals(home)) return true;
    var list = lists.get(home);
    return list == null ? !writeOnly.contains(region) : list.contains(region);
  }

  public boolean hasList(Region home) {
    return lists.containsKey(home);
  }
}
