package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import lantern.base.cluster.LaneId;
import lantern.base.log.LaneLog;
import lantern.base.topic.Epoch;

/**
 * Now and then gives one replica of three the copy of a folder that ran apart, with a later term
 * than the region's. The other two disks stay sound, so the judge excuses no loss and no new epoch.
 * It also strikes while the region forms, when only some lanes have their first entry.
 */
final class Strays implements Watcher {
  /**
   * @param ranAlone its config file listed no other replica
   */
  private record Folder(Machine.Snapshot files, List<Epoch> epochs, boolean ranAlone) {}

  private final World world;
  private final Machine victim;
  private final List<Folder> folders;
  private boolean active = true;
  private boolean awaitsForming;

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
    awaitsForming = world.random.nextBoolean();
    world.watchers.add(this);
    later(this::strikeAgainAndAgain);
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

  /**
   * A folder that ran alone holds a recovery up, and any holds up a lane that is yet to form. It is
   * then emptied, as the message advises.
   */
  void finish() {
    active = false;
    boolean isPartlyFormed = world.topology.lanes().stream().anyMatch(this::isEmptyOnOthers);
    if (folders.stream().anyMatch(folder -> (folder.ranAlone || isPartlyFormed) && holds(folder)))
      victim.wipe().start();
  }

  private boolean holds(Folder folder) {
    return victim.logs.values().stream()
        .anyMatch(log -> folder.epochs.contains(log.last().epoch()));
  }

  /** Forming takes a moment, which strikes at random times would seldom meet. */
  @Override
  public void turned(Instance process) {
    if (!awaitsForming || !mayStrike()) return;
    awaitsForming = false;
    world.time.after(
        world.random.nextBoolean() ? 0 : MILLISECONDS.toNanos(world.random.nextInt(250)),
        () -> {
          if (strike() && world.random.nextBoolean()) others().forEach(it -> it.cutPower().start());
        });
  }

  private void strikeAgainAndAgain() {
    strike();
    if (active) later(this::strikeAgainAndAgain);
  }

  private boolean strike() {
    if (!active || !mayStrike()) return false;
    world.trace("a folder that ran apart at " + victim);
    world.count("folders that ran apart");
    if (!others().stream().allMatch(Strays::hasCommittedAll))
      world.count("of those, in a region that was forming");
    var copy = world.any(folders).files;
    // Both worlds count births from 1. On a real disk, no later file gets an original's.
    long lastBirth = Collections.max(copy.births().values());
    do victim.restore(copy);
    while (Collections.min(victim.disk.volume.births().values()) <= lastBirth);
    victim.start();
    return true;
  }

  /**
   * The other disks must have lost nothing, and hold some lane. Beside two empty disks the folder
   * is no stray, but the only backup of a region that has lost the rest.
   */
  private boolean mayStrike() {
    var lanes = world.topology.lanes();
    if (!lanes.stream().anyMatch(this::isJoinedByOthers)) return false;
    return others().stream().noneMatch(Machine::mayBeSuspect)
        || (others().stream().noneMatch(it -> it.wasReplaced || it.wasDamaged)
            && lanes.stream().allMatch(lane -> isJoinedByOthers(lane) || isEmptyOnOthers(lane)));
  }

  private boolean isJoinedByOthers(LaneId lane) {
    return holdsOnOthers(lane, log -> log.hardState().joinToken() > 0 && log.isHardStateSynced());
  }

  private boolean isEmptyOnOthers(LaneId lane) {
    return holdsOnOthers(lane, log -> log.last().position() == 0);
  }

  private boolean holdsOnOthers(LaneId lane, Predicate<LaneLog> test) {
    return others().stream()
        .allMatch(it -> it.logs.get(lane) instanceof LaneLog log && test.test(log));
  }

  private static boolean hasCommittedAll(Machine machine) {
    return machine.logs.values().stream().allMatch(log -> log.committedThrough() > 0);
  }

  private List<Machine> others() {
    return world.machines.stream().filter(it -> !it.equals(victim)).toList();
  }

  private void later(Runnable step) {
    world.time.after(MILLISECONDS.toNanos(world.random.nextInt(500, 12_000)), step);
  }
}
