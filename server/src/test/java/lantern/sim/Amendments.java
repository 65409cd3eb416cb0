package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.base.config.ConfigRecord;

/**
 * A world whose operator keeps changing times, lists and regions, under load. Files arrive late or
 * never, some are mistakes that nobody orders, links are cut, and disks fail, are emptied or go
 * back to backups. {@link SettingsJudge} looks on.
 */
public final class Amendments {
  private record Backup(Machine.Snapshot disk, ConfigRecord record, Config file) {}

  private final World world;
  private final ConfigFiles files;
  private final ResidencyJudge borders;
  private final List<Region> lasting;
  private final List<Machine> visitors;
  private final List<Config> written = new ArrayList<>();
  private final Map<Host, Config> given = new HashMap<>();
  private boolean isVisited;

  private Amendments(World world) {
    this.world = world;
    this.files = new ConfigFiles(world);
    this.borders = new ResidencyJudge(world);
    this.lasting = world.topology.regions().subList(0, 3);
    this.visitors = world.in(3);
    files.areFarAnswersLate = world.random.nextBoolean();
  }

  public static Map<String, Long> run(long seed) {
    var random = new SplittableRandom(seed);
    var settings = Settings.of(3, 1 + 2 * random.nextInt(2), random.nextInt(1, 4), 1).withLanes(2);
    try (var world = new World(settings, UnevenLanes.draw(settings, seed), random.nextLong())) {
      Seeds.showProductLog(world);
      try {
        new Amendments(world).play(seed);
      } catch (RuntimeException | AssertionError e) {
        throw Seeds.failure(seed, world, e);
      }
      return world.counts;
    }
  }

  private void play(long seed) {
    var file = write(false);
    for (var region : lasting) {
      world.in(region).forEach(it -> start(it, written.getLast()));
      start(world.addGateway(region).kill(false), file);
    }
    world.runUntil(
        "each home has settings", () -> lasting.stream().allMatch(it -> files.logged(it).exist()));
    order(file);
    world.author.keeps = true;
    world.author.start(MILLISECONDS.toNanos(150));
    Indexers.start(world, seed);
    for (int step = 0; step < 3; step++) file = amend(file);
    isVisited = true;
    order(files.listing(world.machines, file.retention()));
    world.view(world.topics, world.hosts());
    world.author.stop();
    Auditor.readEverything(world.settle());
  }

  /** Gives the file that is in force afterwards. */
  private Config amend(Config before) {
    var weak =
        world.any(world.machines.stream().filter(it -> world.in(it.region).size() == 3).toList());
    var backup = new Backup(weak.snapshot(), files.record(weak), before);
    boolean isMistake = world.random.nextInt(3) == 0;
    if (!isMistake) isVisited = world.random.nextBoolean();
    var file = write(isMistake ? isVisited && world.random.nextBoolean() : isVisited);
    var mends = new ArrayList<Runnable>();
    for (var host : running()) {
      if (world.random.nextInt(4) == 0) files.give(host, wrongFile());
      if (world.random.nextInt(4) > 0) within(8, () -> give(host, file));
    }
    within(8, () -> mends.add(cut()));
    within(8, () -> mends.add(files.silence(anyLasting())));
    within(8, () -> mends.add(files.failWrites(anyLasting())));
    within(8, () -> within(4, weak.hangDisk()));
    within(20, () -> harm(weak, backup));
    within(20, () -> restart(anyLasting()));
    for (int round = 0; round < 5; round++) {
      world.runFor(Duration.ofSeconds(4));
      if (!isMistake) files.apply(file, someOf(world.machines));
    }
    for (var mend : mends) {
      mend.run();
      world.runFor(Duration.ofSeconds(2));
    }
    var after = isMistake ? before : file;
    order(after);
    tryToUndo(after, weak, backup);
    return after;
  }

  private void tryToUndo(Config file, Machine weak, Backup backup) {
    var itsFile = world.random.nextBoolean() ? file : backup.file;
    files.start(weak.restore(backup.disk), itsFile, backup.record);
    world.runFor(Duration.ofSeconds(15));
    give(weak, file);
    world.runUntil("an order stays carried out", () -> files.isApplied(file));
    files.judge.requireInEveryLog(file);
    awaitFed(file);
  }

  private void order(Config file) {
    if (!isVisited) visitors.forEach(Machine::kill);
    running().forEach(it -> give(it, file));
    if (isVisited) visitors.stream().filter(it -> !it.isUp()).forEach(it -> start(it, file));
    files.applyUntilDone(file);
    awaitFed(file);
    files.judge.requireInEveryLog(file);
    borders.requireCleanDisks(file.replicas().stream().map(it -> world.machine(it.id())).toList());
  }

  private void awaitFed(Config file) {
    long sinceNanos = world.time.nowNanos();
    for (var host : running()) {
      world.runUntil(
          "a process with the right file is ready, and is fed: " + host,
          () ->
              files.inForce(host).config().equals(file)
                  && host.running().isReady()
                  && (!(host instanceof Machine machine) || world.isWell(machine))
                  && file.topology().homesKeptIn(host.region).stream()
                      .map(it -> host.running().standing(it).asOfNanos())
                      .allMatch(
                          it -> it.isPresent() && host.toTrueNanos(it.getAsLong()) > sinceNanos));
    }
  }

  private void harm(Machine weak, Backup backup) {
    var file = given.get(weak);
    switch (world.random.nextInt(3)) {
      case 0 -> files.start(weak.restore(backup.disk), file, backup.record);
      case 1 -> files.startWithNoRecord(weak.wipe(), file);
      default -> files.start(weak.cutPower(), file);
    }
  }

  private void restart(Machine machine) {
    var file = given.get(machine.kill());
    var paths = machine.disk.volume.paths();
    var onDisk = new HashSet<>(world.topology.regions());
    onDisk.removeIf(home -> paths.stream().noneMatch(it -> it.startsWith("lanes/" + home + ".")));
    if (world.random.nextBoolean()) files.start(machine, file);
    else files.start(machine, file, ConfigRecord.lost(file, machine.region, onDisk));
  }

  private Runnable cut() {
    return world.random.nextBoolean()
        ? world.isolate(world.in(world.any(lasting)))
        : world.isolate(List.of(anyLasting(), anyLasting()));
  }

  private Config write(boolean withVisitors) {
    var listed =
        world.machines.stream().filter(it -> withVisitors || !visitors.contains(it)).toList();
    var file = files.listing(listed, Duration.ofMinutes(world.random.nextInt(10, 13)));
    var regions = file.topology().regions();
    var writeOnly = world.random.nextInt(3) == 0 ? Set.of(regions.getLast()) : Set.<Region>of();
    var lists = new HashMap<Region, Set<Region>>();
    for (var home : someOf(regions)) {
      var list = new HashSet<>(someOf(regions));
      list.remove(home);
      list.removeAll(writeOnly);
      lists.put(home, list);
    }
    written.add(file.with(new Residency(lists, writeOnly)));
    world.trace(
        "the next file has %s, %s and %s"
            .formatted(regions, file.retention(), written.getLast().residency()));
    return written.getLast();
  }

  private Supplier<Config> wrongFile() {
    var stale = world.any(written);
    if (world.random.nextBoolean()) return () -> stale;
    return () -> {
      throw new ConfigException("no such file");
    };
  }

  private void start(Host host, Config file) {
    given.put(host, file);
    files.start(host, file);
  }

  private void give(Host host, Config file) {
    given.put(host, file);
    files.give(host, () -> file);
  }

  private Machine anyLasting() {
    return world.any(world.in(world.any(lasting)));
  }

  private <T> List<T> someOf(List<T> all) {
    return all.stream().filter(_ -> world.random.nextInt(3) > 0).toList();
  }

  private List<Host> running() {
    return world.hosts().stream().filter(it -> it.running() != null).toList();
  }

  private void within(int seconds, Runnable step) {
    world.time.after(world.random.nextLong(SECONDS.toNanos(seconds)), step);
  }
}
