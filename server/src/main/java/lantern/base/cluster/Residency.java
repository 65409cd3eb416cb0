package lantern.base.cluster;

import java.util.Map;
import java.util.Set;

/**
 * Which regions may be sent each home's events, to keep or to pass on.
 *
 * @param lists for each home that has one, the only regions besides itself
 * @param writeOnly the regions that take no other home's events
 */
public record Residency(Map<Region, Set<Region>> lists, Set<Region> writeOnly) {
  /** Every region keeps every home. It is all that releases before 0.6.0 know. */
  public static final Residency ANYWHERE = new Residency(Map.of(), Set.of());

  public boolean allows(Region region, Region home) {
    if (region.equals(home)) return true;
    var list = lists.get(home);
    return list == null ? !writeOnly.contains(region) : list.contains(region);
  }

  public boolean hasList(Region home) {
    return lists.containsKey(home);
  }
}
