package lantern.sim;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
import lantern.base.config.ConfigRecord.Basis;
import lantern.base.config.LiveConfig;
import lantern.base.config.PeerConfig;
import lantern.base.settings.HomeSettings;
import lantern.base.settings.LoggedSettings;
import lantern.base.topic.Freshness.Standing;

/**
 * Gives each host a config file, which its process follows as a server does. It requires that no
 * file takes a voter away, and {@link SettingsJudge} and {@link OrdersJudge} do the rest.
 */
public final class ConfigFiles {
  static final long REVIEW_NANOS = Duration.ofSeconds(2).toNanos();

  /** An answer from another region misses the review that asked for it. */
  public boolean areFarAnswersLate;

  private final World world;
  private final Map<Host, Supplier<Config>> files = new HashMap<>();
  private final Map<Host, LiveConfig> lives = new HashMap<>();
  final SettingsJudge judge;
  private final OrdersJudge orders;
  private final Set<Host> silenced = new HashSet<>();
  private final Set<Host> unwritable = new HashSet<>();
  private final Map<Host, ConfigRecord> records = new HashMap<>();
  private final Map<Host, Long> logsReadAtNanos = new HashMap<>();

  /** Whom each replica reached at its last review. Any other greets it on coming into reach. */
  private final Map<Host, Set<Program>> linked = new HashMap<>();

  private boolean dropsProposals;

  public ConfigFiles(World world) {
    this.world = world;
    this.judge = new SettingsJudge(world);
    this.orders = new OrdersJudge(judge);
  }

  public Config listing(Collection<Machine> listed, Duration retention) {
    return listing(listed, retention, world.topology.laneCounts());
  }

  public Config listing(Collection<Machine> listed, Duration retention, LaneCounts lanes) {
    var replicas =
        world.machines.stream()
            .filter(listed::contains)
            .map(
                it ->
                    new Config.Replica(
                        it.id, it.region, address(it, 1), address(it, 2), address(it, 3)))
            .toList();
    return config(replicas, retention, world.settings.retention().maxHold(), lanes);
  }

  private Config config(
      List<Config.Replica> replicas, Duration retention, Duration maxHold, LaneCounts lanes) {
    return new Config(
        "sim",
        retention,
        maxHold,
        Duration.ZERO,
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        List.of(),
        List.of(),
        replicas,
        lanes,
        world.topology.layout(),
        world.topology.residency(),
        world.topology.lives());
  }

  public Config holding(Config file, Duration maxHold) {
    return config(file.replicas(), file.retention(), maxHold, file.lanes());
  }

  /** While this holds, logs with no settings get none, like those that 0.6.0 left. */
  public void dropProposals(boolean drops) {
    dropsProposals = drops;
  }

  public void give(Host host, Supplier<Config> file) {
    files.put(host, file);
  }

  /**
   * Starts a process that is down, with this file. A replica's folder recalls what was in force.
   */
  public void start(Host host, Config file) {
    if (host instanceof Machine machine && lives.containsKey(host))
      start(host, file, record(machine));
    else startWithNoRecord(host, file);
  }

  /** As on an empty folder. */
  public void startWithNoRecord(Host host, Config file) {
    var inherited = ConfigRecord.inherited(file, host.region, answersAtStart(host, file));
    start(
        host,
        file,
        inherited,
        inherited.isKnown() ? ConfigRecord.lost(file, host.region, Set.of()) : inherited);
  }

  /** What a replica's folder records. */
  public ConfigRecord record(Machine machine) {
    return records.get(machine);
  }

  /** As on a folder with that record. */
  public void start(Host host, Config file, ConfigRecord former) {
    start(host, file, former, former);
  }

  /**
   * @param own what the judges start from. A neighbour's record was never in force here.
   */
  private void start(Host host, Config file, ConfigRecord former, ConfigRecord own) {
    var self = Optional.of(host.id).filter(_ -> host instanceof Machine);
    var live = new LiveConfig(former, file, host.region, self, answersAtStart(host, file));
    orders.started(host, own, live.inForce());
    lives.put(host, live);
    give(host, () -> file);
    if (host instanceof Machine machine) {
      judge.started(machine, own, former, live.inForce().record());
      records.put(host, former);
      store(host, live.inForce().record());
      machine.ownFile = live.get().topology();
      if (machine.start().isUp()) {
        machine.process.disk.keepUnlistedWhile(live::mayLackAHome);
        machine.process.replica.heed(live::listsInFile);
        putInForce(machine.process, live.inForce().record());
      }
    } else if (host instanceof GatewayHost gateway) {
      gateway.ownFile = live.get().topology();
      gateway.start();
    }
    var process = host.running();
    world.time.after(world.random.nextLong(REVIEW_NANOS), () -> review(process, live));
  }

  private boolean store(Host host, ConfigRecord record) {
    if (unwritable.contains(host) || record.basis() == Basis.LOST) return false;
    var basis = record.isKnown() ? Basis.KNOWN : record.basis();
    records.put(
        host, new ConfigRecord(record.config(), basis, record.version(), record.recalled()));
    orders.stored(host, records.get(host));
    return true;
  }

  /** Its record cannot be written until the result is run. */
  public Runnable failWrites(Machine machine) {
    unwritable.add(machine);
    return () -> unwritable.remove(machine);
  }

  /** A simulated replica is built with the world's times, and has had no turn yet. */
  private static void putInForce(Instance process, ConfigRecord record) {
    try {
      adoptIn(process, record);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A server does this on its main thread, which may wait for the disk. */
  private static void adoptIn(Instance process, ConfigRecord record) throws IOException {
    var workers = (SteppedWorkers) process.disk.workers();
    workers.isOpen = false;
    try {
      process.disk.add(process.machine.id, record.config().topology());
      process.indexes.adopt(record.config().topology(), record.indexRetention());
    } finally {
      workers.isOpen = true;
    }
    process.adopt(record.config());
    process.indexes.adopt(record.config().topology(), record.indexRetention());
  }

  /** One round of {@code lantern config apply}. */
  public void apply(Config file) {
    apply(file, world.machines);
  }

  /** The same, if the command reaches only these. */
  public void apply(Config file, List<Machine> reached) {
    judge.ordered(file);
    orders.ordered(file);
    for (var it : reached) {
      if (it.isUp() && lives.containsKey(it)) lives.get(it).apply(file.id());
    }
  }

  /** The whole command, which repeats its order until it can exit with 0. */
  public void applyUntilDone(Config file) {
    world.runUntil("a sound file is taken up", () -> allListed(file, it -> it.file().equals(file)));
    world.runUntil(
        "an order is carried out",
        () -> {
          if (isApplied(file)) return true;
          apply(file);
          world.runFor(Duration.ofMillis(500));
          return false;
        });
  }

  /** Whether the command would exit with 0. */
  public boolean isApplied(Config file) {
    return allListed(file, it -> it.file().equals(file) && it.pending().isEmpty());
  }

  private boolean allListed(Config file, Predicate<LiveConfig.InForce> test) {
    return file.replicas().stream()
        .map(it -> world.machine(it.id()))
        .allMatch(it -> it.isUp() && test.test(inForce(it)));
  }

  /** The newest settings that a home has committed. */
  public HomeSettings logged(Region home) {
    return judge.logged(home);
  }

  /** For a home that has lost its log, or gone back: the next settings count as its first. */
  public void forgetLog(Region home) {
    judge.forget(home);
  }

  /** Its questions and its answers are lost until the result is run. Its other links work. */
  public Runnable silence(Machine machine) {
    silenced.add(machine);
    return () -> silenced.remove(machine);
  }

  public Set<Region> disputedHomes(Host host) {
    return lives.get(host).disputedHomes();
  }

  public LiveConfig.InForce inForce(Host host) {
    return lives.get(host).inForce();
  }

  private List<PeerConfig> answersAtStart(Host asker, Config file) {
    var whom = asker instanceof Machine ? file.replicas() : file.in(asker.region);
    return inReach(asker, whom).stream().flatMap(it -> answerOf(it).stream()).toList();
  }

  private Optional<PeerConfig> answerOf(Machine machine) {
    var told = lives.get(machine).told();
    long ageNanos = world.time.nowNanos() - logsReadAtNanos.getOrDefault(machine, 0L);
    return Optional.of(ageNanos < PeerConfig.AGES_AFTER.toNanos() ? told : told.aged())
        .filter(it -> it.record().basis() != Basis.LOST);
  }

  private List<Machine> inReach(Host asker, List<Config.Replica> among) {
    return among.stream()
        .map(it -> world.machine(it.id()))
        .filter(it -> !it.equals(asker) && it.isUp() && lives.containsKey(it))
        .filter(it -> !silenced.contains(it) && !silenced.contains(asker))
        .filter(it -> world.wires.path(asker, it).cuts + world.wires.path(it, asker).cuts == 0)
        .toList();
  }

  private void review(Program process, LiveConfig live) {
    if (process.hasEnded()) return;
    if (process instanceof Instance) hearGreetings(process.host, live);
    process.input(
        () -> {
          if (waitsForItsFloor(process)) return;
          var before = live.inForce();
          live.review(files.get(process.host), new Judged(process, live));
          if (process instanceof Instance && !before.record().equals(live.inForce().record()))
            orders.reviewed(process.host, before, live.inForce());
        });
    world.time.after(REVIEW_NANOS, () -> review(process, live));
  }

  /** A server's main thread would wait for that write. Here one thread plays both. */
  private static boolean waitsForItsFloor(Program process) {
    return process instanceof Instance it
        && it.replica.levels().storedFloor().isBelow(it.replica.levels().floor());
  }

  private void hearGreetings(Host host, LiveConfig live) {
    var now = new HashSet<Program>();
    for (var peer : inReach(host, live.get().replicas())) {
      now.add(peer.process);
      if (linked.getOrDefault(host, Set.of()).contains(peer.process)) continue;
      live.greeted(peer.id, OptionalLong.of(lives.get(peer).digest()));
    }
    linked.put(host, now);
  }

  private static InetSocketAddress address(Machine machine, int port) {
    return InetSocketAddress.createUnresolved(machine.id.name(), port);
  }

  private final class Judged implements LiveConfig.Subject {
    private final Program process;
    private final LiveConfig live;

    Judged(Program process, LiveConfig live) {
      this.process = process;
      this.live = live;
    }

    @Override
    public Set<ReplicaId> voters() {
      return process instanceof Instance it ? it.replica.allVoters() : Set.of();
    }

    @Override
    public List<LoggedSettings> logs() {
      logsReadAtNanos.put(process.host, world.time.nowNanos());
      return process instanceof Instance it ? it.replica.settings().read(it.nowNanos()) : List.of();
    }

    @Override
    public void limitSearches(Duration maxHold) {
      ((Instance) process).replica.settings().limitSearches(maxHold, process.nowNanos());
    }

    @Override
    public void propose(HomeSettings next) {
      if (!dropsProposals)
        ((Instance) process).replica.settings().propose(next, process.nowNanos());
    }

    @Override
    public boolean store(ConfigRecord record) {
      return ConfigFiles.this.store(process.host, record);
    }

    @Override
    public boolean isRemoved(Region region) {
      return process.upstream().isRemoved(region);
    }

    @Override
    public Standing standing(Region home) {
      return process.standing(home);
    }

    @Override
    public void ask(Config inForce, List<Config.Replica> whom, Consumer<PeerConfig> answers) {
      for (var peer : inReach(process.host, whom)) {
        world.count("questions of what is in force");
        lives.get(peer).greeted(process.host.id, OptionalLong.of(live.digest()));
        var answer = answerOf(peer);
        if (!areFarAnswersLate || peer.region.equals(process.host.region))
          answer.ifPresent(answers);
        else world.time.after(1, () -> answer.ifPresent(answers));
      }
    }

    @Override
    public void adopt(ConfigRecord taken) throws IOException {
      var next = taken.config();
      if (process instanceof Instance it) {
        judge.changed(it.machine, live.inForce().record(), taken);
        var voters = it.report().groups().stream().flatMap(group -> group.voters().stream());
        Judge.require(
            voters.filter(it.topology::has).allMatch(next.topology()::has),
            "a config file takes no voter away");
      }
      world.trace(process.host + " takes up " + next.topology().byRegion());
      world.count("config files taken up");
      if (process instanceof Instance it) adoptIn(it, taken);
      else process.adopt(next);
    }
  }
}
