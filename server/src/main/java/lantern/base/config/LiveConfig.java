package lantern.base.config;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import org.jspecify.annotations.Nullable;

/**
 * The config in force in one process, which follows its file. A file is taken whole or not at all,
 * except that what would delete data waits for {@link #apply}. It has no clock or thread.
 */
public final class LiveConfig implements Supplier<Config> {
  /** How a refusal starts wherever operators read it. */
  public static final String REFUSES = "refuses its changed config file: ";

  private static final System.Logger LOG = System.getLogger(LiveConfig.class.getName());

  /** A refusal may quote the file, and must fit a gateway's report. */
  private static final int REFUSAL_MAX_CHARS = 500;

  /** The replica or gateway whose config it is. */
  public interface Subject {
    /** Those of every home, as far as its logs show. */
    Set<ReplicaId> voters();

    /** Whether that home may go with no order. A gateway takes its replicas' word for it. */
    boolean isRemoved(Region region);

    /** If it throws, the former config is still in force, and the call is made again later. */
    void adopt(Config next) throws IOException;
  }

  /**
   * @param file the last that was taken
   * @param refusal why the present file is not
   */
  public record InForce(Config config, Config file, Optional<String> refusal) {
    /** What the file would delete, and so waits for an order. */
    public List<String> pending() {
      return new ConfigChange(config, file).deletions();
    }
  }

  private final Region region;
  private final Optional<ReplicaId> self;

  /** The cores remember the region of each. */
  private final Map<ReplicaId, Config.Replica> everListed = new LinkedHashMap<>();

  private final Map<Region, Integer> everLanes = new LinkedHashMap<>();
  private final Map<LaneId, Integer> everColumns = new LinkedHashMap<>();
  private volatile InForce inForce;
  private volatile @Nullable Config ordered;

  /** A config, or what was wrong with the file. */
  private Object lastRead;

  /**
   * @param former what was in force before this process started, or else the file
   * @param self empty for a gateway
   */
  public LiveConfig(Config former, Config file, Region region, Optional<ReplicaId> self) {
    this.region = region;
    this.self = self;
    this.lastRead = file;
    this.inForce = new InForce(new ConfigChange(former, file).held(), file, Optional.empty());
    noteTaken();
  }

  /** How a pending deletion starts, if it narrows that home's residency. */
  public static String narrowing(Region home) {
    return "the residency of " + home + " narrows: ";
  }

  @Override
  public Config get() {
    return inForce.config;
  }

  /** Whether the last file taken bars that home here, ordered or not. Safe on any thread. */
  public boolean isBarredByFile(Region home) {
    return !inForce.file.residency().allows(region, home);
  }

  public InForce inForce() {
    return inForce;
  }

  /**
   * Orders the deletions of the file with that {@link Config#id}, and of no later one. False if
   * that is not the last file taken. Safe on any thread.
   */
  public boolean apply(String id) {
    var file = inForce.file;
    if (file.id().equals(id)) ordered = file;
    return file.id().equals(id);
  }

  /**
   * Call it about every two seconds. A file counts once it has read the same twice, since one that
   * is being written may be valid.
   *
   * @param file throws {@link ConfigException} if it is wrong
   */
  public void review(Supplier<Config> file, Subject subject) {
    Object before = lastRead;
    Config read;
    try {
      lastRead = read = file.get();
    } catch (ConfigException mistake) {
      lastRead = String.valueOf(mistake.getMessage());
      if (lastRead.equals(before)) refuse(lastRead.toString());
      return;
    }
    try {
      if (read.equals(before)) take(read, subject);
    } catch (ConfigException | IOException failure) {
      refuse(String.valueOf(failure.getMessage()));
    }
  }

  private void take(Config file, Subject subject) throws IOException {
    var change = new ConfigChange(get(), file);
    boolean mayDelete =
        self.isPresent()
            ? file.equals(ordered)
            : change.homesLeaving(region).stream().allMatch(subject::isRemoved);
    var next = new InForce(mayDelete ? file : change.held(), file, Optional.empty());
    if (next.equals(inForce)) return;
    ConfigChange.requireSameRegions(everListed.values(), file);
    for (var home : file.topology().regions()) {
      if (everLanes.get(home) instanceof Integer count && count != file.lanes().of(home)) {
        throw new ConfigException(
            "%s has %d lanes, and a home keeps its count".formatted(home, count));
      }
    }
    for (var lane : columnsOf(file).entrySet()) {
      if (everColumns.getOrDefault(lane.getKey(), lane.getValue()).equals(lane.getValue()))
        continue;
      throw new ConfigException(
          "only a restart can bring %s back in other columns".formatted(lane.getKey().home()));
    }
    var objection =
        change.needsRestart(region, self).or(() -> change.dropsVoters(subject.voters()));
    if (objection.isPresent()) {
      refuse(objection.get());
      return;
    }
    subject.adopt(next.config);
    if (!file.equals(inForce.file)) ordered = null;
    inForce = next;
    LOG.log(System.Logger.Level.INFO, "took up the config file {0}", file.id());
    noteTaken();
  }

  private Map<LaneId, Integer> columnsOf(Config config) {
    var topology = config.topology();
    if (!topology.has(region) || topology.columns(region).size() == 1) return Map.of();
    return topology.lanesKeptIn(region).stream()
        .filter(lane -> !lane.home().equals(region))
        .collect(Collectors.toMap(lane -> lane, lane -> topology.columnIndex(region, lane)));
  }

  private void noteTaken() {
    everColumns.putAll(columnsOf(get()));
    get().replicas().forEach(replica -> everListed.put(replica.id(), replica));
    get().topology().regions().forEach(home -> everLanes.put(home, get().lanes().of(home)));
    for (String deletion : inForce.pending()) {
      LOG.log(System.Logger.Level.WARNING, "pending until `lantern config apply`: {0}", deletion);
    }
  }

  private void refuse(String cause) {
    var refusal = Optional.of(cause.substring(0, Math.min(cause.length(), REFUSAL_MAX_CHARS)));
    if (refusal.equals(inForce.refusal)) return;
    inForce = new InForce(inForce.config, inForce.file, refusal);
    LOG.log(System.Logger.Level.WARNING, "{0}{1}", REFUSES, refusal.get());
  }
}
