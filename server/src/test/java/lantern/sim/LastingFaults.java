package lantern.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;

/**
 * Faults that last longer than {@code max_hold}, beside the nemesis's: slow fsyncs on all of a
 * region's disks, and ways into a region that are cut, or too thin for its feeds.
 */
public final class LastingFaults {
  static final String SLOW = "regions with slow fsyncs on every disk";
  public static final String ONE_WAY = "one-way cuts that outlasted max_hold";
  public static final String THIN = "thin links that outlasted max_hold";

  private final World world;
  private final List<Runnable> repairs = new ArrayList<>();

  /** They all begin within 10 s. */
  LastingFaults(World world) {
    this.world = world;
    for (var region : world.topology.regions()) {
      if (world.random.nextInt(3) == 0) soon(() -> slowDown(world.in(region)));
    }
    var region = world.in(world.any(world.topology.regions()));
    var others = world.machines.stream().filter(it -> !region.contains(it)).toList();
    if (others.isEmpty()) return;
    switch (world.random.nextInt(4)) {
      case 0 -> soon(() -> outlastHold(ONE_WAY, world.cutOneWay(others, region)));
      case 1 -> soon(() -> outlastHold(ONE_WAY, world.cutOneWay(region, others)));
      default -> soon(() -> outlastHold(THIN, thin(others, region)));
    }
  }

  void finish() {
    repairs.forEach(Runnable::run);
  }

  private void slowDown(List<Machine> region) {
    long syncNanos = MILLISECONDS.toNanos(world.random.nextInt(50, 1000));
    world.trace("fsyncs take %d ms more on %s".formatted(syncNanos / 1_000_000, region));
    world.count(SLOW);
    region.forEach(machine -> machine.syncNanos += syncNanos);
    repairs.add(() -> region.forEach(machine -> machine.syncNanos -= syncNanos));
  }

  /** Ahead of any cap that the nemesis sets, which would replace this one. */
  private Runnable thin(List<Machine> from, List<Machine> to) {
    long bytesPerSecond = 20_000L << world.random.nextInt(5);
    var cap = new SharedCap(world, List.of(), List.of(), bytesPerSecond, ofMillis(100));
    from.forEach(a -> to.forEach(b -> world.wires.path(a, b).egress = cap));
    return cap::lift;
  }

  private void outlastHold(String what, Runnable repair) {
    world.trace("begins: " + what);
    repairs.add(repair);
    world.time.after(world.settings.retention().maxHold().toNanos(), () -> world.count(what));
  }

  private void soon(Runnable fault) {
    world.time.after(world.random.nextLong(ofSeconds(10).toNanos()), fault);
  }
}
