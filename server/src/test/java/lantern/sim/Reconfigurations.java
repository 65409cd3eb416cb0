package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Layout;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.base.topic.Topic;
import lantern.node.replica.Controls.Change;

/**
 * A world whose operator keeps adding and removing replicas and regions, under load. Each new file
 * reaches each host at another time, after stale, broken or cut-short ones. In every other world,
 * processes also pause and restart.
 */
public final class Reconfigurations {
  private final World world;
  private final ConfigFiles files;
  private final boolean isCalm;
  private final Set<Machine> listed = new LinkedHashSet<>();
  private final List<Config> written = new ArrayList<>();
  private final Region visitor;
  private Duration retention = Duration.ofMinutes(10);
  private boolean isUnderLoad = true;

  private Reconfigurations(World world, boolean isCalm) {
    this.world = world;
    this.files = new ConfigFiles(world);
    this.isCalm = isCalm;
    this.visitor = world.topology.regions().getLast();
  }

  public static Map<String, Long> run(long seed) {
    var random = new SplittableRandom(seed);
    var settings =
        random.nextBoolean()
            ? Settings.of(5, random.nextInt(1, 4))
            : Settings.of(5, 4, random.nextInt(1, 4));
    // A new count of columns takes a restart, so it is the same at every size.
    if (settings.replicas().size() > 2 && random.nextBoolean())
      settings = settings.with(new Layout(3, 99, 0, 4, 1));
    try (var world = new World(settings, UnevenLanes.dealt(settings), random.nextLong())) {
      Seeds.showProductLog(world);
      try {
        new Reconfigurations(world, seed % 2 == 0).play(seed);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(
            "seed %d at %d ms: %s"
                .formatted(seed, world.time.nowNanos() / 1_000_000, e.getMessage()),
            e);
      }
      return world.counts;
    }
  }

  private void play(long seed) {
    lasting().forEach(region -> listed.addAll(world.in(region).subList(0, 3)));
    write();
    listed.forEach(machine -> files.start(machine, written.getLast()));
    lasting()
        .forEach(region -> files.start(world.addGateway(region).kill(false), written.getLast()));
    awaitWell();
    view(lasting());
    world.author.start(MILLISECONDS.toNanos(200));
    Indexers.start(world, seed);
    if (isCalm) publishWithNoFailure();
    for (int step = 0; step < 6; step++) {
      switch (world.random.nextInt(5)) {
        case 0, 1 -> addOrRemove(world.any(world.in(world.any(lasting()))));
        case 2, 3 -> addOrRemoveRegion();
        default -> {
          retention = Duration.ofMinutes(world.random.nextInt(10, 30));
          rollOut();
        }
      }
    }
    listed.addAll(world.machines);
    rollOut();
    isUnderLoad = false;
    world.author.stop();
    Auditor.readEverything(world.settle());
  }

  private List<Region> lasting() {
    return world.topology.regions().stream().filter(it -> !it.equals(visitor)).toList();
  }

  private void addOrRemove(Machine machine) {
    var region = world.in(machine.region);
    if (listed.add(machine)) {
      rollOut();
      changeVoters(machine, new Change.Add(machine.id), true);
    } else if (region.stream().filter(listed::contains).count() > 3
        && (region.indexOf(machine) > 1 || world.topology.columns(machine.region).size() == 1)) {
      changeVoters(machine, new Change.Remove(machine.id), false);
      listed.remove(machine);
      stop(machine);
      rollOut();
    }
  }

  private void addOrRemoveRegion() {
    var machines = world.in(visitor);
    if (listed.addAll(machines)) {
      rollOut();
      view(List.of(visitor));
    } else {
      machines.forEach(listed::remove);
      machines.forEach(this::stop);
      rollOut();
    }
  }

  private void changeVoters(Machine machine, Change change, boolean votes) {
    var region = world.in(machine.region).stream().filter(Machine::isUp).toList();
    world.runUntil(
        "the voters change: " + change,
        () -> {
          region.forEach(it -> it.process.change(change));
          world.runFor(Duration.ofMillis(250));
          return region.stream()
              .flatMap(it -> it.process.report().groups().stream())
              .allMatch(it -> !it.isChanging() && it.voters().contains(machine.id) == votes);
        });
  }

  private void stop(Machine machine) {
    var process = machine.process;
    process.input(() -> process.replica.drain(process.nowNanos()));
    world.runFor(Duration.ofSeconds(1));
    world.time.run(SECONDS.toNanos(5), () -> process.replica.isDrained(process.nowNanos()));
    machine.kill();
  }

  private Config write() {
    written.add(files.listing(listed, retention));
    return written.getLast();
  }

  private void rollOut() {
    var file = write();
    for (var host : running()) {
      if (world.random.nextInt(3) == 0) files.give(host, wrongFile());
      world.time.after(
          world.random.nextLong(SECONDS.toNanos(6)), () -> files.give(host, () -> file));
    }
    if (!isCalm) disturb(world.any(running()), file);
    world.runFor(Duration.ofMillis(world.random.nextInt(2000, 6000)));
    listed.stream().filter(it -> !it.isUp()).forEach(it -> files.start(it, file));
    world.runFor(Duration.ofSeconds(9));
    for (var host : running()) {
      var inForce = files.inForce(host);
      Judge.require(
          inForce.file().equals(file),
          "a sound file is taken up within 10 s: " + host + " " + inForce.refusal());
    }
    files.apply(file);
    world.runUntil(
        "an order is carried out",
        () -> running().stream().allMatch(it -> files.inForce(it).config().equals(file)));
    awaitWell();
  }

  private Supplier<Config> wrongFile() {
    var stale = world.any(written);
    var cutShort =
        files.listing(
            listed.stream().limit(world.random.nextInt(1, listed.size())).toList(),
            Duration.ofSeconds(1));
    Supplier<Config> broken =
        () -> {
          throw new ConfigException("not valid YAML");
        };
    return world.any(List.of(() -> stale, () -> cutShort, broken));
  }

  private void disturb(Host host, Config file) {
    if (host instanceof Machine machine && world.random.nextBoolean()) {
      world.time.after(
          world.random.nextLong(SECONDS.toNanos(8)), () -> files.start(machine.kill(), file));
      return;
    }
    var process = host.running();
    long atNanos = world.random.nextLong(SECONDS.toNanos(5));
    world.time.after(atNanos, process::pause);
    world.time.after(atNanos + 1 + world.random.nextLong(SECONDS.toNanos(2)), process::resume);
  }

  private void awaitWell() {
    world.runUntil(
        "every process is ready, and hears every home",
        () ->
            listed.stream().allMatch(world::isWell) && running().stream().allMatch(this::hearsAll));
  }

  private boolean hearsAll(Host host) {
    return listed.stream()
        .map(it -> host.running().standing(it.region))
        .allMatch(it -> !it.cutOff() && it.asOfNanos().isPresent());
  }

  private List<Host> running() {
    return world.hosts().stream().filter(it -> it.running() != null).toList();
  }

  private List<Topic> topicsOf(List<Region> homes) {
    return world.topics.stream().filter(it -> homes.contains(it.home())).toList();
  }

  private void view(List<Region> homes) {
    world.view(topicsOf(homes), world.gateways);
    world.view(topicsOf(homes), world.machines);
  }

  private void publishWithNoFailure() {
    if (!isUnderLoad) return;
    var via = world.any(world.gateways);
    var topic = world.any(topicsOf(lasting()));
    world.author.publish(
        via,
        List.of(world.author.draft(topic)),
        outcomes ->
            Judge.require(
                outcomes.getFirst() instanceof Outcome.Stored,
                "a planned change fails no publish: %s through %s".formatted(outcomes, via)));
    world.time.after(MILLISECONDS.toNanos(100), this::publishWithNoFailure);
  }
}
