package lantern.sim.history;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import lantern.OutsideFaultModel;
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
    begin(Settings.of(replicas));
  }

  private void begin(Settings settings) {
    world = SealTraffic.takeSeals(new World(settings.withLanes(1), 1));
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
  void orReturnsOnceItsPositionHasExpired() {
    begin(Settings.of(3).withRetention(ofSeconds(10), ofMinutes(30)));
    var gateway = world.addGateway(topic.home());
    var snapshots = snapshots();
    var lost = store();
    Runnable mend = world.runFor(ofSeconds(5)).cut(List.of(gateway), home);
    goBack(snapshots, Machine::restoreBlocks);
    world.runFor(ofSeconds(90));

    mend.run();

    assertEpochEnds(lost);
  }

  @Test
  void itsViewerIsResetBeforeItIsSentAnEventOfTheOtherHistory() {
    assertAGatewaysViewerIsResetFirst(Runnable::run);
  }

  @Test
  void evenIfNoVerdictCanBeHadForTenSeconds() {
    assertAGatewaysViewerIsResetFirst(
        comeBack -> {
          var splits =
              List.of(
                  world.cut(home.subList(0, 1), home.subList(1, 3)),
                  world.cut(home.subList(1, 2), home.subList(2, 3)));
          comeBack.run();
          world.runFor(ofSeconds(10));
          splits.forEach(Runnable::run);
        });
  }

  private void assertAGatewaysViewerIsResetFirst(Consumer<Runnable> aroundItsReturn) {
    begin(3);
    var gateway = world.addGateway(topic.home());
    var viewer = world.view(List.of(topic), List.of(gateway));
    var snapshots = snapshots();
    store();
    Runnable mend = world.runFor(ofSeconds(5)).cut(List.of(gateway), home);
    goBack(snapshots, Machine::restoreBlocks);
    for (int i = 0; i < 2; i++) store();
    long delivered = world.runFor(ofSeconds(20)).counts.get("events delivered");

    aroundItsReturn.accept(mend);
    world.runUntil("it is reset", () -> !viewer.resets.isEmpty());

    assertEquals(delivered, world.counts.get("events delivered"));
  }

  @Test
  void aGatewayOfAnotherRegionIsAWitnessToo() {
    begin(3, 1);
    var far = world.in(1).getFirst();
    world.addGateway(far.region);
    var snapshots = snapshots();
    var farSnapshot = far.snapshot();
    var lost = store();
    world.runFor(ofSeconds(5));

    far.cutPower().restoreBlocks(farSnapshot);
    goBack(snapshots, Machine::restoreBlocks);
    far.start();

    assertEpochEnds(lost);
  }

  @Test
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
  void thoughItStartedInTheLaterOne() {
    begin(3);
    var snapshots = snapshots();
    var lost = store();
    goBack(snapshots(), Machine::restore);
    world.addGateway(topic.home());
    world.settle().runFor(ofSeconds(2));

    goBack(snapshots, Machine::restoreBlocks);

    assertEpochEnds(lost);
  }

  @Test
  void aGatewayThatSawARebuildUnderASlowClockEndsNothingAtTheNextPowerCut() {
    begin(1);
    world.addGateway(topic.home());
    world.settle().runFor(ofSeconds(2));
    rebuildUnderASlowClock();
    startHome();
    var rebuilt = store();

    goBack(snapshots(), (_, _) -> {});
    world.runFor(ofSeconds(70));

    assertEquals(rebuilt.epoch(), store().epoch());
  }

  @Test
  void aSealShowsSnapshotsThatAreRestoredASecondTime() {
    assertASealEndsTheEpochAfter(snapshots -> goBack(snapshots, Machine::restore));
  }

  @Test
  void orThatFollowARebuild() {
    assertASealEndsTheEpochAfter(snapshots -> goBack(snapshots, (it, _) -> it.wipe()));
  }

  @Test
  void orThatAreFourEpochsOld() {
    assertASealEndsTheEpochAfter(
        _ -> {
          for (int i = 0; i < 4; i++) goBack(snapshots(), Machine::restore);
        });
  }

  @Test
  void soDoesOneWhoseHolderCameOnlyTwelveEpochsLater() {
    begin(3);
    var snapshots = snapshots();
    var lost = store();
    world.runFor(ofSeconds(1));
    for (int i = 0; i < 12; i++) goBack(snapshots(), Machine::restore);
    var witness = new SealBearer(world, topic.home()).exchangeAt(home.getFirst());
    goBack(snapshots, Machine::restoreBlocks);

    witness.exchangeAt(home.getFirst());

    assertEpochEnds(lost);
  }

  /** Its key is one that the snapshots never had, as a forger's would be. */
  @Test
  @OutsideFaultModel("seals-miss-some-rollbacks")
  void orOnlyAfterARebuild() {
    begin(3);
    var snapshots = snapshots();
    var lost = store();
    goBack(snapshots, (it, _) -> it.wipe());
    var witness = new SealBearer(world, topic.home()).exchangeAt(home.getFirst());
    goBack(snapshots, Machine::restoreBlocks);

    witness.exchangeAt(home.getFirst());

    assertEpochEnds(lost);
  }

  @Test
  void soDoesThatOfAPageWhichStayedThroughTheRebuild() {
    begin(3);
    world.view(List.of(topic), home);
    var snapshots = snapshots();
    var lost = store();
    world.runFor(ofSeconds(35));
    goBack(snapshots, (it, _) -> it.wipe());
    world.runFor(ofSeconds(90));

    goBack(snapshots, Machine::restoreBlocks);

    assertEpochEnds(lost);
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
  void anotherRegionShowsSnapshotsFromBeforeARebuildUnderASlowClock() {
    assertARegionSeesPastASlowClock();
  }

  private void assertARegionSeesPastASlowClock() {
    begin(1, 1);
    var snapshots = snapshots();
    var lost = store();
    rebuildUnderASlowClock();

    goBack(snapshots, Machine::restoreBlocks);

    assertEpochEnds(lost);
  }

  @Test
  void itDoesSoBeforeTheHomeCommitsAnything() {
    assertARegionSeesPastASlowClock();

    assertNull(world.counts.get("epochs ended by a witness"), "a leader ended it, and no recovery");
  }

  @Test
  void thoughItHasRestartedMeanwhile() {
    begin(1, 1);
    var snapshots = snapshots();
    var lost = store();
    rebuildUnderASlowClock();
    world.runFor(ofSeconds(2)).in(1).getFirst().cutPower().start();

    goBack(snapshots, Machine::restoreBlocks);

    assertEpochEnds(lost);
  }

  @Test
  void orLaterIfItWasCutOff() {
    begin(1, 1);
    var snapshots = snapshots();
    var lost = store();
    rebuildUnderASlowClock();
    Runnable mend = world.isolate(home);
    goBack(snapshots, Machine::restoreBlocks);

    mend.run();

    assertEpochEnds(lost);
  }

  /** It leaves the home's only replica stopped, with its clock set right. */
  private void rebuildUnderASlowClock() {
    var only = home.getFirst();
    only.wipe().wallBehindMillis = ofMinutes(1).toMillis();
    world.settle();
    only.kill().wallBehindMillis = 0;
  }

  @Test
  @OutsideFaultModel("reverted-replica-gives-numbers-again")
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

    if (world.publish(reverted, topic) instanceof Outcome.Stored stored && !stored.duplicate())
      assertNotEquals(acknowledged, stored.cursor());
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
