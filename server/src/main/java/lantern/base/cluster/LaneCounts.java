package lantern.base.cluster;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * How many lanes each home has. The count decides which lane holds a topic, so it never changes
 * once the home has a log: folders and peers refuse a config file that says otherwise.
 *
 * @param usual for every home that is not among the exceptions
 */
public record LaneCounts(int usual, Map<Region, Integer> exceptions) {
  /** What a config file means if it says nothing, and all that releases before 0.6.0 know. */
  public static final LaneCounts UNSTATED = each(Topology.LANES_PER_HOME);

  public static LaneCounts each(int count) {
    return new LaneCounts(count, Map.of());
  }

  public int of(Region home) {
    return exceptions.getOrDefault(home, usual);
  }

  public int most(Collection<Region> homes) {
    return homes.stream().mapToInt(this::of).max().orElse(usual);
  }

  public LaneCounts with(Region home, int count) {
    if (of(home) == count) return this;
    var more = new HashMap<>(exceptions);
    more.put(home, count);
    return new LaneCounts(usual, Map.copyOf(more));
  }
}
