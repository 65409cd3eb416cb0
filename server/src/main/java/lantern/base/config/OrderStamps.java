package lantern.base.config;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.Region;

/**
 * When an order last changed each setting. Of two replicas, the one with the higher stamp has the
 * later word on that setting.
 *
 * @param bySetting milliseconds of the operator's clock, or more if an earlier order had more
 * @param narrowings how many orders have narrowed a list. It is all that 0.6.0 knows of them.
 */
public record OrderStamps(Map<String, Long> bySetting, int narrowings) {
  public static final OrderStamps NONE = new OrderStamps(Map.of(), 0);

  static final String RETENTION = "retention";
  static final String MAX_HOLD = "max_hold";
  private static final String HOME = "home:";

  /** Removed homes keep their stamps. Past this many, the oldest are forgotten. */
  private static final int MAX_STAMPS = 256;

  /** Stands for a home's list, and for its removal. */
  public static String settingOf(Region home) {
    return HOME + home;
  }

  long of(String setting) {
    return bySetting.getOrDefault(setting, 0L);
  }

  boolean coversHomesOf(OrderStamps other) {
    return other.bySetting.keySet().stream()
        .allMatch(it -> !it.startsWith(HOME) || other.of(it) <= of(it));
  }

  /** Whether these count a narrowing that the others lack, and that no stamp accounts for. */
  boolean hasUnstampedBeyond(OrderStamps others) {
    return narrowings > others.narrowings && others.coversHomesOf(this);
  }

  OrderStamps without(Collection<String> settings) {
    var left = new HashMap<>(bySetting);
    left.keySet().removeAll(settings);
    return new OrderStamps(left, narrowings);
  }

  OrderStamps afterOrder(Collection<String> changed, long atMillis, boolean narrows) {
    var stamps = new HashMap<String, Long>();
    changed.forEach(setting -> stamps.put(setting, Math.max(atMillis, of(setting) + 1)));
    return orLater(new OrderStamps(stamps, narrowings + (narrows ? 1 : 0)));
  }

  OrderStamps orLater(OrderStamps other) {
    var all = new HashMap<>(bySetting);
    other.bySetting.forEach((setting, stamp) -> all.merge(setting, stamp, Math::max));
    var newestFirst =
        Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry::getKey);
    return new OrderStamps(
        all.entrySet().stream()
            .sorted(newestFirst)
            .limit(MAX_STAMPS)
            .collect(toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue)),
        Math.max(narrowings, other.narrowings));
  }
}
