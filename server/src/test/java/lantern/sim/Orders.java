package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.node.replica.Controls.Change;

/**
 * Gives the orders to form, and requires that no history starts without one. Every acknowledged
 * event follows a first entry, so nothing is acknowledged in a region that nobody ordered to form.
 */
public final class Orders {
  private final World world;
  private final Set<Instance> ordered = new HashSet<>();
  private final Set<Long> firstEntries = new HashSet<>();

  /** Processes that start from now on run with {@code --form}. */
  public boolean areWaived = true;

  Orders(World world) {
    this.world = world;
  }

  void started(Instance process) {
    if (!areWaived || process.machine.awaitsOrder) return;
    ordered.add(process);
    process.replica.formWithNoOrder();
  }

  /** One round of {@code lantern form}, with the world's config file. Gives the refusals. */
  public Set<String> give(boolean acceptsLoss, Iterable<Machine> to) {
    var refusals = new HashSet<String>();
    for (var machine : to) {
      if (machine.isUp()) give(world.topology, acceptsLoss, machine).ifPresent(refusals::add);
    }
    return refusals;
  }

  public void giveWithItsOwnFile(Machine machine) {
    giveWithItsOwnFile(machine, false);
  }

  public void giveWithItsOwnFile(Machine machine, boolean acceptsLoss) {
    give(machine.file(), acceptsLoss, machine);
  }

  private Optional<String> give(Topology file, boolean acceptsLoss, Machine to) {
    var refusal = to.process.change(new Change.Form(file.replicas(to.region), acceptsLoss));
    if (refusal.isEmpty()) ordered.add(to.process);
    return refusal;
  }

  /** From now on only the command forms a region, and a careless operator keeps repeating it. */
  public void keepGiving() {
    areWaived = false;
    world.time.after(
        MILLISECONDS.toNanos(world.random.nextInt(200, 4000)),
        () -> {
          give(true, world.machines);
          keepGiving();
        });
  }

  /** A replica is putting this entry in its log. The first to do so is its leader. */
  void written(Machine machine, LaneId lane, Entry entry) {
    if (entry.position() != 1 || !firstEntries.add(entry.chain())) return;
    boolean hasFormed =
        world.topology.lanes(lane.home()).stream()
            .anyMatch(other -> machine.logs.get(other).committedThrough() > 0);
    Judge.require(
        hasFormed || ordered.contains(machine.process), "a region forms only on an order");
  }
}
