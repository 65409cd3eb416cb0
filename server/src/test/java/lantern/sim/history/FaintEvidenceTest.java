package lantern.sim.history;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.sim.Machine;
import lantern.sim.SealBearer;
import lantern.sim.SealTraffic;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rollbacks that leave some evidence, but not where its witness usually looks. */
class FaintEvidenceTest {
  @AutoClose private World world;
  private List<Machine> home;
  private Topic topic;

  private void begin(Integer... replicas) {
    world = SealTraffic.takeSeals(new World(Settings.of(replicas).withLanes(1), 1));
    world.runFor(ofMinutes(1)).settle().runFor(ofSeconds(5)).judge.historyIsLost = true;
    home = world.in(0);
    topic = world.topicsOf(world.topology.lanes().getFirst()).getLast();
  }

  @Test
  void theRollbackGuardShowsASnapshotFromBeforeMostReplicasGotBlankVolumes() {
    begin(3);

    assertTheGuardOutlasts(Machine::wipe);
  }

  @Test
  void orCaughtUpFromOlderSnapshots() {
    begin(3);
    var older = snapshots();

    assertTheGuardOutlasts(it -> it.cutPower().restoreDataVolume(older.get(it.number)));
  }

  /** Only followers are replaced, so that the lane keeps its term. */
  private void assertTheGuardOutlasts(Consumer<Machine> replaceVolume) {
    var leaders = world.runFor(ofMinutes(2)).leaders(topic.lane(world.topology));
    var snapshots = snapshots();
    for (var follower : home.stream().filter(it -> !leaders.contains(it)).toList()) {
      replaceVolume.accept(follower);
      startHome();
    }
    var lost = store();

    goBack(snapshots, Machine::restoreDataVolume);

    assertNotEquals(lost, store());
  }

  @Test
  void aGatewayWithNoTopicEndsTheEpochThoughTheHomeHasPassedIt() {
    begin(3);
    var gateway = world.addGateway(topic.home());
    var snapshots = snapshots();
    var lost = store();
    Runnable mend = world.runFor(ofSeconds(5)).cut(List.of(gateway), home);
    goBack(snapshots, Machine::restoreBlocks);
    world.runFor(ofSeconds(20));

    mend.run();

    assertEpochEnds(lost);
  }

  @Test
  @KnownBug("gateway-forgets-its-evidence")
  void soDoesOneThatFirstReturnsToAReplicaWhichIsSplitOff() {
    begin(3);
    var gateway = List.of(world.addGateway(topic.home()));
    var apart = home.subList(2, 3);
    var snapshots = snapshots();
    var lost = store();
    Runnable reachMost = world.runFor(ofSeconds(5)).cut(gateway, home.subList(0, 2));
    Runnable reachOne = world.cut(gateway, apart);
    goBack(snapshots, Machine::restoreBlocks);
    Runnable mend = world.runFor(ofSeconds(20)).isolate(apart);

    world.runFor(ofSeconds(1));
    reachOne.run();
    world.runFor(ofSeconds(15));
    apart.getFirst().kill().start();
    List.of(mend, reachMost).forEach(Runnable::run);

    assertEpochEnds(lost);
  }

  @Test
  @KnownBug("gateway-of-a-later-epoch-is-no-witness")
  void aGatewayEndsAnEpochThatSnapshotsBroughtBack() {
    begin(3);
    world.addGateway(topic.home());
    var snapshots = snapshots();
    var lost = store();
    goBack(snapshots(), Machine::restore);
    world.settle();

    goBack(snapshots, Machine::restoreBlocks);

    assertEpochEnds(lost);
  }

  @Test
  @KnownBug("seal-misses-a-second-restore")
  void aSealShowsSnapshotsThatAreRestoredASecondTime() {
    assertASealEndsTheEpochAfter(snapshots -> goBack(snapshots, Machine::restore));
  }

  @Test
  @KnownBug("seal-misses-a-second-restore")
  void orThatFollowARebuild() {
    assertASealEndsTheEpochAfter(snapshots -> goBack(snapshots, (it, _) -> it.wipe()));
  }

  @Test
  @KnownBug("seals-miss-some-rollbacks")
  void orThatAreFourEpochsOld() {
    assertASealEndsTheEpochAfter(
        _ -> {
          for (int i = 0; i < 4; i++) goBack(snapshots(), Machine::restore);
        });
  }

  @Test
  void withNothingInBetweenASealShowsThem() {
    assertASealEndsTheEpochAfter(_ -> {});
  }

  /** A publisher carries its seal from the lost event on, through all that happens meanwhile. */
  private void assertASealEndsTheEpochAfter(Consumer<List<Machine.Snapshot>> meanwhile) {
    begin(3);
    var witness = new SealBearer(world, topic.home()).exchangeAt(home.getFirst());
    var snapshots = snapshots();
    var lost = store();
    renew(witness);
    meanwhile.accept(snapshots);
    renew(witness);
    goBack(snapshots, Machine::restoreBlocks);

    witness.exchangeAt(home.getFirst());

    assertEpochEnds(lost);
  }

  @Test
  @KnownBug("slow-clock-hides-a-rollback")
  void anotherRegionShowsSnapshotsFromBeforeARebuildUnderASlowClock() {
    begin(1, 1);
    var only = home.getFirst();
    var snapshots = snapshots();
    var lost = store();
    only.wipe().wallBehindMillis = ofMinutes(1).toMillis();
    world.settle();
    only.kill().wallBehindMillis = 0;

    goBack(snapshots, Machine::restoreBlocks);

    assertEpochEnds(lost);
  }

  @Test
  @KnownBug("reverted-replica-gives-numbers-again")
  void oneReplicaThatIsRevertedWithItsMemoryGivesNoNumberTwice() {
    begin(3);
    var reverted = home.getFirst();
    var snapshot = reverted.snapshot();
    var behind = home.getLast().kill();
    world.runFor(ofSeconds(1));
    var acknowledged = store();
    home.get(1).kill();

    reverted.revert(snapshot).disk.marker.hasClockLeapt = false;
    List.of(reverted, behind).forEach(Machine::start);
    world.runFor(ofSeconds(5));

    assertNotEquals(new Outcome.Stored(acknowledged, false), world.publish(reverted, topic));
  }

  private void assertEpochEnds(Cursor lost) {
    world.runFor(ofSeconds(10));
    assertNotEquals(lost.epoch(), store().epoch());
  }

  private void renew(SealBearer witness) {
    world.runFor(ofSeconds(4));
    witness.exchangeAt(home.getFirst());
  }

  private List<Machine.Snapshot> snapshots() {
    return home.stream().map(Machine::snapshot).toList();
  }

  private void goBack(
      List<Machine.Snapshot> snapshots, BiConsumer<Machine, Machine.Snapshot> restore) {
    home.forEach(it -> restore.accept(it.cutPower(), snapshots.get(it.number)));
    startHome();
  }

  private void startHome() {
    home.forEach(Machine::start);
    world.runUntil("the home is well", () -> home.stream().allMatch(world::isWell));
    world.runFor(ofSeconds(1));
  }

  private Cursor store() {
    return assertInstanceOf(Outcome.Stored.class, world.publish(home.getFirst(), topic)).cursor();
  }
}
