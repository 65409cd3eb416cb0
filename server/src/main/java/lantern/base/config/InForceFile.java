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
import lantern.base.cluster.Residency;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;

/**
 * Records in a data folder what its replica keeps, and for how long, so that a restart is no order
 * to delete. The record is itself a config file, with only those settings.
 */
public final class InForceFile {
  private static final System.Logger LOG = System.getLogger(InForceFile.class.getName());

  private final Path path;
  private @Nullable Config saved;
  private boolean hasWarned;

  public InForceFile(Path dataFolder) {
    this.path = dataFolder.resolve("in-force.yaml");
  }

  /** What was last in force, if it is known. A folder of another cluster is refused later. */
  public Optional<Config> former(Config file) {
    if (!Files.exists(path)) {
      // An index with no record is of 0.5.0, which kept every home.
      boolean hasIndex = Files.exists(path.resolveSibling("index"));
      return hasIndex ? Optional.of(file.with(Residency.ANYWHERE)) : Optional.empty();
    }
    try {
      var former = Config.load(path);
      return Optional.of(former).filter(it -> it.cluster().equals(file.cluster()));
    } catch (ConfigException damage) {
      LOG.log(
          System.Logger.Level.WARNING,
          "{0}; the neighbours are asked what is in force",
          damage.getMessage());
      return Optional.empty();
    }
  }

  /** The record as it is given to a process that has none. */
  public static byte[] recordOf(Config config) {
    return textOf(config).getBytes(UTF_8);
  }

  /**
   * The file, less whatever it would delete under any of these records. But one that has the file's
   * residency shows that the order was given, so a replica that missed it spreads no wider list.
   */
  public static Config inherited(List<byte[]> records, Config file) {
    var all = records.stream().flatMap(it -> parse(it).stream()).toList();
    var narrowed = all.stream().filter(it -> isAsNarrow(it, file)).findAny().map(Config::residency);
    var held = file;
    for (var theirs : all)
      held = new ConfigChange(narrowed.map(theirs::with).orElse(theirs), held).held();
    return held;
  }

  private static boolean isAsNarrow(Config record, Config file) {
    return file.topology().regions().stream().allMatch(record.topology()::has)
        && new ResidencyChange(record.topology(), file.topology()).deletions().isEmpty();
  }

  private static Optional<Config> parse(byte[] record) {
    try {
      var name = Path.of("a replica's in-force.yaml");
      return Optional.of(ConfigReader.read(Setting.parse(name, record)));
    } catch (ConfigException ofLaterRelease) {
      LOG.log(System.Logger.Level.WARNING, "{0}; it is passed over", ofLaterRelease.getMessage());
      return Optional.empty();
    }
  }

  /** Call it only once the folder is known to be this process's own. It writes only news. */
  public synchronized void save(Config config) {
    if (config.equals(saved)) return;
    try {
      SmallFiles.replace(path, textOf(config));
      saved = config;
      hasWarned = false;
    } catch (IOException failure) {
      if (!hasWarned) LOG.log(System.Logger.Level.WARNING, "cannot write {0}: {1}", path, failure);
      hasWarned = true;
    }
  }

  private static String textOf(Config config) {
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
    top.put("regions", regions);
    // These are required, and come last, so a record that is cut short is not valid.
    List.of("auth", "client_tls", "peer_tls").forEach(unused -> top.put(unused, "none"));
    return "# Written by Lantern: what this folder keeps. Do not edit it, or serve with it.\n"
        + new Yaml().dump(top);
  }
}
