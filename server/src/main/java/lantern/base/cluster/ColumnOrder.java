package lantern.base.cluster;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The order in which homes are dealt to a region's columns. It matters only for a home with fewer
 * lanes than there can be columns, since every column keeps an equal part of any other.
 *
 * @param places from 0, with gaps where regions were removed
 */
public record ColumnOrder(Map<Region, Integer> places) {
  /** For a cluster whose homes all have lanes enough. */
  public static final ColumnOrder NONE = new ColumnOrder(Map.of());

  public static ColumnOrder of(List<Region> regions) {
    var places = new HashMap<Region, Integer>();
    regions.forEach(region -> places.put(region, places.size()));
    return new ColumnOrder(Map.copyOf(places));
  }

  /** With the other's places for the regions that this one lacks. */
  public ColumnOrder over(ColumnOrder other) {
    var all = new HashMap<>(other.places);
    all.putAll(places);
    return new ColumnOrder(Map.copyOf(all));
  }

  /**
   * The narrowest column in which a region keeps a home's first lane. A region skips its own place,
   * since all its replicas keep its own lanes.
   */
  int firstColumn(Region region, Region home, int lanes) {
    int place = places.getOrDefault(home, 0);
    int turn = places.getOrDefault(region, place) < place ? place - 1 : place;
    return turn * lanes % Column.MAX_COUNT;
  }

  /** A home whose lanes some region would keep in other columns than that topology says. */
  public Optional<Region> homeThatDiffersIn(Topology topology) {
    var other = topology.laneCounts().order();
    var shared =
        topology.regions().stream()
            .filter(it -> places.containsKey(it) && other.places.containsKey(it))
            .toList();
    for (var region : shared) {
      if (topology.columns(region).size() == 1) continue;
      for (var home : shared) {
        if (home.equals(region) || !topology.keeps(region, home)) continue;
        int lanes = topology.laneCounts().of(home);
        if (firstColumn(region, home, lanes) != other.firstColumn(region, home, lanes)) {
          return Optional.of(home);
        }
      }
    }
    return Optional.empty();
  }

  /** As the config file's {@code column_order}, for those of these regions that have a place. */
  public String written(List<Region> regions) {
    return regions.stream()
        .filter(places::containsKey)
        .sorted(Comparator.comparing(it -> places.getOrDefault(it, 0)))
        .map(it -> it + ": " + places.get(it))
        .collect(joining(", ", "column_order: {", "}"));
  }
}
