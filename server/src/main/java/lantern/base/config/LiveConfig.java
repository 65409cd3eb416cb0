package lantern.base.config;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Residency;
import lantern.base.config.ConfigRecord.Basis;
import lantern.base.settings.HomeSettings;
import lantern.base.settings.LoggedSettings;
import lantern.base.topic.Freshness.Standing;
import org.jspecify.annotations.Nullable;

/**
 * The config in force in one process, which follows its file. A file is taken whole or not at all,
 * except that whatever would delete events, or send them to a further region, waits for an order.
 * {@link #apply} has the home commit that, and every replica obeys the logs ({@link
 * KnownSettings}). It has no clock or thread.
 */
public final class LiveConfig implements Supplier<Config> {
  /** How a refusal starts wherever operators read it. */
  public static final String REFUSES = "refuses its changed config file: ";

  /** How the pending removal of a region starts. */
  public static final String REMOVAL = "the region ";

  /** The most replicas of one region that a process asks at once. */
  public static final int ASKED_IN_EACH_REGION = 5;

  private static final String RECALLED_BAR =
      "a replica recalls an order that bars %s, and the home's log lacks it, as after a restore or a drill. No copy is kept there until you order the list that you want";

  private static final System.Logger LOG = System.getLogger(LiveConfig.class.getName());

  /** A refusal may quote the file, and must fit a gateway's report. */
  private static final int REFUSAL_MAX_CHARS = 500;

  /** The replica or gateway whose config it is. */
  public interface Subject {
    /** Those of every home, as far as its logs show. */
    Set<ReplicaId> voters();

    /** Whether that home may go with no order. A gateway takes its replicas' word for it. */
    boolean isRemoved(Region region);

    /** As its clients are told. */
    Standing standing(Region home);

    /** What a replica's copies of the homes' logs say. */
    default List<LoggedSettings> logs() {
      return List.of();
    }

    /** Why a running replica must not take this file's {@code lives}. */
    default Optional<String> objectionTo(Config file) {
      return Optional.empty();
    }

    /** Has its home commit these settings, if this replica leads it and nothing has changed. */
    default void propose(HomeSettings next) {}

    /** A home that looks for lost events commits nothing, so an order must end that wait itself. */
    default void limitSearches(Duration maxHold) {}

    /** Has a replica answer questions with what {@link #told} now gives. */
    default void tell() {}

    /** Stores a replica's record for its next start. False if it could not. */
    default boolean store(ConfigRecord record) {
      return true;
    }

    /**
     * Greets these replicas with the {@link #digest}, and asks for their records. It waits briefly,
     * and an answer may also come later, on any thread.
     */
    void ask(Config inForce, List<Config.Replica> whom, Consumer<PeerConfig> answers);

    /** If it throws, the former config is still in force, and the call is made again later. */
    void adopt(ConfigRecord next) throws IOException;
  }

  /**
   * @param file the last that was taken
   * @param refusal why the present file is not
   * @param unfinished what else waits for an order
   */
  public record InForce(
      ConfigRecord record, Config file, Optional<String> refusal, List<String> unfinished) {
    public Config config() {
      return record.config();
    }

    /** What the file would delete or widen, and so waits for an order. */
    public List<String> pending() {
      return Stream.concat(new ConfigChange(config(), file).pending().stream(), unfinished.stream())
          .toList();
    }
  }

  private final Region region;
  private final Optional<ReplicaId> self;

  /** The cores remember the region of each. */
  private final Map<ReplicaId, Config.Replica> everListed = new LinkedHashMap<>();

  private final Map<Region, Integer> everLanes = new LinkedHashMap<>();
  private final Map<LaneId, Integer> everColumns = new LinkedHashMap<>();
  private volatile InForce inForce;
  private final KnownSettings known;
  private final SettingsProposer proposer;

  /** What is in force, or else what an order has decided and this process has yet to take up. */
  private ConfigRecord decided;

  private Config stored;

  /** What was in force before this process started, until the logs have been asked who votes. */
  private @Nullable Config beforeStart;

  /** A config, or what was wrong with the file. */
  private Object lastRead;

  private Config lastValid;

  private final ConfigPoll poll;
  private final LaneDisputes lanes;

  /** Every link of this process has compared the lanes of these in its greeting. */
  private final List<Region> homesAtStart;

  /** For a process that has asked no other region. */
  public LiveConfig(Config former, Config file, Region region, Optional<ReplicaId> self) {
    this(ConfigRecord.known(former), file, region, self, List.of());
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
    this.known = new KnownSettings(region);
    this.proposer = new SettingsProposer(region);
    known.hear(peers);
    var record = self.isPresent() ? former.taught(region, peers) : former;
    // It refused such a file while it ran, and goes on as it did then.
    var refusal = new ConfigChange(record.config(), file).movesAnIdOutside(region);
    var taken = refusal.isEmpty() ? file : file.withRecorded(record.config());
    this.decided =
        self.isPresent()
            ? known.obeyedBy(record, taken)
            : record.with(new ConfigChange(record.config(), taken).held());
    this.beforeStart = this.stored = former.config();
    this.inForce = new InForce(decided, taken, refusal, unfinished(decided));
    this.poll =
        new ConfigPoll(
            self.map(_ -> region),
            self.isPresent() ? ASKED_IN_EACH_REGION : 1,
            self.map(it -> it.name().hashCode()).orElse(0));
    this.lanes = new LaneDisputes(region, known);
    this.homesAtStart = get().topology().regions();
    // A mere difference makes no dispute yet, since there has been no time to hear a home.
    lanes.judge(get(), peers, home -> !home.equals(region));
    noteTaken();
  }

  /**
   * Whether a home that is not in force may never have been removed. The record may be lost, or
   * borrowed from a replica that lacks a region which the log lists. Safe on any thread.
   */
  public boolean mayLackAHome() {
    var now = inForce;
    return now.record.basis() == Basis.LOST
        || now.unfinished.stream().anyMatch(it -> it.startsWith(REMOVAL));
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
    return !listsInFile().allows(region, home);
  }

  /** Those of the last file taken, ordered or not. Safe on any thread. */
  public Residency listsInFile() {
    return inForce.file.residency();
  }

  /**
   * What a replica records, and tells the others. For the thread that reviews, like the next two.
   */
  public PeerConfig told() {
    var unproven = get().topology().regions().stream().filter(it -> !lanes.isProven(it)).toList();
    return new PeerConfig(
        self.orElseThrow(),
        region,
        decided,
        lastValid,
        known.toTell(),
        Set.copyOf(unproven),
        lanes.disputed());
  }

  /** Stands for this process's record in its greetings. */
  public long digest() {
    return decided.digest() + known.digest();
  }

  /** The homes that must not be served, since others count their lanes differently. */
  public Set<Region> disputedHomes() {
    return lanes.disputed();
  }

  /** Notes the digest in a peer's greeting, if its release sends one. Safe on any thread. */
  public void greeted(ReplicaId peer, OptionalLong digest) {
    if (get().replicas().stream().anyMatch(it -> it.id().equals(peer))) poll.greeted(peer, digest);
  }

  public InForce inForce() {
    return inForce;
  }

  /**
   * Orders what is pending in the file with that {@link Config#id}, and in no later one. False if
   * that is not the last file taken. Safe on any thread.
   */
  public boolean apply(String id) {
    var file = inForce.file;
    if (file.id().equals(id)) proposer.order(file);
    return file.id().equals(id);
  }

  /**
   * Call it about every two seconds. A file counts once it has read the same twice, since one that
   * is being written may be valid.
   *
   * @param file throws {@link ConfigException} if it is wrong
   */
  public void review(Supplier<Config> file, Subject subject) {
    known.read(subject.logs(), get().topology().regions());
    // The questions then greet the others with what the logs have just shown.
    if (self.isPresent()) decide(List.of(), subject);
    var answers = consult(subject);
    if (self.isPresent()) decide(answers, subject);
    putBackVoters(subject);
    var homes = get().topology().regions();
    Object before = lastRead;
    lastRead = read(file);
    Optional<String> refusal;
    if (!lastRead.equals(before)) refusal = inForce.refusal;
    else if (lastRead instanceof Config read) refusal = take(lastValid = read, answers, subject);
    else refusal = Optional.of(lastRead.toString());
    // An order does not wait for a sound file.
    if (!lastRead.equals(inForce.file)) take(inForce.file, answers, subject);
    if (self.isPresent()) propose(subject);
    note(refusal);
    // A new home's lanes are compared at once.
    if (self.isPresent() && !homes.containsAll(get().topology().regions()))
      decide(consult(subject), subject);
  }

  private static Object read(Supplier<Config> file) {
    try {
      return file.get();
    } catch (ConfigException mistake) {
      return String.valueOf(mistake.getMessage());
    }
  }

  private List<PeerConfig> consult(Subject subject) {
    var among =
        self.isPresent()
            ? get().replicas().stream().filter(it -> !it.id().equals(self.get())).toList()
            : get().in(region);
    var answers = poll.round(get(), among, digest(), subject);
    known.hear(answers);
    if (self.isPresent() && known.isInDoubt()) poll.askSomeAgain();
    var before = lanes.disputed();
    if (lanes.judge(get(), answers, home -> hears(subject, home))
        || (self.isEmpty() && awaitsReplicas(answers))) {
      poll.askAllAgain();
    }
    if (!before.containsAll(lanes.disputed())) {
      LOG.log(
          System.Logger.Level.WARNING,
          "serves no topic of {0}, since other replicas have another count of `lanes` for that home",
          lanes.disputed());
    } else if (!before.isEmpty() && lanes.disputed().isEmpty()) {
      LOG.log(System.Logger.Level.INFO, "no count of `lanes` is in dispute any more");
    }
    return answers;
  }

  /** No replica calls a gateway, so one that may be ahead of its replicas must go on asking. */
  private boolean awaitsReplicas(List<PeerConfig> answers) {
    var change = new ConfigChange(get(), inForce.file);
    return !decided.isKnown()
        || change.widens()
        || !change.removedRegions().isEmpty()
        || get().topology().homesKeptIn(region).stream()
            .anyMatch(it -> !homesAtStart.contains(it) && !lanes.isProven(it))
        || answers.stream()
            .anyMatch(it -> !new ConfigChange(get(), it.config()).removedRegions().isEmpty());
  }

  private void decide(List<PeerConfig> answers, Subject subject) {
    proposer.hear(answers);
    decided = known.obeyedBy(decided.taught(region, answers), inForce.file);
    subject.tell();
    if (subject.store(decided)) stored = decided.config();
  }

  private void propose(Subject subject) {
    var file = inForce.file;
    boolean hasOrder = proposer.isOrdered(file);
    if (hasOrder) subject.limitSearches(file.maxHold());
    if (!(known.ownLog().orElse(null) instanceof HomeSettings log)) return;
    boolean isOrdered = hasOrder && proposer.isUnspentAt(log);
    if (isOrdered) {
      // No entry can remove these.
      Predicate<Region> isUnlogged = it -> file.in(it).isEmpty() && !log.regions().containsKey(it);
      // A rebuilt home's log may already admit a region, and then has nothing to commit either.
      var recalled = decided.recalled().afterOrder(file.topology(), known::of);
      var ordered = decided.with(decided.config().without(isUnlogged)).with(recalled);
      var obeyed = known.obeyedBy(ordered.withVersion(0), file);
      // The order may never commit, and must not pass for one of a later file.
      decided = obeyed.withVersion(Math.max(obeyed.version(), decided.version()));
    }
    var voters = get().topology().replicas(region).stream().filter(subject.voters()::contains);
    var next =
        isOrdered
            ? Optional.of(new SettingsDraft(region, log, file).ordered())
            : proposer.agreed(told(), voters.toList(), known.lastOfOwn());
    next.filter(it -> !it.equals(log)).ifPresent(subject::propose);
  }

  private List<String> unfinished(ConfigRecord record) {
    var all = new ArrayList<String>();
    if (self.isEmpty()) return all;
    new SettingsDraft(region, known.of(region), record.config())
        .unlisted()
        .forEach(it -> all.add(ConfigChange.removal(it)));
    for (var home : record.config().topology().regions()) {
      var barred =
          known.of(home).keepers().stream()
              .filter(it -> record.recalled().bars(it, home))
              .filter(it -> home.equals(region) || it.equals(region))
              .map(Region::name)
              .collect(Collectors.joining(", "));
      if (!barred.isEmpty()) all.add(narrowing(home) + RECALLED_BAR.formatted(barred));
    }
    if (!new ConfigChange(stored, record.config()).removedRegions().isEmpty())
      all.add("an order is not recorded, since in-force.yaml cannot be written; mend the disk");
    return all;
  }

  /** A replica takes its file before its logs are open, so only now can it refuse that file. */
  private void putBackVoters(Subject subject) {
    if (beforeStart == null) return;
    var mended =
        new ConfigChange(beforeStart, inForce.file)
            .withVoters(presentVoters(beforeStart, subject), home -> hears(subject, home));
    beforeStart = null;
    if (!mended.equals(inForce.file)) take(mended, List.of(), subject);
  }

  /** Gives the reason if the file is refused. */
  private Optional<String> take(Config file, List<PeerConfig> answers, Subject subject) {
    try {
      var record =
          self.isPresent() ? known.obeyedBy(decided, file) : forGateway(file, answers, subject);
      if (!record.equals(inForce.record) || !file.equals(inForce.file)) {
        requirePossible(file, record.config(), subject);
        subject.adopt(record);
        boolean isNews = !file.equals(inForce.file) || !record.config().equals(get());
        inForce = new InForce(record, file, inForce.refusal, unfinished(record));
        if (isNews) {
          LOG.log(System.Logger.Level.INFO, "took up the config file {0}", file.id());
          noteTaken();
        }
      }
      decided = record;
      return Optional.empty();
    } catch (ConfigException | IOException failure) {
      return Optional.of(String.valueOf(failure.getMessage()));
    }
  }

  /**
   * Throws {@link ConfigException} unless a running process can take the file.
   *
   * @param next what would then be in force
   */
  private void requirePossible(Config file, Config next, Subject subject) {
    if (!file.topology().has(region))
      throw new ConfigException(ConfigChange.unlisted("region " + region));
    ConfigChange.requireSameRegions(everListed.values(), file);
    for (var home : file.topology().regions()) {
      if (everLanes.get(home) instanceof Integer count && count != file.lanes().of(home)) {
        throw new ConfigException(
            "%s has %d lanes, and a home keeps its count".formatted(home, count));
      }
    }
    for (var lane : columnsOf(next).entrySet()) {
      if (everColumns.getOrDefault(lane.getKey(), lane.getValue()).equals(lane.getValue()))
        continue;
      throw new ConfigException(
          "only a restart can bring %s back in other columns".formatted(lane.getKey().home()));
    }
    var change = new ConfigChange(get(), next);
    var objection =
        change
            .needsRestart(region, self)
            .or(() -> subject.objectionTo(file))
            .or(() -> change.dropsVoters(presentVoters(get(), subject)));
    if (objection.isPresent()) throw new ConfigException(objection.get());
  }

  /**
   * The copy of a home that is cut off may show voters that have long gone. It could never catch up
   * if the file that lists the present ones were refused.
   */
  private Set<ReplicaId> presentVoters(Config among, Subject subject) {
    var voters = subject.voters();
    return among.replicas().stream()
        .filter(it -> it.region().equals(region) || !subject.standing(it.region()).cutOff())
        .map(Config.Replica::id)
        .filter(voters::contains)
        .collect(Collectors.toSet());
  }

  private static boolean hears(Subject subject, Region home) {
    return subject.standing(home).asOfNanos().isPresent();
  }

  private ConfigRecord forGateway(Config file, List<PeerConfig> answers, Subject subject) {
    return new GatewayConfig(region, file, answers, subject::isRemoved).after(decided);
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

  private void note(Optional<String> cause) {
    var refusal = cause.map(it -> it.substring(0, Math.min(it.length(), REFUSAL_MAX_CHARS)));
    boolean isNews = !refusal.equals(inForce.refusal);
    inForce = new InForce(inForce.record, inForce.file, refusal, unfinished(inForce.record));
    if (!isNews) return;
    refusal.ifPresent(it -> LOG.log(System.Logger.Level.WARNING, "{0}{1}", REFUSES, it));
  }
}
