package lantern.base.config;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.settings.HomeSettings;

/**
 * The regions that each home's log has barred. Records carry this, so that it outlasts a log that
 * is restored or lost. A drill's bar looks the same, and so also holds until the next order.
 */
public record RecalledBars(Map<Region, Bars> byHome) {
  public static final RecalledBars NONE = new RecalledBars(Map.of());

  /**
   * @param orderedAt the log's {@link HomeSettings#orderedAt} when it barred them
   */
  public record Bars(long orderedAt, Set<Region> regions) {
    private Bars plus(Bars other) {
      if (orderedAt != other.orderedAt) return orderedAt > other.orderedAt ? this : other;
      var both = Stream.concat(regions.stream(), other.regions.stream());
      return new Bars(orderedAt, both.collect(toUnmodifiableSet()));
    }
  }

  static RecalledBars in(HomeSettings log, Region home) {
    var barred = log.regions().keySet().stream().filter(it -> !log.allows(it));
    return new RecalledBars(
        Map.of(home, new Bars(log.orderedAt(), barred.collect(toUnmodifiableSet()))));
  }

  /** For each home, the later order counts. */
  RecalledBars plus(RecalledBars other) {
    var both = new HashMap<>(byHome);
    other.byHome.forEach((home, bars) -> both.merge(home, bars, Bars::plus));
    return new RecalledBars(Map.copyOf(both));
  }

  /** Forgets each bar that is not in force, so that a removed home's cannot bind its successor. */
  RecalledBars within(Topology inForce) {
    var left = new HashMap<Region, Bars>();
    for (var home : inForce.regions()) {
      if (!(byHome.get(home) instanceof Bars bars)) continue;
      var barred = bars.regions.stream().filter(it -> inForce.has(it) && !inForce.keeps(it, home));
      left.put(home, new Bars(bars.orderedAt, barred.collect(toUnmodifiableSet())));
    }
    left.values().removeIf(it -> it.orderedAt == 0 && it.regions.isEmpty());
    return new RecalledBars(Map.copyOf(left));
  }

  /**
   * What an order for that file leaves. A log that lacks the recalled order may have nothing to
   * commit, so what is left must itself outrank what the others recall.
   */
  RecalledBars afterOrder(Topology file, Function<Region, HomeSettings> logs) {
    var left = new HashMap<>(within(file).byHome);
    left.replaceAll(
        (home, bars) -> {
          var log = logs.apply(home);
          boolean overrules =
              log.exist() && log.orderedAt() < bars.orderedAt && !bars.equals(byHome.get(home));
          return overrules ? new Bars(bars.orderedAt + 1, bars.regions) : bars;
        });
    return new RecalledBars(Map.copyOf(left));
  }

  boolean bars(Region region, Region home) {
    return byHome.get(home) instanceof Bars it && it.regions.contains(region);
  }

  long orderedAt(Region home) {
    return byHome.get(home) instanceof Bars it ? it.orderedAt : 0;
  }
}
