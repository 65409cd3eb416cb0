package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Two more faults, beside the nemesis's. Reads fail for a while on any number of machines, whose
 * files stay sound, so the judge excuses nothing. And a minority's folders are mixed with backups.
 */
final class FileFaults {
  private static final List<String> KINDS =
      List.of("", ".log", ".map", ".run", ".heads", ".idle", "journal");

  private final World world;
  private final Map<Machine, List<Machine.Snapshot>> backups = new HashMap<>();
  private boolean active = true;

  FileFaults(World world) {
    this.world = world;
    after(1_000, 8_000, this::failReads);
    after(1_000, 8_000, this::backUp);
    after(5_000, 20_000, this::splice);
  }

  /** Starts the machines that a failed read has kept down. */
  void finish() {
    active = false;
    world.everyMachine().forEach(machine -> machine.disk.volume.readError = _ -> null);
    world.machines.forEach(Nemesis::startAsAdvised);
  }

  /** It ends before a replica could take the error for a lasting one. */
  private void failReads() {
    var region = world.in(world.any(world.topology.regions()));
    var victims =
        world.any(List.of(List.copyOf(world.machines), region, List.of(world.any(region))));
    String kind = world.any(KINDS);
    double rate = world.any(List.of(0.02, 0.3, 1.0));
    boolean isDenied = world.random.nextBoolean();
    boolean restarts = world.random.nextBoolean();
    world.trace("reads of '%s' fail on %s".formatted(kind, victims));
    world.count("spells of read errors");
    for (var machine : victims) {
      machine.disk.volume.readError =
          file -> {
            if (!file.contains(kind) || world.random.nextDouble() >= rate) return null;
            return isDenied ? new AccessDeniedException(file) : new IOException("I/O error");
          };
    }
    var restarted = victims.stream().filter(machine -> restarts && machine.isUp()).toList();
    restarted.forEach(machine -> machine.kill().start());
    after(
        10,
        3_000,
        () -> {
          victims.forEach(machine -> machine.disk.volume.readError = _ -> null);
          restarted.forEach(Machine::start);
          after(2_000, 12_000, this::failReads);
        });
  }

  private void backUp() {
    for (var machine : world.machines) {
      var copies = backups.computeIfAbsent(machine, _ -> new ArrayList<>());
      if (copies.size() == 3) copies.remove(world.random.nextInt(3));
      copies.add(machine.snapshot());
    }
    after(1_000, 12_000, this::backUp);
  }

  /** A backup is copied over the folder, or the folder was backed up over one and is restored. */
  private void splice() {
    after(2_000, 15_000, this::splice);
    var victim = world.any(world.machines);
    var region = world.in(victim.region);
    long bad = region.stream().filter(it -> it.mayBeSuspect() || it.equals(victim)).count();
    if (world.settings.changesVoters() || 2 * bad >= region.size()) return;
    if (!backups.containsKey(victim)) return;
    var backup = world.any(backups.get(victim));
    var own = victim.kill().snapshot();
    boolean isOver = world.random.nextBoolean();
    world.trace("a backup %s the folder of %s".formatted(isOver ? "over" : "under", victim));
    world.count("folders spliced");
    victim.restore(isOver ? backup.over(own) : own.over(backup)).start();
  }

  private void after(int leastMillis, int mostMillis, Runnable step) {
    world.time.after(
        MILLISECONDS.toNanos(world.random.nextInt(leastMillis, mostMillis)),
        () -> {
          if (active) step.run();
        });
  }
}
