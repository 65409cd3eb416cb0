package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Worlds in which every machine of every region goes back to a snapshot, or only loses power. No
 * process is left that could tell the two apart, so only the clients' seals can.
 */
final class Rollbacks {
  private enum Disaster {
    POWER_CUT,
    BLOCK_SNAPSHOTS,

    /** No clock leaps, and no recovery follows. Only an unexpired entry can show it. */
    REVERT_WITH_MEMORY
  }

  private static final int ROUNDS = 3;

  private Rollbacks() {}

  /** Each seed also plays a world of {@link RepeatedRollbacks}. */
  static Map<String, Long> run(long seed) {
    var counts = new TreeMap<>(runWithSealsAlone(seed));
    RepeatedRollbacks.run(seed).forEach((what, count) -> counts.merge(what, count, Long::sum));
    return counts;
  }

  private static Map<String, Long> runWithSealsAlone(long seed) {
    var random = new SplittableRandom(seed);
    var replicas = random.ints(random.nextInt(1, 4), 1, 4).boxed().toList();
    var settings = Settings.draw(replicas, random);
    try (var world = new World(settings, random.nextLong())) {
      Seeds.showProductLog(world);
      world.judge.historyIsLost = true;
      var seals = new SealTraffic(world);
      if (seed % 2 == 0) world.addGateway(world.any(world.topology.regions()));
      world.view(world.topics, world.hosts());
      world.settle().author.start(MILLISECONDS.toNanos(300));
      seals.requireAllExchanged();
      for (int round = 0; round < ROUNDS; round++) {
        strike(world, world.any(List.of(Disaster.values())));
        seals.requireAllExchanged();
      }
      goBackBriefly(world);
      seals.requireAllExchanged();
      world.runFor(Duration.ofSeconds(3)).sealJudge.requireThatLanesEndedTogether();
      return world.counts;
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage() + "; " + settings, e);
    }
  }

  private static void strike(World world, Disaster disaster) {
    world.runFor(upTo(5, world));
    var snapshots = world.machines.stream().map(Machine::snapshot).toList();
    world.runFor(upTo(15, world));
    if (world.random.nextBoolean()) world.any(world.machines).kill().start();
    world.runFor(upTo(15, world));
    boolean expires = world.settings.retention().retention().toMinutes() == 0;
    world.trace(disaster.toString());
    world.count(disaster == Disaster.POWER_CUT ? "power cuts" : "rollbacks of every machine");
    world.gateways.forEach(gateway -> gateway.kill(true));
    for (var machine : world.machines) {
      var snapshot = snapshots.get(machine.number);
      machine.cutPower();
      if (disaster == Disaster.REVERT_WITH_MEMORY && !expires) {
        machine.revert(snapshot).disk.marker.hasClockLeapt = false;
      } else if (disaster != Disaster.POWER_CUT) {
        machine.restoreBlocks(snapshot);
      }
    }
    world.settle().runFor(upTo(20, world));
  }

  /** So that a seal can have entries from both sides of the snapshots. */
  private static void goBackBriefly(World world) {
    world.runFor(upTo(5, world));
    var snapshots = world.machines.stream().map(Machine::snapshot).toList();
    world.runFor(upTo(2, world).plusSeconds(1));
    world.gateways.forEach(gateway -> gateway.kill(true));
    world.machines.forEach(it -> it.cutPower().restoreBlocks(snapshots.get(it.number)));
    world.settle();
  }

  private static Duration upTo(int seconds, World world) {
    return Duration.ofMillis(world.random.nextInt(1000 * seconds));
  }
}
