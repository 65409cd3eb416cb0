package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import lantern.base.topic.Epoch;

/**
 * Now and then gives one replica of three the copy of a folder that ran apart, with a later term
 * than the region's. The other two disks stay sound, so the judge excuses no loss and no new epoch.
 */
final class Strays {
  /**
   * @param ranAlone its config file listed no other replica
   */
  private record Folder(Machine.Snapshot files, List<Epoch> epochs, boolean ranAlone) {}

  private final World world;
  private final Machine victim;
  private final List<Folder> folders;
  private boolean active = true;
  private boolean hasFormed;

  /** One region of three, since an empty replica elsewhere could copy what the judge never saw. */
  static Settings draw(RandomGenerator random) {
    var it = Settings.draw(List.of(3), random);
    return new Settings(
        it.replicas(), it.lanesPerHome(), it.retention(), it.tinyDisks(), it.steadyClocks(), false);
  }

  Strays(World world) {
    this.world = world;
    this.victim = world.any(world.machines);
    this.folders = List.of(runApart(false), runApart(true));
    folders.forEach(folder -> folder.epochs.forEach(world.judge::ignore));
    later(this::strike);
  }

  private Folder runApart(boolean alone) {
    try (var apart = new World(world.settings, world.random.nextLong())) {
      apart.judge.historyIsLost = true;
      apart.runFor(Duration.ofHours(1));
      var machine = apart.machine(victim.id);
      (alone ? List.of(machine.listing(List.of(machine))) : apart.machines).forEach(Machine::start);
      apart.runUntil("it has formed", () -> apart.isWell(machine));
      apart.runFor(Duration.ofSeconds(world.random.nextInt(1, 60)));
      var epochs = machine.logs.values().stream().map(log -> log.last().epoch()).toList();
      return new Folder(machine.kill().snapshot(), epochs, alone);
    }
  }

  /** A folder that ran alone holds a recovery up, so it is emptied, as its message advises. */
  void finish() {
    active = false;
    if (folders.stream().anyMatch(folder -> folder.ranAlone && holds(folder)))
      victim.wipe().start();
  }

  private boolean holds(Folder folder) {
    return victim.logs.values().stream()
        .anyMatch(log -> folder.epochs.contains(log.last().epoch()));
  }

  private void strike() {
    if (!active) return;
    // Beside two empty disks it is no stray: the region rightly forms on the only history it has.
    hasFormed |= world.machines.stream().anyMatch(Strays::hasCommitted);
    if (hasFormed
        && world.machines.stream().noneMatch(it -> !it.equals(victim) && it.mayBeSuspect())) {
      world.trace("a folder that ran apart at " + victim);
      world.count("folders that ran apart");
      victim.restore(world.any(folders).files).start();
    }
    later(this::strike);
  }

  private static boolean hasCommitted(Machine machine) {
    return machine.isUp()
        && machine.logs.values().stream().anyMatch(log -> log.committedThrough() > 0);
  }

  private void later(Runnable step) {
    world.time.after(MILLISECONDS.toNanos(world.random.nextInt(500, 12_000)), step);
  }
}
