package lantern.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.ConfigRecord.Basis;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.settings.HomeSettings;
import lantern.base.settings.LoggedSettings;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;

/**
 * Records in a data folder what its replica keeps, and for how long, so that a restart is no order
 * to delete. The record is written as a config file, with only those settings. The rest is in
 * comments, since an older release refuses an unknown setting.
 */
public final class InForceFile {
  private static final System.Logger LOG = System.getLogger(InForceFile.class.getName());

  /** Earlier releases wrote it. It is passed over. */
  private static final String ORDERS = "residency_orders";

  private static final String BETWEEN = "---\n";

  private static final String ASSUMED = "# assumed";
  private static final String UNPROVEN = "# unproven ";
  private static final String DISPUTED = "# disputed ";

  /** Release 0.7.0 lets its file overrule a peer's bar that lacks this. */
  private static final String FIRST_HAND = " first-hand";

  private static final Pattern VERSION = Pattern.compile("(?m)^# version ([0-9]{1,18})$");
  private static final Pattern LOGGED =
      Pattern.compile("(?m)^# (current|hearsay) (\\S+) ([0-9a-f]+)$");
  private static final Pattern BARS =
      Pattern.compile("(?m)^# bars (\\S+) ([0-9]{1,18}) \\[(.*)](" + FIRST_HAND + ")?$");

  private final Path path;
  private @Nullable ConfigRecord saved;
  private boolean hasWarned;

  public InForceFile(Path dataFolder) {
    this.path = dataFolder.resolve("in-force.yaml");
  }

  public boolean exists() {
    return Files.exists(path);
  }

  /** Whether a release after 0.6.0 wrote it before that time. Call it only if it can be read. */
  public boolean wasVersionedBefore(FileTime time) throws IOException {
    return Files.getLastModifiedTime(path).compareTo(time) < 0
        && VERSION.matcher(new String(SmallFiles.read(path), UTF_8)).find();
  }

  /**
   * Empty if the record is missing or damaged, or of another cluster, whose folder is refused
   * later. A read that fails proves neither, so it throws.
   */
  public Optional<ConfigRecord> read(Config file) throws IOException {
    if (Files.notExists(path) || !Files.isDirectory(path.resolveSibling(".")))
      return Optional.empty();
    try {
      var former = recordIn(path, new String(SmallFiles.read(path), UTF_8));
      return Optional.of(former).filter(it -> it.config().cluster().equals(file.cluster()));
    } catch (IOException failure) {
      throw new IOException(
          "cannot read %s: %s. If that lasts, delete the file, and the other replicas are asked what is in force"
              .formatted(path, failure.getMessage()),
          failure);
    } catch (ConfigException damage) {
      LOG.log(
          System.Logger.Level.WARNING,
          "{0}; the other replicas are asked what is in force",
          damage.getMessage());
      return Optional.empty();
    }
  }

  /**
   * A replica's record and then its file, as it gives them to a process that asks. One that has
   * lost its record has nothing to give.
   */
  public static byte[] answerOf(PeerConfig told) {
    if (told.record().basis() == Basis.LOST) return new byte[0];
    var text = new StringBuilder();
    told.unproven().stream().map(it -> UNPROVEN + it + "\n").forEach(text::append);
    told.disputed().stream().map(it -> DISPUTED + it + "\n").forEach(text::append);
    told.logs().stream().map(InForceFile::lineOf).forEach(text::append);
    text.append(textOf(told.record()))
        .append(BETWEEN)
        .append(textOf(ConfigRecord.known(told.file())));
    return text.toString().getBytes(UTF_8);
  }

  public static Optional<PeerConfig> parse(ReplicaId from, Region region, byte[] answer) {
    try {
      String text = new String(answer, UTF_8);
      var parts =
          Stream.of(text.split("(?m)^" + BETWEEN, 2))
              .map(it -> recordIn(Path.of("a replica's in-force.yaml"), it))
              .toList();
      return Optional.of(
          new PeerConfig(
              from,
              region,
              parts.getFirst(),
              parts.getLast().config(),
              LOGGED.matcher(text).results().map(InForceFile::wordIn).toList(),
              homesAfter(UNPROVEN, text),
              homesAfter(DISPUTED, text)));
    } catch (ConfigException | WireReader.Malformed | IllegalArgumentException ofLaterRelease) {
      LOG.log(System.Logger.Level.WARNING, "{0}; it is passed over", ofLaterRelease.getMessage());
      return Optional.empty();
    }
  }

  private static String lineOf(LoggedSettings word) {
    String settings = HexFormat.of().formatHex(word.settings().write(new WireWriter()).toBytes());
    return (word.isCurrent() ? "# current " : "# hearsay ") + word.home() + " " + settings + "\n";
  }

  private static LoggedSettings wordIn(MatchResult line) {
    var settings = HomeSettings.read(new WireReader(HexFormat.of().parseHex(line.group(3))));
    return new LoggedSettings(new Region(line.group(2)), settings, line.group(1).equals("current"));
  }

  private static Set<Region> homesAfter(String start, String text) {
    return text.lines()
        .filter(it -> it.startsWith(start))
        .map(it -> new Region(it.substring(start.length())))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static ConfigRecord recordIn(Path name, String text) {
    var top = Setting.parse(name, text.getBytes(UTF_8));
    return new ConfigRecord(
        ConfigReader.read(top, ORDERS),
        text.lines().anyMatch(ASSUMED::equals) ? Basis.ASSUMED : Basis.KNOWN,
        VERSION
            .matcher(text)
            .results()
            .mapToLong(it -> Long.parseLong(it.group(1)))
            .max()
            .orElse(0),
        BARS.matcher(text)
            .results()
            .map(InForceFile::barsIn)
            .reduce(RecalledBars.NONE, RecalledBars::plus));
  }

  private static String lineOf(Region home, RecalledBars.Bars bars) {
    var names = bars.regions().stream().map(Region::name).sorted().toList();
    return "# bars " + home + " " + bars.orderedAt() + " " + names + FIRST_HAND + "\n";
  }

  private static RecalledBars barsIn(MatchResult line) {
    var regions =
        Stream.of(line.group(3).split(", "))
            .filter(name -> !name.isEmpty())
            .map(Region::new)
            .collect(Collectors.toUnmodifiableSet());
    var bars = new RecalledBars.Bars(Long.parseLong(line.group(2)), regions);
    return new RecalledBars(Map.of(new Region(line.group(1)), bars));
  }

  /**
   * Call it only once the folder is known to be this process's own. It writes only news, and says
   * whether the folder has that record.
   */
  public synchronized boolean save(ConfigRecord record) {
    if (record.equals(saved)) return true;
    if (record.basis() == Basis.LOST) return false;
    try {
      SmallFiles.replace(path, textOf(record));
      saved = record;
      hasWarned = false;
    } catch (IOException failure) {
      if (!hasWarned) LOG.log(System.Logger.Level.WARNING, "cannot write {0}: {1}", path, failure);
      hasWarned = true;
    }
    return record.equals(saved);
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
    top.put("regions", regions);
    // These are required, and come last, so a record that is cut short is not valid.
    List.of("auth", "client_tls", "peer_tls").forEach(unused -> top.put(unused, "none"));
    var text =
        new StringBuilder(
            "# Written by Lantern: what this folder keeps. Do not edit it, or serve with it.\n");
    if (!record.isKnown()) text.append(ASSUMED + "\n");
    text.append("# version " + record.version() + "\n");
    record.recalled().byHome().forEach((home, bars) -> text.append(lineOf(home, bars)));
    return text + new Yaml().dump(top);
  }
}
