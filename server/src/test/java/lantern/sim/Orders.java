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
  /** The options of {@code lantern form}. */
  public enum Kind {
    PLAIN,
    ACCEPTING_LOSS,
    /** It accepts a loss too. Under a number that was not raised, it fences nobody. */
    UNCONFIRMED
  }

  private final World world;
  private final Set<Instance> ordered = new HashSet<>();
  private final Set<Machine> needNoConfirmation = new HashSet<>();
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
  public Set<String> give(Kind kind, Iterable<Machine> to) {
    var refusals = new HashSet<String>();
    for (var machine : to) {
      if (machine.isUp()) give(world.topology, kind, machine).ifPresent(refusals::add);
    }
    return refusals;
  }

  public void giveWithItsOwnFile(Machine machine) {
    giveWithItsOwnFile(machine, Kind.PLAIN);
  }

  public Optional<String> giveWithItsOwnFile(Machine machine, Kind kind) {
    return give(machine.file(), kind, machine);
  }

  private Optional<String> give(Topology file, Kind kind, Machine to) {
    var order =
        new Change.Form(file.replicas(to.region), kind != Kind.PLAIN, kind == Kind.UNCONFIRMED);
    var refusal = to.process.change(order);
    if (refusal.isEmpty()) ordered.add(to.process);
    if (kind == Kind.UNCONFIRMED) needNoConfirmation.add(to);
    return refusal;
  }

  boolean waivedConfirmationFor(Machine machine) {
    return needNoConfirmation.contains(machine);
  }

  /** From now on only the command forms a region, and a careless operator keeps repeating it. */
  public void keepGiving() {
    areWaived = false;
    world.time.after(
        MILLISECONDS.toNanos(world.random.nextInt(200, 4000)),
        () -> {
          give(Kind.UNCONFIRMED, world.machines.stream().filter(it -> !it.awaitsOrder).toList());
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
    Judge.require(
        hasFormed || !machine.isStandby || needNoConfirmation.contains(machine),
        "machines that no other region lists form only with --unconfirmed");
  }
}
