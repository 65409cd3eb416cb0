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
    var knowing = credible();
    if (peers.isEmpty() || (mine.basis() == Basis.LOST && knowing.isEmpty())) return mine;
    var guides = those(knowing, it -> isGuide(it, mine));
    var listed = withoutRemoved(withRegionsOf(guides, mine.config()), file, mine, knowing);
    var regions = listed.topology().regions();
    var lessons = new HashMap<Region, ListLesson>();
    Function<Region, ListLesson> lesson =
        home ->
            lessons.computeIfAbsent(home, _ -> new ListLesson(home, mine.with(listed), file, this));
    var residency =
        Residency.of(
            regions,
            (region, home) -> lesson.apply(home).allows(region),
            home -> lesson.apply(home).hasList(),
            region ->
                Stream.concat(Stream.of(listed), knowing.stream().map(PeerConfig::config))
                    .anyMatch(it -> it.residency().writeOnly().contains(region)));
    var waiting = regions.stream().filter(it -> lesson.apply(it).waitsForTheFile(regions));
    var learnt =
        knowing.stream()
            .map(PeerConfig::orders)
            .reduce(OrderStamps.NONE, OrderStamps::orLater)
            .without(waiting.map(OrderStamps::settingOf).toList());
    var config =
        listed.with(
            time(mine, OrderStamps.RETENTION, Config::retention),
            time(mine, OrderStamps.MAX_HOLD, Config::maxHold),
            listed.lanes(),
            listed.replicas(),
            residency);
    return new ConfigRecord(
        config, mine.orders().orLater(learnt), guides.isEmpty() ? mine.basis() : Basis.KNOWN);
  }

  List<PeerConfig> credible() {
    return those(peers, PeerConfig::isCredible);
  }

  /** Those that still wait for their homes, and whose lists are those of their file or this one. */
  List<PeerConfig> standingBy(Config file) {
    return those(
        peers,
        it ->
            it.awaitsItsHome()
                && List.of(it.file().residency(), file.residency())
                    .contains(it.config().residency()));
  }

  /**
   * Whether that replica's record may stand in for one that is not known. On an empty folder only a
   * neighbour's may, since other regions may have taken a mere draft of a new region's settings.
   */
  boolean isGuide(PeerConfig peer, ConfigRecord mine) {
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
    long newest =
        credible().stream().mapToLong(it -> it.orders().of(setting)).reduce(stamp, Math::max);
    var theirs =
        peers.stream()
            .filter(it -> !isKnown || it.region().equals(own) || newest > stamp)
            .map(PeerConfig::record);
    return Stream.concat(Stream.of(mine), theirs)
        .filter(it -> it.basis() != Basis.LOST && it.orders().of(setting) >= newest)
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

  /** Those that have had the latest order about a home, if this replica has not. */
  static List<PeerConfig> orderedSince(ConfigRecord mine, Region home, List<PeerConfig> among) {
    String setting = OrderStamps.settingOf(home);
    return those(
        highest(among, it -> it.orders().of(setting)),
        it -> it.orders().of(setting) > mine.orders().of(setting));
  }

  static <T> List<T> highest(List<T> among, ToLongFunction<T> rank) {
    long most = among.stream().mapToLong(rank).max().orElse(0);
    return those(among, it -> rank.applyAsLong(it) == most);
  }

  static <T> List<T> those(List<T> among, Predicate<T> isChosen) {
    return among.stream().filter(isChosen).toList();
  }
}
