package lantern.node.admin;

import static java.util.Comparator.comparing;
import static java.util.function.BinaryOperator.maxBy;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import lantern.node.admin.ClusterView.RegionView;
import lantern.node.admin.ReplicaState.Bottleneck;
import lantern.node.admin.ReplicaState.Feed;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Bottleneck}, and what it carries.
 *
 * @param lanes by home, the lanes that are pulled through it; one counts once for each puller
 */
public record BottleneckView(
    String name,
    String from,
    @Nullable String to,
    long capacity,
    long load,
    boolean full,
    Map<String, Long> lanes) {

  /** The full ones first. Replicas hold plans of different moments, and the worst one counts. */
  static List<BottleneckView> of(List<RegionView> regions) {
    var byName = new TreeMap<String, Bottleneck>();
    regions.stream()
        .flatMap(region -> region.states().stream())
        .flatMap(state -> state.bottlenecks().stream())
        .forEach(one -> byName.merge(one.name(), one, maxBy(comparing(Bottleneck::full))));
    return byName.values().stream()
        .sorted(comparing(one -> !one.full()))
        .map(one -> of(one, regions))
        .toList();
  }

  /** Such as "16 lanes of lisbon, 1 lane of oregon". */
  public String describeLanes() {
    if (lanes.isEmpty()) return "no lanes";
    return lanes.entrySet().stream()
        .map(of -> of.getValue() + (of.getValue() == 1 ? " lane of " : " lanes of ") + of.getKey())
        .collect(joining(", "));
  }

  public static String describeRate(long bytesPerSecond) {
    return String.format(Locale.ROOT, "%.1f Mbit/s", bytesPerSecond * 8e-6);
  }

  private static BottleneckView of(Bottleneck it, List<RegionView> regions) {
    // While a lane changes hands, two replicas of a region may both report it.
    var lanes =
        regions.stream()
            .filter(region -> it.to() == null || region.region().equals(it.to()))
            .flatMap(region -> region.states().stream().flatMap(s -> s.feeds().stream()).distinct())
            .filter(feed -> feed.parent().equals(it.from()))
            .collect(groupingBy(Feed::home, TreeMap::new, counting()));
    return new BottleneckView(
        it.name(), it.from(), it.to(), it.capacity(), it.load(), it.full(), lanes);
  }
}
