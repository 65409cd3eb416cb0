package lantern.sim;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import lantern.base.batch.Packer;
import lantern.base.log.Room;

/**
 * Random faults on disks that stay small, under more events than fit. Once the faults and the load
 * have ended, every disk must free itself and every home publish.
 */
public final class SmallDisks {
  public static final String NO_ROOM = "moments at which a disk had no room";

  private static final int MIB = 1 << 20;
  private static final Duration FAULTS_FOR = ofSeconds(50);

  /** A full region may have to take a backlog in several helpings, each of which must expire. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private final World world;
  private boolean isFlooding = true;

  private SmallDisks(World world) {
    this.world = world;
  }

  public static Map<String, Long> run(long seed) {
    return run(seed, false);
  }

  public static Map<String, Long> runWithLastingFaults(long seed) {
    return run(seed, true);
  }

  private static Map<String, Long> run(long seed, boolean faultsLast) {
    var random = new SplittableRandom(seed);
    var replicas = random.ints(random.nextInt(faultsLast ? 2 : 1, 4), 1, 4).boxed().toList();
    var drawn = Settings.draw(replicas, random);
    var maxHold = faultsLast ? ofSeconds(random.nextInt(6, 30)) : drawn.retention().maxHold();
    var settings =
        drawn
            .withLanes(random.nextInt(1, 3))
            .withRetention(ofSeconds(random.nextInt(5, 40)), maxHold);
    try (var world = new World(settings, random.nextLong())) {
      Seeds.showProductLog(world);
      try {
        new SmallDisks(world).play(seed, faultsLast);
        return world.counts;
      } catch (RuntimeException | AssertionError e) {
        world.machines.stream().filter(Machine::isUp).forEach(it -> it.process.traceState());
        long millis = world.time.nowNanos() / 1_000_000;
        throw new AssertionError(
            "seed " + seed + " at " + millis + " ms: " + e.getMessage() + "; " + settings, e);
      }
    }
  }

  private void play(long seed, boolean faultsLast) {
    world.indexLimits = world.indexLimits.withDictionaryReach(Packer.DICTIONARY_REACH_BYTES / 16);
    for (var machine : world.machines) {
      machine.disk.staySmall((long) world.any(List.of(20, 20, 28, 256)) * MIB, MIB);
      machine.start();
    }
    for (int i = 0; i < 2; i++) world.view(world.topics, world.hosts());
    world.author.fields = world.any(List.of(0, 40));
    world.author.start(MILLISECONDS.toNanos(300));
    Indexers.start(world, seed);
    var nemesis = new Nemesis(world);
    Runnable endLastingFaults = faultsLast ? new LastingFaults(world)::finish : () -> {};
    flood();
    world.runFor(FAULTS_FOR);
    nemesis.heal();
    endLastingFaults.run();
    world.author.stop();
    isFlooding = false;
    for (long left = PATIENCE.toSeconds();
        !world.machines.stream().allMatch(this::isFree);
        left--) {
      Judge.require(left > 0, "in the end every disk frees itself");
      world.runFor(ofSeconds(1));
    }
    Auditor.readEverything(world.settle());
  }

  /** A disk that has room for a moment may fill again with its backlog. */
  private boolean isFree(Machine machine) {
    return machine.process.disk.room() == Room.PLENTY
        && world.isFreshSince(machine, world.time.nowNanos() - ofSeconds(2).toNanos());
  }

  private void flood() {
    if (!isFlooding) return;
    var via = world.any(world.machines);
    world.author.publish(
        via, List.of(world.author.noise(world.any(world.topics), 48_000)), _ -> {});
    if (via.isUp() && via.process.lanes.stream().anyMatch(it -> !it.log().hasRoom())) {
      world.count(NO_ROOM);
    }
    world.time.after(MILLISECONDS.toNanos(40), this::flood);
  }
}
