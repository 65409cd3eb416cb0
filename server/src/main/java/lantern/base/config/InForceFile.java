package lantern.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;

/**
 * Records in a data folder what its replica keeps, and for how long, so that a restart is no order
 * to delete. The record is written as a config file, with only those settings.
 */
public final class InForceFile {
  private static final System.Logger LOG = System.getLogger(InForceFile.class.getName());

  private static final String ORDERS = "residency_orders";
  private static final String BETWEEN = "---\n";

  private final Path path;
  private @Nullable ConfigRecord saved;
  private boolean hasWarned;

  public InForceFile(Path dataFolder) {
    this.path = dataFolder.resolve("in-force.yaml");
  }

  /** What was last in force, if it is known. A folder of another cluster is refused later. */
  public Optional<ConfigRecord> former(Config file) {
    if (!Files.exists(path)) {
      // An index with no record is of 0.5.0, which kept every home.
      boolean hasIndex = Files.exists(path.resolveSibling("index"));
      return hasIndex
          ? Optional.of(new ConfigRecord(file.with(Residency.ANYWHERE), 0))
          : Optional.empty();
    }
    try {
      var former = read(Setting.load(path));
      return Optional.of(former).filter(it -> it.config().cluster().equals(file.cluster()));
    } catch (ConfigException damage) {
      LOG.log(
          System.Logger.Level.WARNING,
          "{0}; the neighbours are asked what is in force",
          damage.getMessage());
      return Optional.empty();
    }
  }

  /** A replica's record and then its file, as it gives them to a process that asks. */
  public static byte[] answerOf(PeerConfig told) {
    return (textOf(told.record()) + BETWEEN + textOf(new ConfigRecord(told.file(), 0)))
        .getBytes(UTF_8);
  }

  public static Optional<PeerConfig> parse(Region from, byte[] answer) {
    try {
      var name = Path.of("a replica's in-force.yaml");
      var parts =
          Stream.of(new String(answer, UTF_8).split("(?m)^" + BETWEEN, 2))
              .map(it -> read(Setting.parse(name, it.getBytes(UTF_8))))
              .toList();
      return Optional.of(new PeerConfig(from, parts.getFirst(), parts.getLast().config()));
    } catch (ConfigException ofLaterRelease) {
      LOG.log(System.Logger.Level.WARNING, "{0}; it is passed over", ofLaterRelease.getMessage());
      return Optional.empty();
    }
  }

  /** For a process with no record: the file, less what these replicas hold back or bar. */
  public static ConfigRecord inherited(List<PeerConfig> peers, Config file, Region region) {
    var held = file;
    for (var peer : peers) {
      if (peer.region().equals(region))
        held = new ConfigChange(peer.record().config(), held).held();
    }
    return new AgreedLists(region, peers).caughtUp(ConfigRecord.unrecorded(held));
  }

  private static ConfigRecord read(Setting top) {
    var orders = top.find(ORDERS);
    if (orders.isPresent() && !orders.get().text().matches("[0-9]{1,9}")) {
      throw orders.get().mistake("expected a count");
    }
    return new ConfigRecord(
        ConfigReader.read(top, ORDERS), orders.map(it -> Integer.valueOf(it.text())).orElse(0));
  }

  /** Call it only once the folder is known to be this process's own. It writes only news. */
  public synchronized void save(ConfigRecord record) {
    if (record.equals(saved)) return;
    try {
      SmallFiles.replace(path, textOf(record));
      saved = record;
      hasWarned = false;
    } catch (IOException failure) {
      if (!hasWarned) LOG.log(System.Logger.Level.WARNING, "cannot write {0}: {1}", path, failure);
      hasWarned = true;
    }
  }

  private static String textOf(ConfigRecord record) {
    var config = record.config();
    var regions = new LinkedHashMap<String, List<Map<String, String>>>();
    for (var it : config.replicas()) {
      var fields =
          Map.of(
              "id",
              it.id().name(),
              "client",
              Notation.hostAndPort(it.client()),
              "peer",
              Notation.hostAndPort(it.peer()),
              "admin",
              Notation.hostAndPort(it.admin()));
      regions
          .computeIfAbsent(it.region().name(), _ -> new ArrayList<>())
          .add(new TreeMap<>(fields));
    }
    var top = new LinkedHashMap<String, Object>();
    top.put("cluster", config.cluster());
    top.put("retention", Notation.written(config.retention()));
    top.put("max_hold", Notation.written(config.maxHold()));
    var lanes = new LinkedHashMap<String, Integer>();
    config.replicas().forEach(it -> lanes.put(it.region().name(), config.lanes().of(it.region())));
    top.put("lanes", lanes);
    var places = new TreeMap<String, Integer>();
    config.lanes().order().places().forEach((home, place) -> places.put(home.name(), place));
    places.keySet().retainAll(regions.keySet());
    if (!places.isEmpty()) top.put("column_order", places);
    top.putAll(ResidencySettings.written(config.residency()));
    if (record.orders() > 0) top.put(ORDERS, record.orders());
    top.put("regions", regions);
    // These are required, and come last, so a record that is cut short is not valid.
    List.of("auth", "client_tls", "peer_tls").forEach(unused -> top.put(unused, "none"));
    return "# Written by Lantern: what this folder keeps. Do not edit it, or serve with it.\n"
        + new Yaml().dump(top);
  }
}
