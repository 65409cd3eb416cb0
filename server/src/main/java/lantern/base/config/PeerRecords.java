package lantern.base.config;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.config.ConfigRecord.Basis;

/**
 * What a replica learns from the records of others: the orders that it has missed, and whatever it
 * could not tell by itself. Only a record teaches. A replica that says nothing changes nothing.
 *
 * @param own the region of the replica that asked
 */
record PeerRecords(Region own, List<PeerConfig> peers) {
  /**
   * @param file a region that it still lists stays, since it may have been added again
   */
  ConfigRecord taught(ConfigRecord mine, Config file) {
    var knowing = those(peers, it -> it.record().basis() == Basis.KNOWN);
    if (peers.isEmpty() || (mine.basis() == Basis.LOST && knowing.isEmpty())) return mine;
    var guides = those(knowing, it -> isGuide(it, mine));
    var listed = withoutRemoved(withRegionsOf(guides, mine.config()), file, mine, knowing);
    var config =
        listed.with(
            time(mine, OrderStamps.RETENTION, Config::retention),
            time(mine, OrderStamps.MAX_HOLD, Config::maxHold),
            listed.lanes(),
            listed.replicas(),
            residency(mine.with(listed), knowing));
    return new ConfigRecord(
        config,
        knowing.stream().map(PeerConfig::orders).reduce(mine.orders(), OrderStamps::orLater),
        guides.isEmpty() ? mine.basis() : Basis.KNOWN);
  }

  /**
   * Whether that replica's record may stand in for one that is not known. On an empty folder only a
   * neighbour's may, since other regions may have taken a mere draft of a new region's settings.
   */
  private boolean isGuide(PeerConfig peer, ConfigRecord mine) {
    return switch (mine.basis()) {
      case LOST -> true;
      case ASSUMED -> peer.region().equals(own);
      case KNOWN -> false;
    };
  }

  /** The longest that has been in force since the latest order to shorten it. */
  private Duration time(ConfigRecord mine, String setting, Function<Config, Duration> time) {
    long stamp = mine.orders().of(setting);
    boolean isKnown = mine.basis() == Basis.KNOWN;
    var theirs =
        peers.stream()
            .filter(it -> !isKnown || it.region().equals(own) || it.orders().of(setting) > stamp)
            .map(PeerConfig::record);
    var records =
        Stream.concat(Stream.of(mine), theirs).filter(it -> it.basis() != Basis.LOST).toList();
    return highest(records, it -> it.orders().of(setting)).stream()
        .map(it -> time.apply(it.config()))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Adds the regions whose removal still waits for an order. */
  private static Config withRegionsOf(List<PeerConfig> guides, Config mine) {
    var config = mine;
    for (var guide : guides) {
      var change = new ConfigChange(guide.config(), config);
      if (!change.removedRegions().isEmpty() && change.isPossible()) config = change.held();
    }
    return config;
  }

  private Config withoutRemoved(
      Config config, Config file, ConfigRecord mine, List<PeerConfig> knowing) {
    var removed =
        those(
            config.topology().regions(),
            home -> {
              var ordered = orderedSince(mine, home, knowing);
              return !home.equals(own)
                  && file.in(home).isEmpty()
                  && !ordered.isEmpty()
                  && ordered.stream().allMatch(it -> it.config().in(home).isEmpty());
            });
    var left = those(config.replicas(), it -> !removed.contains(it.region()));
    return config.with(
        config.retention(), config.maxHold(), config.lanes(), left, config.residency());
  }

  private Residency residency(ConfigRecord mine, List<PeerConfig> knowing) {
    var before = mine.config().residency();
    var regions = mine.config().topology().regions();
    var sources = new HashMap<Region, List<Residency>>();
    regions.forEach(home -> sources.put(home, sourcesOfList(home, mine, knowing)));
    var all = sources.values().stream().flatMap(List::stream).distinct().toList();
    if (all.equals(List.of(before))) return before.among(regions);
    Function<Region, Stream<Residency>> of = home -> sources.getOrDefault(home, all).stream();
    return Residency.of(
        regions,
        (region, home) -> of.apply(home).allMatch(it -> it.allows(region, home)),
        home -> of.apply(home).anyMatch(it -> it.hasList(home)),
        region -> all.stream().anyMatch(it -> it.writeOnly().contains(region)));
  }

  /** A region may get that home's events if all of these allow it. There is at least one. */
  private List<Residency> sourcesOfList(Region home, ConfigRecord mine, List<PeerConfig> knowing) {
    String setting = OrderStamps.settingOf(home);
    var listing = those(knowing, it -> !it.config().in(home).isEmpty());
    var current = those(listing, it -> it.orders().of(setting) == mine.orders().of(setting));
    var teachers = orderedSince(mine, home, listing);
    boolean replacesMine = !teachers.isEmpty();
    if (teachers.isEmpty() && mine.basis() != Basis.KNOWN) {
      teachers = nearest(current, home);
      replacesMine =
          teachers.stream().anyMatch(it -> isGuide(it, mine) && !it.config().in(own).isEmpty());
    }
    var sources = teachers.stream().map(PeerConfig::record).toList();
    if (!replacesMine) sources = Stream.concat(sources.stream(), Stream.of(mine)).toList();
    var others = Stream.concat(listing.stream().map(PeerConfig::record), Stream.of(mine)).toList();
    return Stream.concat(sources.stream(), unstampedNarrowings(sources, others).stream())
        .map(it -> it.config().residency())
        .toList();
  }

  /** The records that have had an order of 0.6.0, which stamps none, that the sources lack. */
  private static List<ConfigRecord> unstampedNarrowings(
      List<ConfigRecord> sources, List<ConfigRecord> others) {
    int known = sources.stream().mapToInt(it -> it.orders().narrowings()).max().orElseThrow();
    var stamps = sources.stream().map(ConfigRecord::orders).reduce(OrderStamps::orLater).get();
    return those(
        highest(others, it -> it.orders().narrowings()),
        it -> it.orders().narrowings() > known && stamps.coversStampsOf(it.orders()));
  }

  /** Those that have had the latest order about a home, if this replica has not. */
  private static List<PeerConfig> orderedSince(
      ConfigRecord mine, Region home, List<PeerConfig> among) {
    String setting = OrderStamps.settingOf(home);
    return those(
        highest(among, it -> it.orders().of(setting)),
        it -> it.orders().of(setting) > mine.orders().of(setting));
  }

  /** Those of this region if there are any, else those of the home, else all. */
  private List<PeerConfig> nearest(List<PeerConfig> among, Region home) {
    return highest(among, it -> List.of(home, own).lastIndexOf(it.region()));
  }

  private static <T> List<T> highest(List<T> among, ToLongFunction<T> rank) {
    long most = among.stream().mapToLong(rank).max().orElse(0);
    return those(among, it -> rank.applyAsLong(it) == most);
  }

  private static <T> List<T> those(List<T> among, Predicate<T> isChosen) {
    return among.stream().filter(isChosen).toList();
  }
}
