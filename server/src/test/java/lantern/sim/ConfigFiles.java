package lantern.sim;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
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
import lantern.base.topic.Freshness.Standing;

/**
 * Gives each host a config file, which its process follows as a server does. It requires that no
 * file takes a voter away, and that none deletes anything or widens a list before an order.
 */
public final class ConfigFiles {
  private static final long REVIEW_NANOS = Duration.ofSeconds(2).toNanos();

  /** An answer from another region misses the review that asked for it. */
  public boolean areFarAnswersLate;

  private final World world;
  private final Map<Host, Supplier<Config>> files = new HashMap<>();
  private final Map<Host, LiveConfig> lives = new HashMap<>();
  private final Map<Region, Config> firstFiles = new HashMap<>();
  private final Set<Host> silenced = new HashSet<>();
  private final List<Config> ordered = new ArrayList<>();

  /** How many of the orders each host is past. Those excuse nothing more there. */
  private final Map<Host, Integer> spent = new HashMap<>();

  private final IdentityHashMap<ConfigRecord, Integer> spentInRecord = new IdentityHashMap<>();
  private final Map<Host, Config> lastKnown = new HashMap<>();

  /** Whom each replica reached at its last review. Any other greets it on coming into reach. */
  private final Map<Host, Set<Program>> linked = new HashMap<>();

  public ConfigFiles(World world) {
    this.world = world;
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
    return new Config(
        "sim",
        retention,
        world.settings.retention().maxHold(),
        Duration.ZERO,
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        List.of(),
        List.of(),
        replicas,
        lanes,
        world.topology.layout(),
        world.topology.residency());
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
    start(host, file, ConfigRecord.inherited(file, host.region, answersAtStart(host, file)));
  }

  /** What a replica's folder records. */
  public ConfigRecord record(Machine machine) {
    var record = lives.get(machine).told().record();
    spentInRecord.put(record, spent.getOrDefault(machine, 0));
    return record;
  }

  /** As on a folder with that record. */
  public void start(Host host, Config file, ConfigRecord former) {
    var self = Optional.of(host.id).filter(_ -> host instanceof Machine);
    var live = new LiveConfig(former, file, host.region, self, answersAtStart(host, file));
    if (self.isPresent()) firstFiles.putIfAbsent(host.region, file);
    if (spentInRecord.get(former) instanceof Integer then) spent.put(host, then);
    judge(host, former, live.inForce().record());
    lives.put(host, live);
    give(host, () -> file);
    if (host instanceof Machine machine) {
      machine.ownFile = live.get().topology();
      if (machine.start().isUp()) {
        if (machine.process.disk.wasSuspect()) live.distrustRecord();
        machine.process.disk.keepUnlistedWhile(live::isLost);
        putInForce(machine.process, live.inForce().record());
      }
    } else if (host instanceof GatewayHost gateway) {
      gateway.ownFile = live.get().topology();
      gateway.start();
    }
    var process = host.running();
    world.time.after(world.random.nextLong(REVIEW_NANOS), () -> review(process, live));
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
    ordered.add(file);
    lives.forEach((host, live) -> spendOrders(host, live.get()));
    for (var it : reached) {
      if (it.isUp() && lives.containsKey(it))
        lives.get(it).apply(file.id(), world.time.nowNanos() / 1_000_000);
    }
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
    return Optional.of(lives.get(machine).told()).filter(it -> it.record().basis() != Basis.LOST);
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
    process.input(() -> live.review(files.get(process.host), new Judged(process, live)));
    world.time.after(REVIEW_NANOS, () -> review(process, live));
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

  /** A record that becomes known is also held against the last one that its host knew. */
  private void judge(Host host, ConfigRecord from, ConfigRecord to) {
    var open = ordered.subList(spent.getOrDefault(host, 0), ordered.size());
    if (from.basis() != Basis.LOST || to.basis() == Basis.LOST) {
      requireNoDeletion(from.config(), to.config(), open);
    }
    if (from.basis() == to.basis()) requireNoWidening(from.config(), to.config(), open);
    if (to.basis() == Basis.KNOWN
        && host instanceof Machine
        && lastKnown.put(host, to.config()) instanceof Config known
        && from.basis() != Basis.KNOWN) {
      requireNoDeletion(known, to.config(), open);
      requireNoWidening(known, to.config(), open);
    }
    spendOrders(host, to.config());
  }

  private void spendOrders(Host host, Config inForce) {
    spent.merge(host, ordered.lastIndexOf(inForce) + 1, Math::max);
  }

  private static void requireNoDeletion(Config from, Config to, List<Config> orders) {
    var after = to.topology();
    var removed = from.topology().regions().stream().filter(it -> !after.has(it)).toList();
    boolean isShorter = to.retention().compareTo(from.retention()) < 0;
    Predicate<Config> explains =
        it ->
            (!isShorter || it.retention().equals(to.retention()))
                && removed.stream().noneMatch(it.topology()::has);
    Judge.require(
        (!isShorter && removed.isEmpty()) || orders.stream().anyMatch(explains),
        "a config file deletes nothing before an order");
  }

  private void requireNoWidening(Config from, Config to, List<Config> orders) {
    for (var home : from.topology().regions()) {
      for (var region : to.topology().regionsKeeping(home)) {
        Predicate<Config> allows = it -> it.residency().allows(region, home);
        Judge.require(
            allows.test(from)
                || orders.stream().anyMatch(allows)
                || (ordered.isEmpty() && allows.test(firstFiles.getOrDefault(home, from))),
            "no list widens before an order");
      }
    }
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
        judge(it.machine, live.inForce().record(), taken);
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
