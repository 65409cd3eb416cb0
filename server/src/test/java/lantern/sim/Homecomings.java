package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lantern.replication.fence.Sighting;

/**
 * Loses a home and replaces it, once or twice, beside the nemesis's faults. Its old machines come
 * back at random, before the new home has formed or after, and then come and go.
 */
final class Homecomings {
  private final World world;
  private final Consumer<Replacement> onReplacement;
  private final Set<Runnable> due = new LinkedHashSet<>();
  private final List<Replacement> replacements = new ArrayList<>();
  private long homesLostAtFirst;
  private boolean active = true;

  Homecomings(World world, Consumer<Replacement> onReplacement) {
    this.world = world;
    this.onReplacement = onReplacement;
  }

  /** It does nothing in a world of one region, where nobody could fence a home. */
  void start() {
    if (world.topology.regions().size() < 2) return;
    world.time.after(millis(3_000, 30_000), this::loseAHome);
    if (world.random.nextInt(3) == 0) world.time.after(millis(30_000, 50_000), this::loseAHome);
  }

  /** Gives out every file, and leaves every old machine running and in reach. */
  void finish() {
    active = false;
    while (!due.isEmpty()) run(due.iterator().next());
    for (var machine : world.oldMachines) {
      if (machine.start().isUp() && isForgotten(machine)) machine.cutPower();
    }
  }

  /** Every disk that knew its home has been lost since, so nothing is left to fence it. */
  private boolean isForgotten(Machine old) {
    long tenure = old.process.replica.fence().shownTenure();
    var memories =
        world.machines.stream()
            .filter(Machine::isUp)
            .map(it -> it.process.replica.fence().toKeep())
            .toList();
    if (old.process.isFenced() || memories.stream().anyMatch(it -> names(it.replaced(), tenure)))
      return false;
    return homesLost() > homesLostAtFirst
        || memories.stream().noneMatch(it -> names(it.found(), tenure));
  }

  private static boolean names(List<Sighting> sightings, long tenure) {
    return sightings.stream().anyMatch(it -> it.tenure() == tenure);
  }

  private long homesLost() {
    return world.counts.getOrDefault("homes lost", 0L);
  }

  /** Call it once the world has settled. */
  void requireAllFenced() {
    world.runUntil(
        "every old machine is fenced",
        () ->
            world.oldMachines.stream()
                .allMatch(
                    it ->
                        !it.isUp() || !it.hasCommittedItsHome() || it.process.replica.isFenced()));
  }

  private void loseAHome() {
    var home = world.any(world.topology.regions());
    if (!replacements.isEmpty() && world.random.nextBoolean()) home = replacements.getFirst().home;
    if (!active || !world.hasMachinesFor(home) || !world.fenceJudge.isKnownElsewhere(home)) return;
    boolean keepsIds = world.random.nextBoolean();
    world.trace(home + " is lost, and replaced with " + (keepsIds ? "the old ids" : "new ids"));
    world.count("homes replaced");
    var replacement = new Replacement(world, home, keepsIds);
    if (replacements.isEmpty()) homesLostAtFirst = homesLost();
    replacements.add(replacement);
    onReplacement.accept(replacement);
    world.viewers.forEach(viewer -> viewer.alsoUse(replacement));
    int awayMillis = world.any(List.of(2_000, 12_000, 30_000));
    later(awayMillis / 2, awayMillis, lose(replacement.old, world.random.nextInt(4)));
    for (var machine : replacement.old) {
      if (keepsIds && world.random.nextInt(3) == 0)
        later(0, awayMillis, () -> giveNewFile(machine, replacement));
      world.time.after(millis(awayMillis, 2 * awayMillis), () -> harass(machine));
      publishThrough(machine);
    }
    for (var host : replacement.others())
      later(0, world.any(List.of(500, 500, 20_000)), host::takeNewFile);
    for (var machine : replacement.fresh) later(0, 3_000, machine::start);
    replacement.order();
  }

  /** Any sooner, the new machines would copy its folder, and the order would do nothing. */
  private void giveNewFile(Machine old, Replacement replacement) {
    // With an empty folder it would be a second new machine of that id, and no old one.
    if (!old.hasCommittedItsHome()) return;
    if (replacement.fresh.equals(world.in(replacement.home)) && replacement.hasFormed())
      old.takeNewFile();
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
