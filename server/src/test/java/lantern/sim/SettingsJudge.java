package lantern.sim;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
import lantern.base.log.Lane;
import lantern.base.settings.HomeSettings;
import lantern.replication.consensus.SettingsLog;

/**
 * Holds each home's log against the operator's orders, and each replica's record and copies against
 * those logs.
 */
final class SettingsJudge implements Watcher {
  /** A process that starts may be told settings that were replaced this long before. */
  private static final long STALE_NANOS = SECONDS.toNanos(10);

  private record Version(HomeSettings settings, long sinceNanos) {}

  private final World world;
  private final Map<Lane, Supplier<HomeSettings>> copies = new HashMap<>();
  private final Map<Region, List<Version>> logs = new HashMap<>();
  private final List<Config> orders = new ArrayList<>();

  /** How many of the orders each home is past. Those excuse nothing more there. */
  private final Map<Region, Integer> spent = new HashMap<>();

  /** Replicas may go on obeying what the lost logs of these homes said. */
  private final Set<Region> forgotten = new HashSet<>();

  private final Map<Machine, Config> lastKnown = new HashMap<>();
  private final Map<Machine, Long> startedAtNanos = new HashMap<>();

  SettingsJudge(World world) {
    this.world = world;
    world.watchers.add(this);
  }

  void ordered(Config file) {
    orders.add(file);
  }

  /** The newest that the home has committed. */
  HomeSettings logged(Region home) {
    return versionsOf(home).isEmpty() ? HomeSettings.NONE : versionsOf(home).getLast().settings;
  }

  /** By its newest settings, or by some that they replaced within a review. No lost log counts. */
  boolean saidWithinAReview(Region home, Predicate<HomeSettings> test) {
    return !forgotten.contains(home)
        && hasSaid(home, world.time.nowNanos() - ConfigFiles.REVIEW_NANOS, test);
  }

  void forget(Region home) {
    versionsOf(home).add(new Version(HomeSettings.NONE, world.time.nowNanos()));
    forgotten.add(home);
  }

  /** For when the command has exited with 0, and at any time until the file next changes. */
  void requireInEveryLog(Config file) {
    for (var home : file.topology().regions()) {
      var log = logged(home);
      Judge.require(
          needsNoOrder(log, settingsOf(file, home)),
          "no minority undoes an order that was reported as done");
      world.runUntil("a log takes up what every file says", () -> says(logged(home), file, home));
    }
  }

  @Override
  public void turned(Instance process) {
    var region = process.machine.region;
    for (var lane : process.lanes) {
      var home = lane.id().home();
      var settings = copies.computeIfAbsent(lane, SettingsLog::committedIn).get();
      if (!settings.exist()) continue;
      if (settings.version() > logged(home).version()) committed(home, settings);
      Judge.require(
          settings.allows(region) || isAdmittedAfter(settings, region, home),
          "nothing that a home commits after a narrowing reaches a region that it bars");
      if (settings.lanes() == process.topology.lanes(home).size()) continue;
      var standing = process.keptStanding(home);
      Judge.require(
          standing.cutOff() || standing.asOfNanos().isEmpty(),
          "a replica with another count of lanes is never live");
    }
  }

  private boolean isAdmittedAfter(HomeSettings narrowing, Region region, Region home) {
    return versionsOf(home).stream()
        .anyMatch(it -> it.settings.version() > narrowing.version() && it.settings.allows(region));
  }

  private void committed(Region home, HomeSettings next) {
    var before = logged(home);
    versionsOf(home).add(new Version(next, world.time.nowNanos()));
    world.trace(home + " commits " + next);
    world.count("settings committed");
    if (!before.exist() || needsNoOrder(before, next)) return;
    int order = orders.size() - 1;
    while (order >= 0 && !says(next, orders.get(order), home)) order--;
    Judge.require(
        order >= spent.getOrDefault(home, 0), "a log deletes and widens nothing before an order");
    spent.put(home, order + 1);
  }

  private static boolean needsNoOrder(HomeSettings before, HomeSettings next) {
    return next.retention().compareTo(before.retention()) >= 0
        && next.maxHold().compareTo(before.maxHold()) >= 0
        && next.regions().entrySet().containsAll(before.regions().entrySet())
        && next.keepers().stream().allMatch(before::allows)
        && (next.hasList() || !before.hasList());
  }

  private static boolean says(HomeSettings settings, Config file, Region home) {
    var wanted = settingsOf(file, home);
    return needsNoOrder(settings, wanted) && needsNoOrder(wanted, settings);
  }

  private static HomeSettings settingsOf(Config file, Region home) {
    var regions = new HashMap<Region, Boolean>();
    file.replicas()
        .forEach(it -> regions.put(it.region(), file.residency().allows(it.region(), home)));
    return new HomeSettings(
        1,
        file.lanes().of(home),
        file.retention(),
        file.maxHold(),
        regions,
        file.residency().hasList(home),
        Map.of(),
        0,
        0);
  }

  /**
   * @param own differs from {@code from} if that is a neighbour's record, never in force here
   */
  void started(Machine machine, ConfigRecord own, ConfigRecord from, ConfigRecord to) {
    startedAtNanos.put(machine, world.time.nowNanos());
    copies.clear();
    requireNoFall(own, to);
    holdAgainstTheLogs(machine, from, to);
  }

  void changed(Machine machine, ConfigRecord from, ConfigRecord to) {
    requireNoFall(from, to);
    holdAgainstTheLogs(machine, from, to);
  }

  private void requireNoFall(ConfigRecord from, ConfigRecord to) {
    var retention = to.config().retention();
    Judge.require(
        !from.isKnown()
            || retention.compareTo(from.config().retention()) >= 0
            || orders.stream().anyMatch(it -> it.retention().compareTo(retention) <= 0),
        "no retention that is in force falls before an order");
  }

  /** A record that becomes known is held against the last one that its machine knew. */
  private void holdAgainstTheLogs(Machine machine, ConfigRecord from, ConfigRecord to) {
    if (from.isKnown()) {
      judge(machine, from.config(), to.config(), startedAtNanos.get(machine) - STALE_NANOS);
    } else if (!to.isKnown()) {
      judge(machine, from.config(), to.config(), 0);
    } else if (lastKnown.get(machine) instanceof Config known) {
      judge(machine, known, to.config(), 0);
    }
    var own = machine.region;
    for (var home : from.config().topology().homesKeptIn(own)) {
      Judge.require(
          to.config().in(home).isEmpty()
              || to.config().residency().allows(own, home)
              || hasSaid(home, startedAtNanos.get(machine) - STALE_NANOS, it -> !it.allows(own)),
          "no copy is deleted unless its home's log says so");
    }
    if (to.isKnown()) lastKnown.put(machine, to.config());
  }

  private void judge(Machine machine, Config from, Config to, long sinceNanos) {
    var own = machine.region;
    var after = to.topology();
    boolean isShorter =
        to.retention().compareTo(from.retention()) < 0
            || to.maxHold().compareTo(from.maxHold()) < 0;
    Predicate<HomeSettings> isNoLonger =
        it ->
            it.retention().compareTo(to.retention()) <= 0
                && it.maxHold().compareTo(to.maxHold()) <= 0;
    Judge.require(
        !isShorter || hasSaid(own, sinceNanos, isNoLonger),
        "no time is shorter than its home's log says");
    for (var home : from.topology().regions()) {
      if (!after.has(home)) {
        Judge.require(
            orders.stream().anyMatch(it -> it.in(home).isEmpty()),
            "no region goes before an order");
        continue;
      }
      for (var region : after.regionsKeeping(home)) {
        Judge.require(
            from.residency().allows(region, home)
                || hasSaid(home, sinceNanos, it -> it.allows(region))
                || isOrderedBeforeItsFirstSettings(region, home),
            "no list is wider than its home's log says: "
                + machine
                + " lets "
                + region
                + " keep "
                + home);
      }
    }
  }

  /** A home that is being added has no log to hold a record against. */
  private boolean isOrderedBeforeItsFirstSettings(Region region, Region home) {
    return versionsOf(home).isEmpty()
        && orders.stream().anyMatch(it -> it.topology().keeps(region, home));
  }

  private boolean hasSaid(Region home, long sinceNanos, Predicate<HomeSettings> test) {
    for (var version : versionsOf(home).reversed()) {
      if (version.settings.exist() && test.test(version.settings)) return true;
      if (version.sinceNanos < sinceNanos && !forgotten.contains(home)) break;
    }
    return false;
  }

  private List<Version> versionsOf(Region home) {
    return logs.computeIfAbsent(home, _ -> new ArrayList<>());
  }
}
