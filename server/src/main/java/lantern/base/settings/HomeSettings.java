package lantern.base.settings;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * For how long a home's events are kept, and where. The home's log owns these settings, and a
 * config file only proposes them.
 *
 * @param version rises with each change. A proposal bears the version that it would replace.
 * @param regions those that the home knows of, and whether each may get its events
 * @param hasList whether every other region is barred too
 * @param removals the regions that orders have removed, each with the version that last had it
 * @param orderedOver the version that the latest order replaced, or 0 if there has been no order
 * @param orderedAt the version that this order made, or 0
 */
public record HomeSettings(
    long version,
    int lanes,
    Duration retention,
    Duration maxHold,
    Map<Region, Boolean> regions,
    boolean hasList,
    Map<Region, Long> removals,
    long orderedOver,
    long orderedAt) {

  /** Those of a log that has none yet. They restrict nothing. */
  public static final HomeSettings NONE =
      new HomeSettings(0, 0, Duration.ZERO, Duration.ZERO, Map.of(), false, Map.of(), 0, 0);

  public boolean exist() {
    return version > 0;
  }

  public boolean allows(Region region) {
    return regions.getOrDefault(region, !hasList);
  }

  /** The home is among them. */
  public List<Region> keepers() {
    return regions.keySet().stream()
        .filter(this::allows)
        .sorted(Comparator.comparing(Region::name))
        .toList();
  }

  public HomeSettings barring(Set<Region> barred) {
    var all = new HashMap<>(regions);
    barred.forEach(it -> all.put(it, false));
    return new HomeSettings(
        version,
        lanes,
        retention,
        maxHold,
        Map.copyOf(all),
        hasList,
        removals,
        orderedOver,
        orderedAt);
  }

  public HomeSettings numbered(long next) {
    long nextOrderedAt = orderedOver == Math.max(1, version) ? next : orderedAt;
    return new HomeSettings(
        next, lanes, retention, maxHold, regions, hasList, removals, orderedOver, nextOrderedAt);
  }

  public static HomeSettings read(WireReader in) {
    return in.nested(
        () ->
            new HomeSettings(
                in.count(),
                in.below(Integer.MAX_VALUE),
                Duration.ofMillis(in.count()),
                Duration.ofMillis(in.count()),
                read(in, in::flag),
                in.flag(),
                read(in, in::count),
                in.count(),
                in.count()));
  }

  private static <T> Map<Region, T> read(WireReader in, Supplier<T> value) {
    return in.packed(() -> Map.entry(new Region(in.text()), value.get())).stream()
        .collect(toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first));
  }

  public WireWriter write(WireWriter out) {
    return out.nested(
        () -> {
          out.number(version).number(lanes).number(retention.toMillis()).number(maxHold.toMillis());
          write(out, regions, out::flag);
          write(out.flag(hasList), removals, out::number);
          out.number(orderedOver).number(orderedAt);
        });
  }

  private static <T> void write(WireWriter out, Map<Region, T> byRegion, Consumer<T> value) {
    out.packed(
        byRegion.entrySet().stream()
            .sorted(Comparator.comparing(it -> it.getKey().name()))
            .toList(),
        it -> {
          out.text(it.getKey().name());
          value.accept(it.getValue());
        });
  }
}
