package lantern.base.config;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.cluster.Topology;

/**
 * What the other replicas know of residency, which wins over one replica's file and folder. Either
 * of those may be old, and an event that has left cannot be called back.
 *
 * @param own the region of the replica that asked
 */
record AgreedLists(Region own, List<PeerConfig> peers) {
  /** Carries out the orders to narrow that this replica has missed. */
  ConfigRecord caughtUp(ConfigRecord mine) {
    int orders = peers.stream().mapToInt(it -> it.record().orders()).max().orElse(0);
    if (orders <= mine.orders()) return mine;
    var newest =
        peers.stream()
            .map(PeerConfig::record)
            .filter(it -> it.orders() == orders)
            .map(it -> it.config().topology())
            .toList();
    return new ConfigRecord(
        without(
            mine.config(),
            (region, home) -> newest.stream().anyMatch(it -> bars(it, region, home))),
        orders);
  }

  /**
   * The next config, less each widening that is not agreed. It is agreed once every region that
   * would send or get the events has answered, and no replica still stands by the narrower list.
   */
  Config widened(Config from, Config next) {
    var before = from.topology();
    return without(
        next, (region, home) -> bars(before, region, home) && !isAgreed(before, region, home));
  }

  private boolean isAgreed(Topology before, Region region, Region home) {
    return Stream.concat(before.regionsKeeping(home).stream(), Stream.of(region))
            .allMatch(this::hasAnswered)
        && peers.stream()
            .noneMatch(
                it ->
                    bars(it.record().config().topology(), region, home)
                        && bars(it.file().topology(), region, home));
  }

  private boolean hasAnswered(Region region) {
    return region.equals(own) || peers.stream().anyMatch(it -> it.region().equals(region));
  }

  /** A config has no say on a region that it does not list. */
  static boolean bars(Topology topology, Region region, Region home) {
    return topology.has(region) && topology.has(home) && !topology.keeps(region, home);
  }

  private static Config without(Config config, BiPredicate<Region, Region> isBarred) {
    var topology = config.topology();
    var lists = new HashMap<>(config.residency().lists());
    for (var home : topology.regions()) {
      var others = topology.regionsKeeping(home).stream().filter(it -> !it.equals(home)).toList();
      var left =
          others.stream().filter(it -> !isBarred.test(it, home)).collect(toUnmodifiableSet());
      if (left.size() < others.size()) lists.put(home, left);
    }
    return config.with(new Residency(Map.copyOf(lists), config.residency().writeOnly()));
  }
}
