package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * As {@link Rollbacks}, but gateways may stay up, and snapshots may be used twice. In every fourth
 * world no client has a seal, so a gateway is the only witness.
 */
final class RepeatedRollbacks {
  private enum Disaster {
    POWER_CUT,
    BLOCK_SNAPSHOTS,

    /** No clock leaps, and no recovery follows. Only an unexpired entry can show it. */
    REVERT_WITH_MEMORY,

    /** The snapshots follow another attempt to bring the cluster back. */
    SECOND_ATTEMPT
  }

  private static final int ROUNDS = 3;

  /** By then every witness has seen an entry that the snapshots lack. */
  private static final Duration WITNESSED_AFTER = Duration.ofSeconds(8);

  private static final List<BiConsumer<Machine, Machine.Snapshot>> FIRST_ATTEMPTS =
      List.of(Machine::restore, Machine::restoreBlocks, (machine, _) -> machine.wipe());

  private final World world;

  /** Null if a gateway is the only witness. */
  private final SealTraffic seals;

  private RepeatedRollbacks(World world, boolean hasClients) {
    this.world = SealTraffic.takeSeals(world);
    this.seals = hasClients ? new SealTraffic(world) : null;
  }

  static Map<String, Long> run(long seed) {
    var random = new SplittableRandom(seed);
    var replicas = random.ints(random.nextInt(1, 4), 1, 4).boxed().toList();
    var settings = Settings.draw(replicas, random);
    try (var world = new World(settings, random.nextLong())) {
      Seeds.showProductLog(world);
      world.judge.historyIsLost = true;
      var rollbacks = new RepeatedRollbacks(world, seed % 4 != 0);
      if (seed % 2 == 0) world.addGateway(world.any(world.topology.regions()));
      rollbacks.play();
      return world.counts;
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage() + "; " + settings, e);
    }
  }

  private void play() {
    if (seals != null) world.view(world.topics, world.hosts());
    world.settle().author.start(MILLISECONDS.toNanos(300));
    hearWitnesses();
    for (int round = 0; round < ROUNDS; round++) strike(world.any(List.of(Disaster.values())));
    goBackBriefly();
    hearWitnesses();
    world.runFor(Duration.ofSeconds(3)).sealJudge.requireThatLanesEndedTogether();
  }

  private void strike(Disaster disaster) {
    var snapshots = takeSnapshots();
    var calm = upTo(15);
    world.runFor(calm);
    if (world.random.nextBoolean()) world.any(world.machines).kill().start();
    world.runFor(upTo(15));
    boolean expires = world.settings.retention().retention().toMinutes() == 0;
    world.trace(disaster.toString());
    world.count(disaster == Disaster.POWER_CUT ? "power cuts" : "rollbacks of every machine");
    if (disaster == Disaster.SECOND_ATTEMPT) {
      world.count("of those, second attempts");
      goBack(snapshots, world.any(FIRST_ATTEMPTS));
      hearWitnesses();
      world.runFor(upTo(10).plusSeconds(3));
    }
    if (disaster == Disaster.POWER_CUT) {
      goBack(snapshots, (_, _) -> {});
    } else if (disaster == Disaster.REVERT_WITH_MEMORY && !expires) {
      goBack(snapshots, (it, snapshot) -> it.revert(snapshot).disk.marker.hasClockLeapt = false);
    } else {
      goBack(snapshots, Machine::restoreBlocks);
    }
    world.runFor(upTo(20));
    hearWitnesses();
    if (disaster != Disaster.POWER_CUT && calm.compareTo(WITNESSED_AFTER) >= 0) {
      world.runUntil("no epoch that has lost an entry goes on", world.sealJudge::areEpochsWhole);
    }
  }

  /** So that a seal can have entries from both sides of the snapshots. */
  private void goBackBriefly() {
    var snapshots = takeSnapshots();
    world.runFor(upTo(2).plusSeconds(1));
    goBack(snapshots, Machine::restoreBlocks);
  }

  private List<Machine.Snapshot> takeSnapshots() {
    return world.runFor(upTo(5)).machines.stream().map(Machine::snapshot).toList();
  }

  private void goBack(
      List<Machine.Snapshot> snapshots, BiConsumer<Machine, Machine.Snapshot> restore) {
    if (seals != null && world.random.nextBoolean()) world.gateways.forEach(it -> it.kill(true));
    else world.gateways.forEach(_ -> world.count("gateways that stayed up"));
    world.machines.forEach(it -> restore.accept(it.cutPower(), snapshots.get(it.number)));
    world.settle();
  }

  private void hearWitnesses() {
    if (seals != null) seals.requireAllExchanged();
    else world.runFor(Duration.ofSeconds(5));
  }

  private Duration upTo(int seconds) {
    return Duration.ofMillis(world.random.nextInt(1000 * seconds));
  }
}
