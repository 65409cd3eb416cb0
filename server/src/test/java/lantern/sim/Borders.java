package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.config.Config;

/**
 * Worlds of four regions with random residency lists. Two in three meet every fault, while one
 * replica has a stale file. In the third, the operator keeps changing the lists.
 */
public final class Borders {
  private static final int REGIONS = 4;

  private final World world;
  private final long seed;
  private final ResidencyJudge judge;

  private Borders(World world, long seed) {
    this.seed = seed;
    this.world = world;
    this.judge = new ResidencyJudge(world);
  }

  public static Map<String, Long> run(long seed) {
    var random = new SplittableRandom(seed);
    boolean changes = seed % 3 == 0;
    var sizes = random.ints(REGIONS, 1, 4).boxed().toList();
    var settings =
        changes ? Settings.of(sizes.toArray(Integer[]::new)) : Settings.draw(sizes, random);
    if (random.nextInt(3) == 0) settings = settings.withLanes(2).inColumns();
    try (var world = new World(settings, random.nextLong())) {
      Seeds.showProductLog(world);
      var borders = new Borders(world, seed);
      try {
        if (changes) borders.keepChangingTheLists();
        else borders.meetEveryFault();
        Auditor.readEverything(world.settle());
        borders.judge.requireCleanDisks();
      } catch (RuntimeException | AssertionError e) {
        throw Seeds.failure(seed, world, e);
      }
      return world.counts;
    }
  }

  private void meetEveryFault() {
    var stale = world.any(world.machines);
    stale.ownFile = world.topology;
    world.restrict(draw(true));
    world.orders.keepGiving();
    world.machines.forEach(Machine::start);
    for (int i = 0; i < 2; i++) world.addGateway(world.any(world.topology.regions()));
    load();
    var nemesis = new Nemesis(world);
    world.runFor(Duration.ofSeconds(45));
    nemesis.heal();
    stale.kill().ownFile = null;
    Nemesis.startAsAdvised(stale);
    world.author.stop();
    nemesis.outlastOneFault();
  }

  private void keepChangingTheLists() {
    var files = new ConfigFiles(world);
    var open = files.listing(world.machines, Duration.ofMinutes(10));
    // A region that comes to keep no other home has one column, and only a restart changes that.
    boolean mayKeepNone =
        world.topology.regions().stream().allMatch(it -> world.topology.columns(it).size() == 1);
    var first = open.with(draw(mayKeepNone));
    world.machines.forEach(machine -> files.start(machine, first));
    world.topology.regions().forEach(it -> files.start(world.addGateway(it).kill(false), first));
    awaitLevel();
    load();
    for (int step = 0; step < 3; step++) rollOut(files, open.with(draw(mayKeepNone)));
    rollOut(files, open);
    world.author.stop();
  }

  private void rollOut(ConfigFiles files, Config file) {
    for (var host : world.hosts()) within(4, () -> files.give(host, () -> file));
    int one = world.random.nextInt(REGIONS);
    var heal =
        world.cut(world.in(one), world.in((one + world.random.nextInt(1, REGIONS)) % REGIONS));
    world.runUntil(
        "a sound file is taken up",
        () -> world.hosts().stream().allMatch(it -> files.inForce(it).file().equals(file)));
    var victim = world.any(world.machines);
    within(
        3, () -> files.start(world.random.nextBoolean() ? victim.kill() : victim.cutPower(), file));
    for (int round = 0; round < 2; round++) {
      files.apply(file);
      world.runFor(Duration.ofSeconds(4));
    }
    heal.run();
    world.runUntil(
        "an order is carried out",
        () -> world.hosts().stream().allMatch(it -> files.inForce(it).config().equals(file)));
    awaitLevel();
    judge.requireCleanDisks();
  }

  private void awaitLevel() {
    long sinceNanos = world.time.nowNanos();
    for (var host : world.hosts()) {
      world.runUntil(
          "every process is ready, and hears the homes that it keeps: " + host,
          () -> host.running().isReady() && world.isFreshSince(host, sinceNanos));
    }
  }

  private void load() {
    for (var home : world.topology.regions()) {
      var topics = world.topics.stream().filter(it -> it.home().equals(home)).toList();
      var hosts = world.keeping(home, world.hosts());
      world.view(topics, hosts);
      world.view(topics, List.of(hosts.getLast()));
    }
    world.author.keeps = true;
    world.author.start(MILLISECONDS.toNanos(60));
    Indexers.start(world, seed);
  }

  /** The third region is always a way round a cut between the first two, which may last. */
  private Residency draw(boolean mayKeepNone) {
    var regions = world.topology.regions();
    var writeOnly =
        mayKeepNone && world.random.nextBoolean() ? Set.of(regions.getLast()) : Set.<Region>of();
    var lists = new HashMap<Region, Set<Region>>();
    for (int number = 0; number < REGIONS; number++) {
      if (world.random.nextInt(4) == 0) continue;
      var list = new HashSet<>(regions.stream().filter(_ -> world.random.nextBoolean()).toList());
      if (!mayKeepNone) list.add(regions.get((number + 1) % REGIONS));
      if (number < 2 && list.contains(regions.get(1 - number))) list.add(regions.get(2));
      list.remove(regions.get(number));
      list.removeAll(writeOnly);
      lists.put(regions.get(number), list);
    }
    var residency = new Residency(lists, writeOnly);
    world.trace("the next file has " + residency);
    return residency;
  }

  private void within(int seconds, Runnable step) {
    world.time.after(world.random.nextLong(SECONDS.toNanos(seconds)), step);
  }
}
