package lantern.base.config;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;

/**
 * What going from one config to another would mean.
 *
 * @param from the one in force
 */
record ConfigChange(Config from, Config to) {
  /** Why a process of this region cannot take the change up while it runs. */
  Optional<String> needsRestart(Region region, Optional<ReplicaId> self) {
    var next = held().topology();
    if (self.isPresent() && !next.has(self.get())) return Optional.of(unlisted("id " + self.get()));
    var fixed = new LinkedHashMap<String, Function<Config, Object>>();
    fixed.put("auth", it -> it.auth().map(ConfigChange::meaningOf));
    fixed.put("client_tls", it -> it.clientTls().map(ConfigChange::meaningOf));
    fixed.put(
        "peer_tls",
        it -> it.peerTls().map(tls -> List.of(tls.ca().path(), meaningOf(tls.identity()))));
    fixed.put("allowed_origins", Config::allowedOrigins);
    fixed.put("allowed_hosts", Config::allowedHosts);
    fixed.put("its own addresses", it -> self.map(it::replica));
    // An order to narrow is carried out at once, even if it leaves the region one column.
    if (to.topology().columns(region).size() > 1 || next.columns(region).size() == 1) {
      fixed.put("its region's count of columns", it -> it.topology().columns(region).size());
    }
    fixed.values().removeIf(part -> part.apply(from).equals(part.apply(to)));
    if (fixed.isEmpty()) return Optional.empty();
    return Optional.of("only a restart can change " + String.join(" and ", fixed.keySet()));
  }

  /** Only the logs say who votes, and a replica that is not listed would no longer be heard. */
  Optional<String> dropsVoters(Set<ReplicaId> voters) {
    var next = held().topology();
    var dropped =
        from.replicas().stream()
            .map(Config.Replica::id)
            .filter(id -> voters.contains(id) && !next.has(id))
            .toList();
    if (dropped.isEmpty()) return Optional.empty();
    return Optional.of(
        "the file lacks the voters " + dropped + "; list them, or run `lantern members remove`");
  }

  /**
   * The new config with the voters that it lacks put back, in place of their regions' newcomers.
   *
   * @param isHeard a home that is not may have other voters by now, so its newcomers stay
   */
  Config withVoters(Set<ReplicaId> voters, Predicate<Region> isHeard) {
    var before = from.topology();
    var next = to.topology();
    var lacked =
        from.replicas().stream()
            .filter(it -> voters.contains(it.id()) && next.has(it.region()) && !next.has(it.id()))
            .toList();
    var homes = lacked.stream().map(Config.Replica::region).filter(isHeard).toList();
    var replicas = new ArrayList<>(to.replicas());
    replicas.removeIf(
        it -> homes.contains(it.region()) && !before.has(it.id()) && !voters.contains(it.id()));
    var taken = replicas.stream().flatMap(Config.Replica::addresses).toList();
    lacked.stream().filter(it -> it.addresses().noneMatch(taken::contains)).forEach(replicas::add);
    replicas.sort(Comparator.comparingInt(it -> next.regions().indexOf(it.region())));
    return to.with(to.retention(), to.maxHold(), to.lanes(), List.copyOf(replicas), to.residency());
  }

  /** What an order would do. */
  List<String> pending() {
    return Stream.concat(deletions().stream(), residency().widenings().stream()).toList();
  }

  boolean widens() {
    return !residency().widenings().isEmpty();
  }

  /** Whether {@link #held} has an answer. */
  boolean isPossible() {
    try {
      held();
      return true;
    } catch (ConfigException _) {
      return false;
    }
  }

  /** What the change would delete. */
  List<String> deletions() {
    var all = new ArrayList<String>();
    if (to.retention().compareTo(from.retention()) < 0) {
      all.add(
          falls("retention", Config::retention)
              + ": older events expire, and their cursors are reset");
    }
    if (to.maxHold().compareTo(from.maxHold()) < 0) {
      all.add(
          falls("max_hold", Config::maxHold) + ": events held longer for an absent region expire");
    }
    removedRegions().forEach(region -> all.add(removal(region)));
    all.addAll(residency().deletions());
    return all;
  }

  static String removal(Region region) {
    return LiveConfig.REMOVAL
        + region
        + " is removed: every event and topic of that home is deleted";
  }

  /** The homes that a region would no longer keep, whether they are removed or narrowed. */
  List<Region> homesLeaving(Region region) {
    var next = to.topology();
    return from.topology().homesKeptIn(region).stream()
        .filter(home -> !next.keeps(region, home))
        .toList();
  }

  private ResidencyChange residency() {
    return new ResidencyChange(from.topology(), to.topology());
  }

  List<Region> removedRegions() {
    var next = to.topology();
    return from.topology().regions().stream().filter(region -> !next.has(region)).toList();
  }

  /**
   * The new config less what is {@link #pending}. Throws {@link ConfigException} if no cluster
   * could go from the one to the other.
   */
  Config held() {
    if (!from.cluster().equals(to.cluster())) {
      throw new ConfigException(
          "the file is of the cluster %s, and not %s".formatted(to.cluster(), from.cluster()));
    }
    requireSameRegions(from.replicas(), to);
    var replicas = new ArrayList<>(to.replicas());
    var order = new ArrayList<>(to.topology().regions());
    var lanes = to.lanes();
    for (var region : removedRegions()) {
      lanes = lanes.with(region, from.lanes().of(region));
      lanes = lanes.with(lanes.order().over(from.lanes().order()));
      order.add(Math.min(order.size(), from.topology().regions().indexOf(region)), region);
      var taken = from.in(region).stream().flatMap(Config.Replica::addresses).toList();
      if (order.size() > Topology.MAX_REGIONS
          || replicas.stream().flatMap(Config.Replica::addresses).anyMatch(taken::contains)) {
        throw new ConfigException(
            "the file needs the place or addresses of %s; remove that region by itself first, with `lantern config apply`"
                .formatted(region));
      }
      replicas.addAll(from.in(region));
    }
    replicas.sort(Comparator.comparingInt(replica -> order.indexOf(replica.region())));
    var held =
        to.with(
            longer(Config::retention),
            longer(Config::maxHold),
            lanes,
            List.copyOf(replicas),
            residency().held(order));
    requireSameColumns(held);
    return held;
  }

  private void requireSameColumns(Config next) {
    var order = from.lanes().order();
    var moved = order.homeThatDiffersIn(next.topology());
    if (moved.isEmpty()) return;
    throw new ConfigException(
        "the file's order of regions would move the lanes of %s to other columns; add `%s`"
            .formatted(moved.get(), order.written(to.topology().regions())));
  }

  /** Throws {@link ConfigException} if the file gives one of these ids to another region. */
  static void requireSameRegions(Collection<Config.Replica> known, Config file) {
    var moved = moved(known, file).findFirst();
    if (moved.isPresent()) throw new ConfigException(describeMove(moved.get(), file));
  }

  /** Why the file is refused, if it moves ids between regions, and none to or from this one. */
  Optional<String> movesAnIdOutside(Region region) {
    var moved = moved(from.replicas(), to).toList();
    if (moved.stream()
        .anyMatch(
            it -> it.region().equals(region) || to.replica(it.id()).region().equals(region))) {
      return Optional.empty();
    }
    return moved.stream().findFirst().map(it -> describeMove(it, to));
  }

  private static Stream<Config.Replica> moved(Collection<Config.Replica> known, Config file) {
    var next = file.topology();
    return known.stream()
        .filter(it -> next.has(it.id()) && !next.regionOf(it.id()).equals(it.region()));
  }

  private static String describeMove(Config.Replica replica, Config file) {
    return ("the file moves %s from %s to %s; an id stays in its region, and a region keeps its name."
            + " If %2$s is misspelt, remove it with `lantern config apply`, and add %3$s with new ids")
        .formatted(replica.id(), replica.region(), file.replica(replica.id()).region());
  }

  private Duration longer(Function<Config, Duration> setting) {
    return Collections.max(List.of(setting.apply(from), setting.apply(to)));
  }

  private String falls(String name, Function<Config, Duration> setting) {
    var before = setting.apply(from);
    return "%s falls from %s to %s"
        .formatted(
            name,
            before.equals(ConfigRecord.UNKNOWN_TIME)
                ? "an unknown time, since in-force.yaml was lost,"
                : Notation.written(before),
            Notation.written(setting.apply(to)));
  }

  static String unlisted(String what) {
    return "the file lacks its " + what + "; list that, or stop this process";
  }

  /** A key file also knows its line, which any edit may shift. */
  private static Object meaningOf(Config.Auth auth) {
    Object keys =
        switch (auth.keys()) {
          case Config.TokenKeys.HmacSecret(var file) -> file.path();
          case Config.TokenKeys.PublicKeys(var file) -> file.path();
          case Config.TokenKeys.Jwks(var url) -> url;
        };
    var adminKey = auth.adminKey().map(it -> it.publicHalf().path());
    return List.of(auth.keys().getClass(), keys, auth.parties(), adminKey);
  }

  private static Object meaningOf(Config.Identity identity) {
    return List.of(identity.cert().path(), identity.key().path());
  }
}
