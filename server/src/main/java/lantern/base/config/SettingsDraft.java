package lantern.base.config;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.settings.HomeSettings;

/** What a config file would make of a home's settings. */
record SettingsDraft(Region home, HomeSettings logged, Config file) {
  /** The regions that the log knows of, and the file does not list. */
  List<Region> unlisted() {
    return logged.regions().keySet().stream()
        .filter(it -> file.in(it).isEmpty())
        .sorted(Comparator.comparing(Region::name))
        .toList();
  }

  HomeSettings ordered() {
    var gone = new HashMap<>(logged.removals());
    unlisted().forEach(it -> gone.put(it, logged.version()));
    LongFunction<HomeSettings> over =
        it -> with(file, regionsOf(file), file.residency().hasList(home), gone, it);
    return over.apply(logged.orderedOver()).equals(logged)
        ? logged
        : over.apply(Math.max(1, logged.version()));
  }

  /**
   * With no order: longer times, more regions, and a first list that bars no present keeper.
   *
   * @param inForce a change counts only if this has it too, since the file may have been refused
   */
  HomeSettings grown(Config inForce) {
    if (!logged.exist())
      return with(inForce, regionsOf(inForce), inForce.residency().hasList(home), Map.of(), 0);
    var all = regionsOf(inForce);
    all.keySet().removeIf(it -> file.in(it).isEmpty());
    all.putAll(logged.regions());
    var lists = file.residency();
    boolean gainsList =
        lists.hasList(home) && logged.keepers().stream().allMatch(it -> lists.allows(it, home));
    var times =
        inForce.with(
            grown(logged.retention(), inForce.retention(), file.retention()),
            grown(logged.maxHold(), inForce.maxHold(), file.maxHold()),
            inForce.lanes(),
            inForce.replicas(),
            inForce.residency());
    return with(times, all, logged.hasList() || gainsList, logged.removals(), logged.orderedOver());
  }

  private static Duration grown(Duration logged, Duration inForce, Duration file) {
    return Collections.max(List.of(logged, Collections.min(List.of(inForce, file))));
  }

  private HomeSettings with(
      Config times,
      Map<Region, Boolean> regions,
      boolean hasList,
      Map<Region, Long> removals,
      long orderedOver) {
    var newest =
        removals.entrySet().stream()
            .filter(it -> !regions.containsKey(it.getKey()))
            .sorted(
                Map.Entry.<Region, Long>comparingByValue()
                    .reversed()
                    .thenComparing(it -> it.getKey().name()))
            .limit(Topology.MAX_REGIONS)
            .collect(toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
    return new HomeSettings(
        logged.version(),
        times.lanes().of(home),
        times.retention(),
        times.maxHold(),
        Map.copyOf(regions),
        hasList,
        newest,
        orderedOver,
        logged.orderedAt());
  }

  private Map<Region, Boolean> regionsOf(Config config) {
    var all = new HashMap<Region, Boolean>();
    for (var it : config.replicas())
      all.put(it.region(), config.residency().allows(it.region(), home));
    return all;
  }
}
