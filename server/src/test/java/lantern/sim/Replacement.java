package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import lantern.base.cluster.Region;

/**
 * One use of the guide for a lost home. The new machines stand at other addresses, and the old ones
 * stay in the world. Every other process keeps its old config file until it is given the new.
 */
public final class Replacement {
  private static final long ORDER_EVERY_NANOS = MILLISECONDS.toNanos(500);

  public final Region home;
  public final List<Machine> old;
  public final List<Machine> fresh;
  private final World world;

  private Orders.Kind kind = Orders.Kind.ACCEPTING_LOSS;

  /** The new machines are yet to be started. */
  public Replacement(World world, Region home, boolean keepsIds) {
    this.world = world;
    this.home = home;
    this.old = world.in(home);
    world.judge.excuseLoss(home);
    for (var host : everyone()) host.keepFile(old);
    world.raiseLife(home);
    this.fresh = world.replaceMachinesOf(home, keepsIds);
    fresh.forEach(machine -> machine.awaitsOrder = true);
  }

  private List<Host> everyone() {
    return Stream.<Host>concat(world.hosts().stream(), world.oldMachines.stream()).toList();
  }

  /** The replicas of the other regions, and all gateways. */
  public List<Host> others() {
    var others = new ArrayList<>(world.hosts());
    others.removeAll(fresh);
    return others;
  }

  /** The order does not wait for another region. */
  public Replacement unconfirmed() {
    kind = Orders.Kind.UNCONFIRMED;
    return this;
  }

  /** Repeats {@code lantern form --accept-loss} until the home has formed, or is replaced again. */
  public Replacement order() {
    if (hasFormed()) {
      fresh.forEach(machine -> machine.awaitsOrder = false);
    } else if (!fresh.getFirst().isOld) {
      world.orders.give(kind, fresh);
      world.time.after(ORDER_EVERY_NANOS, this::order);
    }
    return this;
  }

  public boolean hasFormed() {
    return fresh.stream().anyMatch(Machine::hasCommittedItsHome);
  }

  /** Takes the guide's steps in their order, and runs until the home has formed. */
  public Replacement carryOut() {
    others().forEach(Host::takeNewFile);
    return form();
  }

  /** The same, but no running process is given the file. */
  public Replacement form() {
    fresh.forEach(Machine::start);
    order();
    world.runUntil("the new home has formed", this::hasFormed);
    return this;
  }
}
