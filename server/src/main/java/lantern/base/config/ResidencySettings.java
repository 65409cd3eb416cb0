package lantern.base.config;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;

/** {@code residency} and {@code write_only}, as a config file has them. */
final class ResidencySettings {
  private ResidencySettings() {}

  static Residency read(Setting top) {
    var known = List.copyOf(top.get("regions").entries().keySet());
    var writeOnly = top.find("write_only").map(it -> regions(it, known)).orElse(Set.of());
    var lists = new HashMap<Region, Set<Region>>();
    if (top.find("residency").orElse(null) instanceof Setting residency) {
      residency
          .entries()
          .forEach(
              (name, list) -> {
                var home = region(name, list, known);
                lists.put(home, others(home, list, known, writeOnly));
              });
    }
    return new Residency(Map.copyOf(lists), writeOnly);
  }

  /** The settings that say the same, in one order. None if nothing is restricted. */
  static Map<String, Object> written(Residency residency) {
    var lists = new TreeMap<String, List<String>>();
    residency.lists().forEach((home, list) -> lists.put(home.name(), names(list)));
    var settings = new TreeMap<String, Object>();
    if (!lists.isEmpty()) settings.put("residency", lists);
    if (!residency.writeOnly().isEmpty()) settings.put("write_only", names(residency.writeOnly()));
    return settings;
  }

  /** A list may name its own home, which changes nothing. */
  private static Set<Region> others(
      Region home, Setting list, List<String> known, Set<Region> writeOnly) {
    var others = new HashSet<>(regions(list, known));
    others.remove(home);
    for (var region : others) {
      if (!writeOnly.contains(region)) continue;
      throw list.mistake(
          region + " is write_only, so it keeps no other home; take it out of one of the two");
    }
    return Set.copyOf(others);
  }

  private static Set<Region> regions(Setting list, List<String> known) {
    return Set.copyOf(list.items().stream().map(it -> region(it.text(), it, known)).toList());
  }

  private static Region region(String name, Setting where, List<String> known) {
    if (known.contains(name)) return new Region(name);
    throw where.mistake("there is no region " + name + "; " + Spelling.hint(name, known));
  }

  private static List<String> names(Collection<Region> regions) {
    return regions.stream().map(Region::name).sorted().toList();
  }
}
