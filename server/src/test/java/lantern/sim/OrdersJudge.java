package lantern.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
import lantern.base.config.ConfigRecord.Basis;
import lantern.base.config.LiveConfig;
import lantern.base.settings.HomeSettings;

/**
 * Holds what each process has in force against the homes' logs, and against its own file. What no
 * log says takes an order that this process has yet to carry out. {@link SettingsJudge} holds the
 * logs against the orders.
 */
final class OrdersJudge {
  private final SettingsJudge logs;
  private final List<Config> orders = new ArrayList<>();

  /** How many of the orders each host is past. Those excuse nothing more there. */
  private final Map<Host, Integer> spent = new HashMap<>();

  private final IdentityHashMap<ConfigRecord, Integer> spentInRecord = new IdentityHashMap<>();
  private final Map<Host, Config> inForce = new HashMap<>();
  private final Map<Host, Config> lastKnown = new HashMap<>();

  OrdersJudge(SettingsJudge logs) {
    this.logs = logs;
  }

  void ordered(Config file) {
    orders.add(file);
    inForce.forEach(this::spend);
  }

  /** A host that starts on this record goes back to the orders that it had then. */
  void stored(Host host, ConfigRecord record) {
    spentInRecord.put(record, spent.getOrDefault(host, 0));
  }

  void started(Host host, ConfigRecord from, LiveConfig.InForce to) {
    inForce.remove(host);
    if (spentInRecord.get(from) instanceof Integer then) spent.put(host, then);
    // With no record, it has yet to carry out its last order again.
    else if (!from.isKnown()) spent.computeIfPresent(host, (_, count) -> Math.max(0, count - 1));
    changed(host, from, to.file(), to);
  }

  /** A review obeys the logs under the file that it began with, and then takes up the next. */
  void reviewed(Host host, LiveConfig.InForce from, LiveConfig.InForce to) {
    changed(host, from.record(), from.file(), to);
  }

  /** A record that becomes known is held against the last one that its host knew. */
  private void changed(Host host, ConfigRecord from, Config formerFile, LiveConfig.InForce to) {
    var open = orders.subList(spent.getOrDefault(host, 0), orders.size());
    var next = to.record();
    if (from.basis() != Basis.LOST) {
      requireNoDeletion(host, from.config(), to.config(), open);
      // An assumed record may go back to the lists that its host last knew.
      var grounds = new ArrayList<>(open);
      if (!from.isKnown() && lastKnown.get(host) instanceof Config known) grounds.add(known);
      if (from.isKnown() == next.isKnown())
        requireNoWidening(host, from.config(), to.config(), grounds);
    }
    if (from.isKnown()) requireItsFileAgrees(host, from.config(), formerFile, to);
    if (next.isKnown()
        && host instanceof Machine
        && lastKnown.put(host, to.config()) instanceof Config known
        && !from.isKnown()) {
      requireNoDeletion(host, known, to.config(), open);
      requireNoWidening(host, known, to.config(), open);
    }
    // To assume an ordered file is not to have carried the order out.
    if (!next.isKnown()) return;
    inForce.put(host, to.config());
    spend(host, to.config());
  }

  private void spend(Host host, Config config) {
    spent.merge(host, orders.lastIndexOf(config) + 1, Math::max);
  }

  private void requireNoDeletion(Host host, Config from, Config to, List<Config> open) {
    var after = to.topology();
    var removed = from.topology().regions().stream().filter(it -> !after.has(it)).toList();
    boolean isShorter = to.retention().compareTo(from.retention()) < 0;
    Predicate<Config> explains =
        it ->
            (!isShorter || it.retention().equals(to.retention()))
                && removed.stream().noneMatch(it.topology()::has);
    Predicate<HomeSettings> keepsNoMore =
        it ->
            (!isShorter || it.retention().compareTo(to.retention()) <= 0)
                && removed.stream().noneMatch(it.regions()::containsKey);
    Judge.require(
        (!isShorter && removed.isEmpty())
            || open.stream().anyMatch(explains)
            || logs.saidWithinAReview(host.region, keepsNoMore),
        "a config file deletes nothing before an order: " + host);
  }

  private void requireNoWidening(Host host, Config from, Config to, List<Config> open) {
    var after = to.topology();
    for (var home : from.topology().regions()) {
      for (var region : after.regionsKeeping(home)) {
        Predicate<Config> allows = it -> it.residency().allows(region, home);
        Judge.require(
            allows.test(from)
                || open.stream().anyMatch(allows)
                || wasNeverBarred(region, home)
                || logs.saidWithinAReview(home, it -> it.allows(region)),
            "no list widens before an order: " + host + " lets " + region + " keep " + home);
      }
    }
  }

  /** Only a drill's record, or one that was assumed from a pending file, bars such a region. */
  private boolean wasNeverBarred(Region region, Region home) {
    return orders.isEmpty() && logs.logged(home).keepers().contains(region);
  }

  private static void requireItsFileAgrees(
      Host host, Config from, Config formerFile, LiveConfig.InForce to) {
    var after = to.config().topology();
    for (var home : from.topology().regions()) {
      if (home.equals(host.region)) continue;
      for (var region : after.regionsKeeping(home)) {
        Judge.require(
            Stream.of(from, formerFile, to.file())
                .anyMatch(it -> it.residency().allows(region, home)),
            "outside its home, no list widens against a process's own file");
      }
    }
  }
}
