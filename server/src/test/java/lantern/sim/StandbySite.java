package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import lantern.base.cluster.Region;

/**
 * Machines that are set up to replace a home, as in a drill or a replacement that is then given up.
 * They have the home's ids, and only their own config file lists them and raises the home's life.
 */
public final class StandbySite {
  private static final long ORDER_EVERY_NANOS = MILLISECONDS.toNanos(500);

  public final List<Machine> machines;
  private final World world;

  /** The machines are yet to be started. */
  public StandbySite(World world, Region home) {
    this.world = world;
    this.machines = world.addMachinesLike(home);
    var file = world.topology.withLife(home, world.unusedLife(home));
    for (var machine : machines) {
      machine.isStandby = machine.awaitsOrder = true;
      machine.keepFile(machines);
      machine.keepFile(world.machines);
      machine.ownFile = file;
    }
  }

  /** Repeats {@code lantern form --accept-loss} for as long as the world lasts. */
  public StandbySite keepOrdering(Orders.Kind kind) {
    var first = machines.getFirst();
    if (kind == Orders.Kind.UNCONFIRMED)
      world.useLife(first.region, first.file().life(first.region));
    for (var machine : machines) {
      if (machine.isUp()) world.orders.giveWithItsOwnFile(machine, kind);
    }
    world.time.after(ORDER_EVERY_NANOS, () -> keepOrdering(kind));
    return this;
  }

  public boolean hasFormed() {
    return machines.stream().anyMatch(Machine::hasCommittedItsHome);
  }
}
