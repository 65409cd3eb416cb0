package lantern.base.config;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import lantern.base.cluster.Column;
import lantern.base.cluster.ColumnOrder;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Layout;
import lantern.base.cluster.Lives;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.config.Config.Auth;
import lantern.base.config.Config.Identity;
import lantern.base.config.Config.KeyFile;
import lantern.base.config.Config.MutualTls;
import lantern.base.config.Config.Replica;
import lantern.base.config.Config.TokenKeys;

/** What each setting means, and its default. */
final class ConfigReader {
  private static final Duration RETENTION_MIN = Duration.ofSeconds(1);

  private ConfigReader() {}

  /**
   * @param others settings that the caller reads
   */
  static Config read(Setting top, String... others) {
    var own =
        Stream.of(
            "cluster",
            "retention",
            "max_hold",
            "drain",
            "auth",
            "client_tls",
            "peer_tls",
            "allowed_origins",
            "allowed_hosts",
            "lanes",
            "column_order",
            "lives",
            "residency",
            "write_only",
            "regions");
    top.allowOnly(Stream.concat(own, Stream.of(others)).toArray(String[]::new));
    return new Config(
        cluster(top),
        top.find("retention").map(ConfigReader::retention).orElse(Duration.ofMinutes(10)),
        top.find("max_hold").map(s -> s.as(Notation::duration)).orElse(Duration.ofMinutes(30)),
        top.find("drain").map(s -> s.as(Notation::duration)).orElse(Duration.ofSeconds(20)),
        unlessNone(top, "auth", "{hmac_secret_file: FILE}").map(ConfigReader::auth),
        unlessNone(top, "client_tls", "{cert: FILE, key: FILE}").map(ConfigReader::clientTls),
        unlessNone(top, "peer_tls", "{ca: FILE, cert: FILE, key: FILE}").map(ConfigReader::peerTls),
        list(top, "allowed_origins", Notation::origin),
        list(top, "allowed_hosts", Notation::hostName),
        replicas(top.get("regions")),
        lanes(top),
        Layout.DEFAULT,
        ResidencySettings.read(top),
        top.find("lives").map(ConfigReader::lives).orElse(Lives.UNSTATED));
  }

  /** It may name a region that was removed, whose old machines could return once it is added. */
  private static Lives lives(Setting stated) {
    if (!stated.isMap()) throw stated.mistake("expected a number for each home, as in {lisbon: 2}");
    var lives = Lives.UNSTATED;
    for (var entry : stated.entries().entrySet()) {
      var life = entry.getValue();
      if (!life.text().matches("[1-9][0-9]{0,5}")) throw life.mistake("expected 1 to " + Lives.MAX);
      lives =
          lives.with(
              new Region(life.parse(entry.getKey(), Notation::name)),
              Integer.parseInt(life.text()));
    }
    return lives;
  }

  private static LaneCounts lanes(Setting top) {
    var regions = top.get("regions");
    var homes = regions.entries().keySet().stream().map(Region::new).toList();
    var counts = top.find("lanes").map(it -> lanes(it, regions)).orElse(LaneCounts.UNSTATED);
    var stated = top.find("column_order").map(it -> order(it, regions)).orElse(ColumnOrder.NONE);
    if (homes.stream().allMatch(home -> counts.of(home) >= Column.MAX_COUNT)) return counts;
    return counts.with(stated.over(ColumnOrder.of(homes)));
  }

  private static ColumnOrder order(Setting order, Setting regions) {
    order.allowOnly(regions.entries().keySet().toArray(String[]::new));
    var places = new HashMap<Region, Integer>();
    for (var entry : order.entries().entrySet()) {
      var place = entry.getValue();
      if (!place.text().matches("[0-9]{1,2}")) throw place.mistake("expected 0 to 99");
      places.put(new Region(entry.getKey()), Integer.valueOf(place.text()));
    }
    return new ColumnOrder(Map.copyOf(places));
  }

  private static LaneCounts lanes(Setting lanes, Setting regions) {
    if (!lanes.isMap()) return LaneCounts.each(laneCount(lanes));
    lanes.allowOnly(regions.entries().keySet().toArray(String[]::new));
    var byHome = new HashMap<Region, Integer>();
    lanes.entries().forEach((home, count) -> byHome.put(new Region(home), laneCount(count)));
    byHome.values().removeIf(count -> count == Topology.LANES_PER_HOME);
    return new LaneCounts(Topology.LANES_PER_HOME, Map.copyOf(byHome));
  }

  private static int laneCount(Setting count) {
    if (LaneCounts.ALLOWED.stream().noneMatch(it -> count.text().equals(it.toString())))
      throw count.mistake("expected 1, 2, 4 or 8");
    return Integer.parseInt(count.text());
  }

  private static String cluster(Setting top) {
    String advice =
        "cluster is missing; give each cluster a name of its own, such as `cluster: boards`."
            + " If this one has run with no name, first read the changelog's upgrade steps";
    return top.find("cluster").orElseThrow(() -> top.mistake(advice)).as(Notation::name);
  }

  private static Duration retention(Setting setting) {
    Duration retention = setting.as(Notation::duration);
    if (retention.compareTo(RETENTION_MIN) < 0) throw setting.mistake("must be at least 1s");
    return retention;
  }

  /** Going without protection must be a choice, so these settings have no default. */
  private static Optional<Setting> unlessNone(Setting top, String key, String example) {
    String choices = example + ", or none to go without";
    Setting setting =
        top.find(key).orElseThrow(() -> top.mistake(key + " is missing; set it to " + choices));
    if (setting.is("none")) return Optional.empty();
    if (!setting.isMap()) throw setting.mistake("expected " + choices);
    return Optional.of(setting);
  }

  private static Auth auth(Setting auth) {
    auth.allowOnly(
        "hmac_secret_file", "public_key_file", "jwks_url", "issuer", "audience", "admin_key");
    List<TokenKeys> keys =
        Stream.of(
                auth.find("hmac_secret_file").map(s -> new TokenKeys.HmacSecret(keyFile(s))),
                auth.find("public_key_file").map(s -> new TokenKeys.PublicKeys(keyFile(s))),
                auth.find("jwks_url").map(s -> new TokenKeys.Jwks(s.as(Notation::keySetUrl))))
            .<TokenKeys>flatMap(Optional::stream)
            .toList();
    if (keys.size() != 1) {
      throw auth.mistake("needs exactly one of hmac_secret_file, public_key_file and jwks_url");
    }
    if (keys.getFirst() instanceof TokenKeys.Jwks) {
      var missing =
          Stream.of("issuer", "audience").filter(key -> auth.find(key).isEmpty()).toList();
      if (!missing.isEmpty()) {
        throw auth.mistake(
            "jwks_url needs "
                + String.join(" and ", missing)
                + " too, since a key set may sign for strangers");
      }
    }
    return new Auth(
        keys.getFirst(),
        new Config.Parties(
            auth.find("issuer").map(Setting::text), auth.find("audience").map(Setting::text)),
        auth.find("admin_key").map(ConfigReader::adminKey));
  }

  private static Config.AdminKey adminKey(Setting key) {
    key.allowOnly("public", "private");
    return new Config.AdminKey(keyFile(key.get("public")), keyFile(key.get("private")));
  }

  private static Identity clientTls(Setting tls) {
    tls.allowOnly("cert", "key");
    return identity(tls);
  }

  private static MutualTls peerTls(Setting tls) {
    tls.allowOnly("ca", "cert", "key");
    return new MutualTls(keyFile(tls.get("ca")), identity(tls));
  }

  private static Identity identity(Setting tls) {
    return new Identity(keyFile(tls.get("cert")), keyFile(tls.get("key")));
  }

  private static KeyFile keyFile(Setting setting) {
    return new KeyFile(
        setting.as(setting.file().toAbsolutePath()::resolveSibling), setting.where());
  }

  private static List<String> list(Setting top, String key, Function<String, String> parser) {
    List<Setting> items = top.find(key).map(Setting::items).orElse(List.of());
    return items.stream().map(item -> item.as(parser)).toList();
  }

  private static List<Replica> replicas(Setting regions) {
    var replicas = new ArrayList<Replica>();
    var taken = new HashMap<String, Setting>();
    regions
        .entries()
        .forEach(
            (name, list) -> {
              var region = new Region(list.parse(name, Notation::name));
              claim(taken, "the region " + name, list);
              if (list.items().isEmpty()) throw list.mistake("needs at least one replica");
              list.items().forEach(item -> replicas.add(replica(region, item, taken)));
            });
    if (replicas.isEmpty()) throw regions.mistake("needs at least one region");
    if (regions.entries().size() > Topology.MAX_REGIONS) {
      throw regions.mistake("may have at most " + Topology.MAX_REGIONS + " regions");
    }
    return List.copyOf(replicas);
  }

  private static Replica replica(Region region, Setting item, Map<String, Setting> taken) {
    item.allowOnly("id", "client", "peer", "admin");
    var id = new ReplicaId(item.get("id").as(Notation::name));
    claim(taken, "the id " + id, item.get("id"));
    return new Replica(
        id,
        region,
        address(item.get("client"), taken),
        address(item.get("peer"), taken),
        address(item.get("admin"), taken));
  }

  private static InetSocketAddress address(Setting setting, Map<String, Setting> taken) {
    InetSocketAddress address = setting.as(Notation::address);
    claim(taken, "the address " + Notation.hostAndPort(address), setting);
    return address;
  }

  /** Case is ignored, as it is by DNS, certificates and some file systems. */
  private static void claim(Map<String, Setting> taken, String what, Setting by) {
    Setting earlier = taken.putIfAbsent(what.toLowerCase(Locale.ROOT), by);
    if (earlier != null) throw by.mistake(what + " is already used on line " + earlier.line());
  }
}
