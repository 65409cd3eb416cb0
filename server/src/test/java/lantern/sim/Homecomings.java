package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lantern.base.cluster.Region;

/**
 * Loses a home and replaces it, once or twice, beside the nemesis's faults. Its old machines come
 * back at random, before the new home has formed or after, and then come and go. Drills, abandoned
 * replacements, restores and moved folders come before and after.
 */
final class Homecomings implements Watcher {
  private final World world;
  private final Nemesis nemesis;
  private final Set<Runnable> due = new LinkedHashSet<>();
  private final Set<Instance> advised = new HashSet<>();
  private Region firstLost;
  private boolean active = true;

  Homecomings(World world, Nemesis nemesis) {
    this.world = world;
    this.nemesis = nemesis;
  }

  /** It does nothing in a world of one region, where nobody could fence a home. */
  void start() {
    if (world.topology.regions().size() < 2) return;
    world.watchers.add(this);
    firstLost = world.any(world.topology.regions());
    world.time.after(millis(3_000, 30_000), () -> replace(firstLost));
    atTimes(3, 30_000, 50_000, this::replace);
    atTimes(2, 1_000, 45_000, this::rehearse);
    atTimes(2, 10_000, 55_000, this::restore);
    atTimes(3, 10_000, 55_000, _ -> moveFolders(world.any(world.topology.regions())));
  }

  /** In one world of so many, it befalls the first home that is lost, or any other. */
  private void atTimes(int worlds, int leastMillis, int mostMillis, Consumer<Region> event) {
    if (world.random.nextInt(worlds) > 0) return;
    var home = world.random.nextBoolean() ? firstLost : world.any(world.topology.regions());
    world.time.after(millis(leastMillis, mostMillis), () -> event.accept(home));
  }

  /** Gives out every file, and leaves every old machine running and in reach. */
  void finish() {
    active = false;
    while (!due.isEmpty()) run(due.iterator().next());
    world.oldMachines.forEach(Machine::start);
    // The guide's step for a replica that still hears the old home, and so refuses the file.
    if (world.oldMachines.stream()
        .anyMatch(it -> it.isUp() && !it.isStandby && !it.process.isFenced()))
      world.machines.stream().filter(Host::refusesItsFile).forEach(it -> it.kill().start());
    world.time.after(SECONDS.toNanos(5), this::beginIfNobodyCanConfirm);
  }

  /** The guide's step for a raised life while every other region is down, or waits too. */
  private void beginIfNobodyCanConfirm() {
    if (firstLost == null) return;
    if (world.machines.stream()
        .noneMatch(it -> it.isUp() && it.process.replica.fence().mayBegin())) {
      world.count("homes begun with nobody to confirm them");
      world.orders.give(Orders.Kind.UNCONFIRMED, world.in(firstLost));
    }
    world.time.after(SECONDS.toNanos(5), this::beginIfNobodyCanConfirm);
  }

  /** Call it once the world has settled. */
  void requireAllFenced() {
    world.runUntil(
        "every old machine is fenced",
        () ->
            world.oldMachines.stream()
                .filter(world.fenceJudge::mustBeFenced)
                .allMatch(it -> it.process.isFenced()));
  }

  /** The guide's step for a listed machine on a folder of an earlier life: mark it, or empty it. */
  @Override
  public void turned(Instance process) {
    var machine = process.machine;
    if (!(machine.hasOldFolder || machine.wasDamaged) || !process.isFenced()) return;
    if (!advised.add(process)) return;
    world.time.after(
        millis(100, 8_000),
        () -> {
          if (process.hasEnded() || machine.isOld) return;
          boolean marks = !machine.wasDamaged && world.random.nextBoolean();
          world.trace(machine + " is " + (marks ? "marked" : "emptied") + ", as it advises");
          world.count("folders of an earlier life marked or emptied");
          Nemesis.startAsAdvised(marks ? machine.mark() : machine.wipe());
        });
  }

  private void replace(Region home) {
    if (!world.hasMachinesFor(home)) return;
    boolean keepsIds = world.random.nextBoolean();
    world.trace(home + " is lost, and replaced with " + (keepsIds ? "the old ids" : "new ids"));
    world.count("homes replaced");
    nemesis.backUp();
    var replacement = new Replacement(world, home, keepsIds);
    if (world.random.nextInt(5) == 0) replacement.unconfirmed();
    nemesis.adopt(replacement);
    world.viewers.forEach(viewer -> viewer.alsoUse(replacement));
    int awayMillis = world.any(List.of(2_000, 12_000, 30_000));
    later(awayMillis / 2, awayMillis, lose(replacement.old, world.random.nextInt(4)));
    for (var machine : replacement.old) {
      if (keepsIds && world.random.nextInt(3) == 0)
        later(0, awayMillis, () -> giveNewFile(machine, replacement));
      world.time.after(millis(awayMillis, 2 * awayMillis), () -> harass(machine));
      publishThrough(machine);
    }
    giveOutTheFile(replacement.others());
    for (var machine : replacement.fresh) later(0, 3_000, machine::start);
    replacement.order();
  }

  private void giveOutTheFile(List<Host> hosts) {
    for (var host : hosts) {
      later(
          0,
          world.any(List.of(500, 500, 20_000)),
          () -> {
            if (!(host instanceof Machine machine && machine.isOld)) host.takeNewFile();
          });
    }
  }

  private void giveNewFile(Machine old, Replacement replacement) {
    // With an empty folder it would be a second new machine of that id, and no old one.
    if (old.hasCommittedItsHome() && replacement.fresh.equals(world.in(replacement.home)))
      old.takeNewFile();
  }

  /** A drill, which forms by itself, or a replacement whose file is never given out. */
  private void rehearse(Region home) {
    if (!world.hasMachinesFor(home)) return;
    boolean isDrill = world.random.nextBoolean();
    world.trace((isDrill ? "a drill for " : "a replacement is begun and given up for ") + home);
    world.count(isDrill ? "drills" : "replacements given up");
    var site = new StandbySite(world, home);
    later(10, 15_000, lose(site.machines, 0));
    for (var machine : site.machines) {
      world.time.after(millis(5_000, 20_000), () -> harass(machine));
      machine.start();
      if (!isDrill) publishThrough(machine);
    }
    site.keepOrdering(isDrill ? Orders.Kind.UNCONFIRMED : Orders.Kind.ACCEPTING_LOSS);
  }

  /** A home is restored or emptied on its own machines, under its number or a raised one. */
  private void restore(Region home) {
    if (!nemesis.mayLoseHome(home)) return;
    world.trace(home + " is restored");
    nemesis.backUp();
    if (world.random.nextBoolean()) {
      world.count("lives raised in place");
      world.raiseLife(home);
      world.in(home).forEach(it -> it.kill().takeNewFile());
      giveOutTheFile(world.hosts().stream().filter(it -> !world.in(home).contains(it)).toList());
    }
    nemesis.loseHome(home);
  }

  /** Every folder of a region is copied to another disk. */
  private void moveFolders(Region region) {
    if (!nemesis.mayLoseHome(region)) return;
    world.trace("the folders of " + region + " are moved");
    world.count("regions whose folders were moved");
    world.judge.excuseLoss(region);
    for (var machine : world.in(region))
      nemesis.restartLater(machine.restore(machine.kill().snapshot()));
  }

  private void harass(Machine machine) {
    if (!active) return;
    later(10, 4_000, lose(List.of(machine), world.random.nextInt(4)));
    world.time.after(millis(1_000, 15_000), () -> harass(machine));
  }

  /** Gives the way to bring them back. */
  private Runnable lose(List<Machine> machines, int how) {
    world.trace(machines + " are " + List.of("cut off", "paused", "killed", "off").get(how));
    if (how == 0) {
      var everyoneElse =
          Stream.concat(world.machines.stream(), world.oldMachines.stream())
              .filter(it -> !machines.contains(it));
      return world.cut(machines, everyoneElse.toList());
    }
    if (how == 1) {
      var running = machines.stream().filter(Machine::isUp).map(it -> it.process).toList();
      running.forEach(Program::pause);
      return () -> running.forEach(Program::resume);
    }
    machines.forEach(how == 2 ? Machine::kill : Machine::cutPower);
    return () -> machines.forEach(Machine::start);
  }

  /** Backends that nobody has moved. */
  private void publishThrough(Machine machine) {
    if (!active) return;
    world.author.publish(machine, List.of(world.author.draft(world.any(world.topics))), _ -> {});
    world.time.after(millis(0, 1_000), () -> publishThrough(machine));
  }

  private void later(int leastMillis, int mostMillis, Runnable step) {
    due.add(step);
    world.time.after(millis(leastMillis, mostMillis), () -> run(step));
  }

  private void run(Runnable step) {
    if (due.remove(step)) step.run();
  }

  private long millis(int least, int most) {
    return MILLISECONDS.toNanos(world.random.nextInt(least, most));
  }
}
