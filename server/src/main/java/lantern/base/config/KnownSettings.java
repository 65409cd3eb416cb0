package lantern.base.config;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Residency;
import lantern.base.config.ConfigRecord.Basis;
import lantern.base.settings.HomeSettings;
import lantern.base.settings.LoggedSettings;

/**
 * What this process has learnt of each home's settings since it started, and what they make of its
 * record. It believes only a {@linkplain LoggedSettings#isCurrent current} word.
 */
final class KnownSettings {
  /** A word is current for less time than this, so an older version after it shows a restore. */
  private static final int OVERTAKEN_REVIEWS = 6;

  private record Believed(HomeSettings settings, long sinceReview) {}

  private final Region own;
  private final Map<Region, Believed> believed = new HashMap<>();

  /** The newest that differs from what is believed, until a current word settles it. */
  private final Map<Region, HomeSettings> hearsay = new HashMap<>();

  private final Set<Region> doubted = new HashSet<>();
  private final Map<Region, Long> highestVersions = new HashMap<>();
  private final Set<ReplicaId> heardNeighbours = new HashSet<>();
  private List<LoggedSettings> logs = List.of();
  private long reviews;

  KnownSettings(Region own) {
    this.own = own;
  }

  /** Takes what this replica's own copies show, once in each review. */
  void read(List<LoggedSettings> copies, List<Region> homes) {
    reviews++;
    logs = copies;
    copies.forEach(this::take);
    believed.keySet().retainAll(homes);
    hearsay.keySet().retainAll(homes);
    doubted.retainAll(homes);
    highestVersions.keySet().retainAll(homes);
  }

  void hear(List<PeerConfig> answers) {
    for (var it : answers) if (it.region().equals(own)) heardNeighbours.add(it.id());
    var words = answers.stream().flatMap(it -> it.logs().stream()).toList();
    for (var word : words) {
      if (!word.settings().equals(of(word.home()))) doubted.add(word.home());
      take(word.asHearsay());
    }
    words.stream().filter(LoggedSettings::isCurrent).forEach(this::take);
  }

  private void take(LoggedSettings word) {
    var home = word.home();
    var theirs = word.settings();
    boolean isSound = word.isCurrent() && !isOvertaken(word);
    if (!theirs.exist()) {
      // A home that is rebuilt within seconds may have been told its lost log's as current.
      if (home.equals(own) && isSound && believed.remove(own) instanceof Believed lost)
        hearsay.put(own, lost.settings);
      return;
    }
    highestVersions.merge(home, theirs.version(), Math::max);
    boolean isNews = !theirs.equals(of(home));
    if (isSound) {
      if (isNews) believed.put(home, new Believed(theirs, reviews));
      hearsay.remove(home);
      doubted.remove(home);
    } else if (isNews) {
      hearsay.merge(home, theirs, (a, b) -> a.version() < b.version() ? b : a);
    }
  }

  private boolean isOvertaken(LoggedSettings word) {
    return believed.get(word.home()) instanceof Believed(var mine, long sinceReview)
        && word.settings().version() < mine.version()
        && reviews - sinceReview < OVERTAKEN_REVIEWS;
  }

  HomeSettings of(Region home) {
    return believed.get(home) instanceof Believed it ? it.settings : HomeSettings.NONE;
  }

  /** What its own home's log says now. Empty while this replica is not level with it. */
  Optional<HomeSettings> ownLog() {
    return logs.stream()
        .filter(it -> it.isCurrent() && it.home().equals(own))
        .map(LoggedSettings::settings)
        .filter(of(own)::equals)
        .findFirst();
  }

  /** What is believed of its own home, or else what some log once said of it. */
  HomeSettings lastOfOwn() {
    return of(own).exist() ? of(own) : hearsay.getOrDefault(own, HomeSettings.NONE);
  }

  /** Whether a peer believes something else, and no current word has come since. */
  boolean isInDoubt() {
    return !doubted.isEmpty();
  }

  /** One word on each home. Only what it has read itself is current. */
  List<LoggedSettings> toTell() {
    var all = new TreeMap<String, LoggedSettings>();
    for (var it : logs) if (it.settings().exist()) all.put(it.home().name(), it.asHearsay());
    believed.forEach(
        (home, it) -> {
          var word = new LoggedSettings(home, it.settings, true);
          all.put(home.name(), logs.contains(word) ? word : word.asHearsay());
        });
    return List.copyOf(all.values());
  }

  long digest() {
    return believed.values().stream().mapToLong(it -> it.settings.version()).sum();
  }

  /**
   * The record once it obeys the logs, and has taken all of the file that needs no order. Throws
   * {@link ConfigException} if no cluster could go from the one to the other.
   */
  ConfigRecord obeyedBy(ConfigRecord record, Config file) {
    // A home that has lost every disk goes on from what its log last said, as far as the file
    // agrees.
    var ours = record.isKnown() ? of(own) : lastOfOwn();
    var before = new ConfigChange(withoutRemoved(record, file), file).held();
    boolean yields = yieldsTo(ours, record);
    var recalled =
        believed.keySet().stream()
            .map(home -> RecalledBars.in(of(home), home))
            .reduce(record.recalled(), RecalledBars::plus);
    var lists = lists(before, file, record, ours, recalled);
    boolean setsTimes = of(own).exist() || (ours.exist() && record.basis() != Basis.LOST);
    BinaryOperator<Duration> time =
        (logged, had) -> (setsTimes && yields) || logged.compareTo(had) > 0 ? logged : had;
    var next =
        before.with(
            time.apply(ours.retention(), before.retention()),
            time.apply(ours.maxHold(), before.maxHold()),
            before.lanes(),
            before.replicas(),
            lists);
    boolean hasHeardAll =
        new SettingsDraft(own, ours, next).unlisted().isEmpty() && knowsTheLists(record, next);
    boolean isConfirmed = of(own).exist() && (record.isKnown() || hasHeardAll);
    var held = new ConfigChange(next, file).held();
    return new ConfigRecord(
        held,
        isConfirmed ? Basis.CONFIRMED : record.basis(),
        isConfirmed ? obeyedVersion(record, file) : record.version(),
        recalled.within(held.topology()));
  }

  /**
   * Its own home's log says nothing of the other homes' lists. A neighbour that has yet to answer
   * may know that its file's are only pending.
   */
  private boolean knowsTheLists(ConfigRecord record, Config next) {
    var regions = next.topology().regions();
    boolean hasEveryLog = believed.keySet().containsAll(regions);
    if (record.basis() == Basis.LOST) return hasEveryLog;
    var neighboursHeard = next.in(own).stream().filter(it -> heardNeighbours.contains(it.id()));
    if (neighboursHeard.count() >= next.in(own).size() - 1) return true;
    return hasEveryLog && regions.stream().allMatch(home -> admitsAllThatTheLogDoes(next, home));
  }

  private boolean admitsAllThatTheLogDoes(Config config, Region home) {
    return of(home).keepers().stream().allMatch(it -> config.residency().allows(it, home));
  }

  /** What is in force and has yet to reach the log gives way to it only on an order. */
  private static boolean yieldsTo(HomeSettings ours, ConfigRecord record) {
    return !record.isKnown()
        || record.version() == ConfigRecord.BORROWED
        || record.version() <= ours.orderedOver();
  }

  /** It stops short of an order that waits for the file, which may be late or restored. */
  private long obeyedVersion(ConfigRecord record, Config file) {
    var ours = of(own);
    boolean waits =
        yieldsTo(ours, record)
            && (file.retention().compareTo(ours.retention()) > 0
                || file.maxHold().compareTo(ours.maxHold()) > 0
                || (file.residency().hasList(own) && !ours.hasList()));
    return record.config().topology().regions().stream()
        .filter(it -> isRemovalDue(it, of(own), record) && !file.in(it).isEmpty())
        .mapToLong(it -> of(own).removals().getOrDefault(it, 0L))
        .min()
        .orElse(waits && ours.orderedOver() > 0 ? ours.orderedOver() : ours.version());
  }

  /** The first settings lack a region only once it has left every voter's record, by an order. */
  private static boolean isRemovalDue(Region region, HomeSettings ours, ConfigRecord record) {
    boolean predatesTheLog = record.isKnown() && record.version() == 0 && ours.exist();
    if (predatesTheLog && !ours.regions().containsKey(region)) return true;
    return ours.removals().getOrDefault(region, -1L) >= record.version();
  }

  /** A removal is carried out once. A region that the file lists may have been added again. */
  private Config withoutRemoved(ConfigRecord record, Config file) {
    // A replica must start on a file that reuses the region's addresses, even with no majority.
    var ours = new ConfigChange(record.config(), file).isPossible() ? of(own) : lastOfOwn();
    return record.config().without(it -> isRemovalDue(it, ours, record) && file.in(it).isEmpty());
  }

  /**
   * Outside the home, admitting a region takes the file too, and so does barring one by a log that
   * has had no order or has gone back. The home may have been restored. A recalled bar binds a log
   * that lacks its order, whatever the file says.
   */
  private Residency lists(
      Config before, Config file, ConfigRecord record, HomeSettings ours, RecalledBars recalled) {
    var had = before.residency();
    Function<Region, HomeSettings> logged = home -> home.equals(own) ? ours : of(home);
    boolean yields = yieldsTo(ours, record);
    // A list that only spells out what the log bars is none of the record's own.
    boolean hasUnloggedList =
        !yields
            && had.hasList(own)
            && ours.regions().keySet().stream()
                .allMatch(
                    it -> ours.allows(it) || record.config().residency().writeOnly().contains(it));
    return Residency.of(
        before.topology().regions(),
        (region, home) -> {
          var settings = logged.apply(home);
          boolean wasAllowed = had.allows(region, home);
          boolean isWanted = file.residency().allows(region, home);
          if (recalled.bars(region, home)) {
            long barredAt = recalled.orderedAt(home);
            boolean logLacksTheOrder = settings.orderedAt() < barredAt;
            // A home must not send while it waits to hear its log. Elsewhere no copy need go yet.
            boolean mayWait = !settings.exist() && !home.equals(own) && isWanted;
            if (logLacksTheOrder && !mayWait) return false;
            boolean awaitsAnOrder =
                home.equals(own)
                    ? !settings.exist() && !record.isKnown()
                    : !wasAllowed && settings.orderedAt() <= barredAt;
            if (awaitsAnOrder) return false;
          }
          if (!settings.exist()) return wasAllowed;
          if (home.equals(own) && of(own).regions().containsKey(region))
            return settings.allows(region);
          if (home.equals(own) && !yields) return settings.allows(region) && wasAllowed;
          if (settings.allows(region)) return wasAllowed || isWanted;
          return wasAllowed
              && isWanted
              && record.isKnown()
              && !home.equals(own)
              && !isOrdered(home);
        },
        home ->
            logged.apply(home).exist()
                ? logged.apply(home).hasList() || (home.equals(own) && hasUnloggedList)
                : had.hasList(home),
        region -> Stream.of(had, file.residency()).anyMatch(it -> it.writeOnly().contains(region)));
  }

  private boolean isOrdered(Region home) {
    return of(home).orderedOver() > 0
        && of(home).version() >= highestVersions.getOrDefault(home, 0L);
  }
}
