package lantern.sim.upgrade;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lantern.base.cluster.FeatureLevel.NEWEST;
import static lantern.base.cluster.FeatureLevel.OLDEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Levels;
import lantern.replication.consensus.LoggedLevels;
import lantern.sim.GatewayHost;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade can be taken back until the feature level rises, and never afterwards. */
class FeatureLevelTest {
  private static final Settings TWO_REGIONS = Settings.of(3, 1).withLanes(1);
  private static final Duration TRIAL = ofSeconds(12);
  private static final Duration PAST_THE_TRIAL = TRIAL.plusSeconds(6);
  private static final Levels.Release OLD = new Levels.Release(OLDEST, TRIAL);
  private static final Levels.Release NEW = new Levels.Release(NEWEST, TRIAL);

  @Test
  void aNewClusterNeedsNoTrial() {
    try (var world = World.running(Settings.of(3, 1), 1)) {
      awaitRise(world);
    }
  }

  @Test
  void aNewClusterWaitsForARegionThatHasYetToStart() {
    try (var world = new World(Settings.of(3, 1), 1)) {
      world.in(0).forEach(Machine::start);
      assertHeldBack(world);
      awaitRise(world.settle());
    }
  }

  /** Its polls are further apart than a notice lasts. */
  @Test
  void aLargeClusterRisesOverLinksThatLoseDatagrams() {
    try (var world = new World(Settings.of(14, 14, 14, 14, 14).withLanes(1), 1)) {
      for (var from : world.machines) {
        for (var to : world.machines)
          if (!from.region.equals(to.region)) world.wires.path(from, to).loss = 0.02;
      }
      world.machines.forEach(Machine::start);
      awaitRise(world);
    }
  }

  @Test
  void itRisesByItselfAfterTheTrialAndNotBefore() {
    try (var world = onOldRelease(1)) {
      world.machines.forEach(machine -> restart(machine, NEW));
      var waited = awaitRise(world);
      assertTrue(waited.compareTo(TRIAL) >= 0, "it rose after " + waited);
      world.settle();
    }
  }

  @Test
  void theLastReleasesLevelStaysInForceThroughARollingRestartAndItsWayBack() {
    try (var world = new World(Settings.of(3, 1), 1)) {
      world.machines.forEach(machine -> machine.release = OLD);
      world.settle().runFor(TRIAL);
      for (var release : List.of(NEW, OLD, NEW)) {
        for (var machine : world.machines) {
          restart(machine, release);
          world.settle().machines.forEach(it -> assertEquals(OLDEST, levelsOf(it).inForce()));
        }
      }
      awaitRise(world);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noPublishIsLeftInDoubtAsItRises(long seed) {
    try (var world = onOldRelease(Settings.of(7).withLanes(8), seed)) {
      world.machines.forEach(machine -> restart(machine, Levels.Release.THIS));
      for (var from : world.machines) {
        for (var to : world.machines)
          world.wires.path(from, to).extraNanos = ofMillis(10).toNanos();
      }
      world.settle().runFor(ofSeconds(15));

      var outcomes = new ArrayList<Outcome>();
      for (int round = 0; round < 150; round++) {
        for (var machine : world.machines) {
          finish(machine);
          var drafts = world.topics.stream().map(world.author::draft).toList();
          world.author.publish(machine, drafts, outcomes::addAll);
        }
        world.runFor(ofMillis(10));
      }
      world.machines.forEach(machine -> assertTrue(levelsOf(machine).allows(NEWEST)));
      world.runFor(ofSeconds(5));

      long stored = outcomes.stream().filter(Outcome.Stored.class::isInstance).count();
      assertEquals(150L * world.machines.size() * world.topics.size(), stored);
    }
  }

  @Test
  void aBadSectorInOneReplicasIdentityDoesNotHoldItBack() {
    try (var world = onOldRelease(1)) {
      world.machines.forEach(machine -> restart(machine, NEW));
      var volume = world.machines.getFirst().disk.volume;
      var copies = volume.paths().stream().filter(path -> path.contains("identity")).toList();
      volume.spoilSector(copies.getFirst(), 0);

      awaitRise(world);
    }
  }

  @Test
  void theTrialCountsFromTheLastReplicaToBeUpgraded() {
    try (var world = onOldRelease(1)) {
      var last = world.in(1).getFirst();
      var heal = world.isolate(List.of(last));
      upgradeAllBut(world, last);
      assertHeldBack(world);
      restart(last, NEW);
      heal.run();
      assertTrue(awaitRise(world).compareTo(TRIAL) >= 0);
    }
  }

  @Test
  void anOperatorSkipsTheTrialThroughAnyOneReplica() {
    try (var world = onOldRelease(1)) {
      world.machines.forEach(machine -> restart(machine, Levels.Release.THIS));
      var asked = world.settle().in(1).getFirst();
      world.runUntil("the order is obeyed", () -> finish(asked).allows(NEWEST));
      awaitRise(world);
    }
  }

  @Test
  void aReplicaOfTheOldReleaseHoldsItBackEvenAgainstAnOrder() {
    try (var world = onOldRelease(1)) {
      upgradeAllBut(world, world.in(1).getFirst());
      assertHeldBack(world);
      takeBack(world);
    }
  }

  @Test
  void soDoesOneThatWasUpgradedAndIsNowDown() {
    assertHeldBackByOneThatIsAway(true);
  }

  @Test
  void orCutOff() {
    assertHeldBackByOneThatIsAway(false);
  }

  private static void assertHeldBackByOneThatIsAway(boolean isDown) {
    try (var world = onOldRelease(1)) {
      world.machines.forEach(machine -> restart(machine, NEW));
      var away = world.runFor(TRIAL.dividedBy(2)).in(0).getLast();
      var heal = world.isolate(List.of(away));
      if (isDown) away.kill();
      world.runFor(ofSeconds(4));
      assertHeldBack(world);
      takeBack(world, heal);
    }
  }

  @Test
  void soDoesOneThatOnlySomeConfigFilesList() {
    try (var world = onOldRelease(1)) {
      var home = world.in(0);
      var unlisted = home.getLast().kill();
      home.getFirst().listing(home.subList(0, 2));
      upgradeAllBut(world, unlisted);
      assertHeldBack(world);
    }
  }

  @Test
  void soDoesAnOldGatewayUntilATrialAfterItHasGone() {
    try (var world = onOldRelease(1)) {
      var gateway = world.addGateway(world.in(0).getFirst().region);
      restart(gateway, OLD);
      world.machines.forEach(machine -> restart(machine, NEW));
      assertHeldBack(world.settle());
      world.runFor(ofSeconds(4));
      restart(gateway, NEW);
      assertTrue(awaitRise(world).compareTo(TRIAL.minusSeconds(1)) >= 0);
    }
  }

  @Test
  void aDiskThatCannotStoreTheFloorKeepsTheLevelFromComingIntoForce() {
    try (var world = onOldRelease(1)) {
      world.machines.forEach(machine -> restart(machine, NEW));
      var mend = world.settle().in(0).getLast().hangDisk();
      world.runFor(PAST_THE_TRIAL);
      for (var machine : world.machines) {
        assertEquals(NEWEST, levelsOf(machine).floor());
        assertFalse(levelsOf(machine).allows(NEWEST));
      }
      mend.run();
      awaitRise(world);
    }
  }

  @Test
  void afterwardsTheOldReleaseIsRefusedOnItsFolderOnAnEmptyOneAndAsAGateway() {
    try (var world = risen(Settings.of(3))) {
      var machine = world.in(0).getLast();
      restart(machine.cutPower(), OLD);
      assertFalse(machine.isUp());

      restart(machine.wipe(), OLD);
      var gateway = world.addGateway(machine.region);
      restart(gateway, OLD);
      world.runFor(ofSeconds(8));
      assertFalse(machine.process.isReady() || gateway.running().isReady());
      machine.process.lanes.forEach(lane -> assertEquals(0, lane.log().last().position()));

      restart(machine, NEW);
      restart(gateway, NEW);
      awaitRise(world.settle());
    }
  }

  @Test
  void theLogsKeepTheLevelThroughAPowerCutWhileAnotherRegionStaysDown() {
    try (var world = risen(TWO_REGIONS)) {
      world.settle().machines.forEach(Machine::cutPower);
      for (var machine : world.in(0)) assertTrue(levelsOf(machine.start()).allows(NEWEST));
    }
  }

  @Test
  void everyLaneRecordsTheRise() {
    try (var world = risen(TWO_REGIONS.withLanes(2))) {
      for (var lane : world.runFor(ofSeconds(2)).machines.getFirst().process.lanes)
        assertEquals(NEWEST, LoggedLevels.committedIn(lane), lane.id().toString());
    }
  }

  @Test
  void aRegionThatIsRestoredFromBeforeTheRiseLearnsItFromTheOthersWithNoTrial() {
    try (var world = onOldRelease(1)) {
      var lone = world.in(1).getFirst();
      var backup = lone.snapshot();
      world.machines.forEach(machine -> restart(machine, NEW));
      awaitRise(world);
      world.judge.historyIsLost = true;
      world.in(0).getLast().kill();
      lone.restore(backup).start();
      var waited = world.runUntil("it has learnt", () -> levelsOf(lone).allows(NEWEST));
      assertTrue(waited.compareTo(TRIAL) < 0);
    }
  }

  @Test
  void aRegionThatIsRebuiltRefusesAnOldGatewayThatItHeardFirst() {
    try (var world = risen(TWO_REGIONS)) {
      var lone = world.in(1).getFirst();
      var gateway = world.addGateway(lone.region);
      restart(gateway, OLD);
      world.judge.historyIsLost = true;
      var heal = world.cut(List.of(lone), world.in(0));
      lone.wipe().start();
      world.runUntil("it hears the gateway", () -> levelsOf(lone).older().isPresent());

      heal.run();
      world.runFor(ofSeconds(15));

      assertFalse(gateway.running().isReady());
      assertTrue(levelsOf(lone).allows(NEWEST));
    }
  }

  @Test
  @KnownBug("empty-region-admits-an-old-release")
  void aRegionThatFormsBeforeItHearsTheOthersKeepsNoOldReplicaReady() {
    // With steady clocks, the judge would stop it sooner, for the old replica's second pull.
    var untimed = new Settings(List.of(3, 1), 1, TWO_REGIONS.retention(), false, false, false);
    try (var world = risen(untimed)) {
      var rebuilt = world.in(0);
      world.judge.historyIsLost = true;
      var heal = world.isolate(rebuilt);
      rebuilt.forEach(Machine::wipe);
      rebuilt.getLast().release = OLD;
      rebuilt.forEach(Machine::start);
      world.runFor(ofSeconds(10));

      heal.run();
      world.runFor(ofSeconds(15));

      assertFalse(rebuilt.getLast().process.isReady());
    }
  }

  /** The judge of levels watches, while the level may rise at any moment. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void upgradesTakeBacksCutsAndOrdersInAnyOrderLoseNothing(long seed) {
    try (var world = onOldRelease(seed)) {
      world.view(world.topics, world.machines);
      for (int step = 0; step < 16; step++) {
        var machine = world.any(world.machines);
        Runnable mend = () -> {};
        switch (world.random.nextInt(6)) {
          case 0 -> restart(machine, OLD);
          case 1 -> mend = world.isolate(List.of(machine));
          case 2 -> machine.kill();
          default ->
              world.machines.stream()
                  .filter(it -> !it.isUp() || !it.release.equals(NEW))
                  .forEach(it -> restart(it, NEW));
        }
        insist(world, ofMillis(world.random.nextInt(2500)));
        mend.run();
      }
      world.machines.forEach(machine -> restart(machine, NEW));
      awaitRise(world.settle());
    }
  }

  private static World onOldRelease(long seed) {
    return onOldRelease(TWO_REGIONS, seed);
  }

  private static World onOldRelease(Settings settings, long seed) {
    var world = new World(settings, seed);
    world.machines.forEach(machine -> machine.release = OLD);
    return world.settle();
  }

  private static World risen(Settings settings) {
    var world = onOldRelease(settings, 1);
    world.machines.forEach(machine -> restart(machine, NEW));
    awaitRise(world);
    return world;
  }

  private static void upgradeAllBut(World world, Machine left) {
    world.machines.stream()
        .filter(it -> !it.equals(left))
        .forEach(machine -> restart(machine, NEW));
  }

  private static void takeBack(World world) {
    takeBack(world, () -> {});
  }

  private static void takeBack(World world, Runnable heal) {
    world.machines.forEach(machine -> restart(machine, OLD));
    heal.run();
    world.settle();
  }

  private static void restart(Machine machine, Levels.Release release) {
    machine.kill().release = release;
    machine.start();
  }

  private static void restart(GatewayHost gateway, Levels.Release release) {
    gateway.kill(false).release = release;
    gateway.start();
  }

  private static Levels levelsOf(Machine machine) {
    return machine.process.replica.levels();
  }

  private static Levels finish(Machine machine) {
    machine.process.replica.finishUpgrade(machine.nowNanos());
    return levelsOf(machine);
  }

  /** Runs while an operator keeps ordering every replica to finish. */
  private static void insist(World world, Duration duration) {
    for (long left = duration.toMillis(); left > 0; left -= 500) {
      world.machines.stream().filter(Machine::isUp).forEach(FeatureLevelTest::finish);
      world.runFor(ofMillis(Math.min(left, 500)));
    }
  }

  private static void assertHeldBack(World world) {
    insist(world, PAST_THE_TRIAL);
    for (var machine : world.machines) {
      if (machine.isUp()) assertEquals(OLDEST, levelsOf(machine).floor(), machine.toString());
    }
  }

  private static Duration awaitRise(World world) {
    return world.runUntil(
        "the feature level rises",
        () -> world.machines.stream().allMatch(it -> levelsOf(it).allows(NEWEST)));
  }
}
