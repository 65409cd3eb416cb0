package lantern.base.config;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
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
 * except that what would delete data waits for {@link #apply}, and that residency must agree with
 * what the other replicas know ({@link AgreedLists}). It has no clock or thread.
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

    /** Asks a few replicas of each of these regions, and waits briefly for their answers. */
    List<PeerConfig> ask(Config file, Collection<Region> regions);

    /** If it throws, the former config is still in force, and the call is made again later. */
    void adopt(Config next) throws IOException;
  }

  /**
   * @param file the last that was taken
   * @param refusal why the present file is not
   */
  public record InForce(ConfigRecord record, Config file, Optional<String> refusal) {
    public Config config() {
      return record.config();
    }

    /** What the file would delete or widen, and so waits for an order. */
    public List<String> pending() {
      return new ConfigChange(config(), file).pending();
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

  private Config lastValid;

  /** The regions that have answered this process. Any other may know of an order that it missed. */
  private final Set<Region> heard = new HashSet<>();

  /** For a process that has asked no other region. */
  public LiveConfig(Config former, Config file, Region region, Optional<ReplicaId> self) {
    this(new ConfigRecord(former, 0), file, region, self, List.of());
  }

  /**
   * @param former what was in force before this process started, or else the file
   * @param self empty for a gateway
   * @param peers what the other replicas say now
   */
  public LiveConfig(
      ConfigRecord former,
      Config file,
      Region region,
      Optional<ReplicaId> self,
      List<PeerConfig> peers) {
    this.region = region;
    this.self = self;
    this.lastRead = this.lastValid = file;
    var lists = new AgreedLists(region, peers);
    this.inForce =
        new InForce(withNoOrder(lists.caughtUp(former), file, lists), file, Optional.empty());
    peers.forEach(it -> heard.add(it.region()));
    noteTaken();
  }

  /** How a pending deletion starts, if it narrows that home's residency. */
  public static String narrowing(Region home) {
    return "the residency of " + home + " narrows: ";
  }

  @Override
  public Config get() {
    return inForce.config();
  }

  /** Whether the last file taken bars that home here, ordered or not. Safe on any thread. */
  public boolean isBarredByFile(Region home) {
    return !inForce.file.residency().allows(region, home);
  }

  /** Call it on the thread that reviews. */
  public PeerConfig told() {
    return new PeerConfig(region, inForce.record, lastValid);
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
    lastValid = file;
    var change = new ConfigChange(get(), file);
    boolean isOrdered = file.equals(ordered);
    var record =
        self.isPresent() ? forReplica(file, isOrdered, subject) : forGateway(change, subject);
    var next = new InForce(record, file, Optional.empty());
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
    subject.adopt(next.config());
    if (isOrdered || !file.equals(inForce.file)) ordered = null;
    inForce = next;
    LOG.log(System.Logger.Level.INFO, "took up the config file {0}", file.id());
    noteTaken();
  }

  private ConfigRecord forReplica(Config file, boolean isOrdered, Subject subject) {
    if (new ResidencyChange(get().topology(), file.topology()).isAny()) heard.clear();
    var toAsk =
        file.replicas().stream()
            .filter(it -> !heard.contains(it.region()) && !self.equals(Optional.of(it.id())))
            .map(Config.Replica::region)
            .distinct()
            .toList();
    var lists = new AgreedLists(region, toAsk.isEmpty() ? List.of() : subject.ask(file, toAsk));
    var known = lists.caughtUp(inForce.record);
    // News counts as heard only once it is in force, since taking it up can fail.
    if (known.equals(inForce.record)) lists.peers().forEach(it -> heard.add(it.region()));
    if (!isOrdered) return withNoOrder(known, file, lists);
    var left = new ResidencyChange(known.config().topology(), file.topology()).deletions();
    return new ConfigRecord(file, known.orders() + (left.isEmpty() ? 0 : 1));
  }

  private ConfigRecord withNoOrder(ConfigRecord known, Config file, AgreedLists lists) {
    var held = new ConfigChange(known.config(), file).held();
    return new ConfigRecord(lists.widened(known.config(), held), known.orders());
  }

  /** A gateway hears only its own region's replicas, so its lists can leak nothing. */
  private ConfigRecord forGateway(ConfigChange change, Subject subject) {
    boolean mayDelete =
        change.homesLeaving(region).stream().allMatch(subject::isRemoved)
            && areRemoved(change.removedRegions(), change.to(), subject);
    return new ConfigRecord(mayDelete ? change.to() : change.held(), 0);
  }

  /** A replica's status names only the homes that it keeps, so it says nothing of the others. */
  private boolean areRemoved(List<Region> regions, Config file, Subject subject) {
    var unkept = regions.stream().filter(it -> !get().topology().keeps(region, it)).toList();
    if (unkept.isEmpty()) return true;
    return subject.ask(file, List.of(region)).stream()
        .anyMatch(it -> unkept.stream().noneMatch(it.record().config().topology()::has));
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
    inForce = new InForce(inForce.record, inForce.file, refusal);
    LOG.log(System.Logger.Level.WARNING, "{0}{1}", REFUSES, refusal.get());
  }
}
