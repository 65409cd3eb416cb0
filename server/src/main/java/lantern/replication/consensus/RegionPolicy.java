package lantern.replication.consensus;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.settings.HomeSettings;
import lantern.replication.consensus.RaftMessage.History;
import lantern.replication.consensus.Retention.Policy;

/**
 * The longest {@code retention} and {@code max_hold} in force among a region's replicas, and every
 * region that any of them holds events for. One on an empty folder cannot know that its config
 * file's shorter times, or its lack of a region, still wait for an order. The home's log counts
 * too, whoever is in reach.
 */
final class RegionPolicy {
  /** For how long one replica keeps events, and for which regions. */
  record Upkeep(Policy times, List<Region> regions) {
    static Upkeep read(WireReader in) {
      return new Upkeep(Policy.read(in), in.packed(() -> new Region(in.text())));
    }

    void write(WireWriter out) {
      times.write(out);
      out.packed(regions, region -> out.text(region.name()));
    }
  }

  private final Topology topology;
  private final Region home;
  private final Set<Region> neighboursRegions = new LinkedHashSet<>();
  private final Map<Integer, HomeSettings> logged = new TreeMap<>();
  private Policy own;
  private Optional<Policy> neighbours = Optional.empty();

  RegionPolicy(Policy own, Topology topology, Region home) {
    this.home = home;
    this.topology = topology;
    this.own = own;
  }

  void adopt(Policy next) {
    own = next;
  }

  /** Takes the settings of a lane's newest configuration, and says whether they are news. */
  boolean noteLogged(int lane, HomeSettings settings) {
    boolean isNews = !settings.equals(logged.getOrDefault(lane, HomeSettings.NONE));
    logged.put(lane, settings);
    return isNews;
  }

  /** Never the longest, or two replicas would keep each other from shortening it. */
  Upkeep toTell() {
    return new Upkeep(own, topology.regionsKeeping(home));
  }

  /**
   * @param heard from the neighbours in reach
   * @param areMostHeard only then is an earlier word forgotten
   */
  void hear(List<History> heard, boolean areMostHeard) {
    if (areMostHeard) {
      neighbours = Optional.empty();
      neighboursRegions.clear();
    }
    for (var history : heard) history.policy().ifPresent(this::lengthen);
  }

  Policy longest() {
    return logged.values().stream()
        .map(it -> new Policy(it.retention(), it.maxHold()))
        .reduce(neighbours.map(own::orLonger).orElse(own), Policy::orLonger);
  }

  List<Region> neighboursRegions() {
    var keepers = logged.values().stream().flatMap(it -> it.keepers().stream());
    return Stream.concat(neighboursRegions.stream(), keepers).distinct().toList();
  }

  private void lengthen(Upkeep theirs) {
    neighbours = Optional.of(neighbours.map(theirs.times::orLonger).orElse(theirs.times));
    neighboursRegions.addAll(theirs.regions);
  }
}
