package lantern.sim;

import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.base.cluster.LaneId;

/**
 * Plays the operator for a block snapshot from before its home lost its history. That folder looks
 * sound, so its replica keeps it. It is emptied only once the replica says that it is a stray, and
 * only if the judge agrees that the home has given its entries up.
 */
final class LostBranches {
  private LostBranches() {}

  /** Call it when a machine has gone back to a snapshot. It looks until the replica has joined. */
  static void emptyOnceNamed(Machine machine) {
    var world = machine.world;
    if (!machine.diskIsBad || machine.isOld) return;
    var lanes = world.topology.lanes(machine.region);
    if (machine.isUp() && lanes.stream().anyMatch(lane -> isNamedAStray(machine, lane))) {
      world.trace(machine + " is emptied, as it advises");
      world.count("sound-looking folders of a lost history");
      machine.wipe().start();
    } else {
      world.time.after(SECONDS.toNanos(1), () -> emptyOnceNamed(machine));
    }
  }

  private static boolean isNamedAStray(Machine machine, LaneId lane) {
    var world = machine.world;
    var log = machine.logs.get(lane);
    var last = log.last();
    return !log.hardState().isSuspect()
        && world.judge.isLost(lane, last.position(), kept -> kept.chain() == last.chain())
        && String.valueOf(world.group(machine, lane).trouble()).contains("its folder is a stray");
  }
}
