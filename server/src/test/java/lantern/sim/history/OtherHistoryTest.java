package lantern.sim.history;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.node.replica.Controls.Change;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What another region believes of a home, and what a home learns from another region. */
class OtherHistoryTest {
  private World world;
  private List<Machine> home;
  private Machine first;
  private Machine far;
  private LaneId lane;

  @AfterEach
  void close() {
    world.close();
  }

  /** The judge knows of one history at a time, so these tests check the outcome themselves. */
  private void create(Settings settings) {
    world = new World(settings.withLanes(1), 1);
    world.judge.historyIsLost = true;
    home = world.in(0);
    first = home.getFirst();
    far = world.machines.getLast();
    lane = world.topology.lanes().getFirst();
  }

  private Outcome publish(Machine via) {
    return world.publish(via, world.topicsOf(lane).getLast());
  }

  private Cursor store(Machine via) {
    var outcome = new Outcome[1];
    world.runUntil("it is stored", () -> (outcome[0] = publish(via)) instanceof Outcome.Stored);
    return assertInstanceOf(Outcome.Stored.class, outcome[0]).cursor();
  }

  private Epoch epochAt(Machine machine) {
    return machine.logs.get(lane).last().epoch();
  }

  private void change(Change change, Machine seenBy, int voters) {
    world.runUntil(
        "the voters change",
        () -> {
          home.stream().filter(Machine::isUp).forEach(it -> it.process.change(change));
          return world.group(seenBy, lane).voters().size() == voters;
        });
    world.runFor(ofSeconds(1));
  }

  /** The far region hears only the first replica, and must wait for the others. */
  private void assertTheFirstIsNotTakenForTheHome(Cursor acknowledged) {
    Runnable mend = world.cut(List.of(far), home.subList(1, 3));
    first.start();
    far.kill().start();
    world.runFor(ofSeconds(10));

    assertTrue(world.isWell(first));
    assertInstanceOf(Outcome.Refused.class, publish(far));
    assertEquals(acknowledged.epoch(), epochAt(far));
    mend.run();
    for (int i = 1; i <= 20; i++) {
      assertEquals(new Cursor(acknowledged.epoch(), acknowledged.seq() + i), store(far));
    }
    world.runFor(ofSeconds(3));
    assertTrue(
        far.logs.get(lane).committedThrough() + 10
            > home.getLast().logs.get(lane).committedThrough());
  }

  @Test
  void aMachineWithAnOldConfigFileIsNotTakenForItsHome() {
    create(Settings.of(3, 1));
    var acknowledged = store(world.settle().machines.getLast());
    world.cut(List.of(first), home.subList(1, 3));

    first.wipe().listing(List.of(first));

    assertTheFirstIsNotTakenForTheHome(acknowledged);
  }

  @Test
  void norIsOneThatRanAloneAndHasYetToMeetItsNeighbours() {
    create(Settings.of(3, 1));
    var acknowledged = store(world.settle().machines.getLast());
    world.cut(List.of(first), home.subList(1, 3));
    Runnable mend = world.isolate(List.of(first));
    first.wipe().listing(List.of(first)).start();
    world.runFor(ofSeconds(5));

    vouchThatTheRestAreGone();
    first.takeNewFile();
    mend.run();

    assertTheFirstIsNotTakenForTheHome(acknowledged);
  }

  /** A sole voter otherwise stops once its file lists neighbours that it has never heard. */
  private void vouchThatTheRestAreGone() {
    var rest = home.subList(1, 3).stream().map(it -> it.id).toList();
    assertEquals(Optional.empty(), first.process.change(new Change.Vouch(rest, false)));
  }

  @Test
  void aHomeOfOneIsBelievedThroughEveryStepOfGrowingAndShrinking() {
    create(Settings.of(3, 1));
    first.listing(List.of(first)).start();
    world.runFor(ofSeconds(3));
    vouchThatTheRestAreGone();
    first.takeNewFile();
    far.start();
    var before = store(far);
    world.runFor(ofSeconds(3));
    first.kill().listing(List.of(first)).start();
    store(far);
    first.kill().ownFile = null;
    world.settle();
    change(new Change.Add(home.get(1).id), first, 2);
    change(new Change.Add(home.get(2).id), first, 3);
    world.settle();

    Runnable mend = world.isolate(List.of(far));
    change(new Change.Remove(home.get(2).id), first, 2);
    change(new Change.Remove(home.get(1).id), first, 1);
    home.subList(1, 3).forEach(Machine::kill);
    mend.run();

    assertEquals(before.epoch(), store(far).epoch());
    first.kill().start();
    world.runFor(ofSeconds(5));
    assertInstanceOf(Outcome.Refused.class, publish(far));
    first.listing(List.of(first)).relist();
    assertEquals(before.epoch(), store(far).epoch());
  }

  @Test
  void andAfterARestoreFromBeforeItGrew() {
    create(Settings.of(3, 1));
    first.listing(List.of(first)).start();
    world.runFor(ofSeconds(3));
    var ofOne = first.kill().snapshot();
    first.ownFile = null;
    world.settle();
    change(new Change.Add(home.get(1).id), first, 2);
    change(new Change.Add(home.get(2).id), first, 3);
    world.settle();

    home.forEach(Machine::wipe);
    first.restore(ofOne);

    world.settle();
  }

  @Test
  void aRegionWithAWhollyLostHistoryDoesNotEndTheEpochThatReplacedIt() {
    create(Settings.of(1, 1));
    world.settle().runFor(ofSeconds(1));
    far.kill();
    var rebuilt = store(first.wipe().start());
    store(first.cutPower().start());

    world.settle().runFor(ofSeconds(3));

    assertEquals(rebuilt.epoch(), store(first).epoch());
  }

  @Test
  void norDoesItAsAWitnessOfALaterRecovery() {
    create(Settings.of(1, 1));
    world.settle().runFor(ofSeconds(10));
    far.kill();
    var rebuilt = store(first.wipe().start());
    first.cutPower();
    far.start();
    world.runFor(ofSeconds(1));

    world.settle().runFor(ofSeconds(3));

    assertEquals(rebuilt.epoch(), store(first).epoch());
  }

  @Test
  void norDoesOneThatHoldsMoreOfTheEpochThatARestoreEnded() {
    create(Settings.of(1, 1));
    var backup = world.settle().in(0).getFirst().snapshot();
    world.runFor(ofSeconds(30));
    far.kill();
    var restored = store(first.restore(backup).start());
    first.cutPower();
    far.start();
    world.runFor(ofSeconds(1));

    world.settle().runFor(ofSeconds(3));

    assertEquals(restored.epoch(), store(first).epoch());
  }

  @Test
  void newcomersThatCannotReachTheVotersDoNotTakeTheirFeed() {
    create(Settings.of(3, 1));
    first.listing(List.of(first)).start();
    far.start();
    world.runFor(ofSeconds(3));
    first.kill().ownFile = null;
    world.cut(List.of(first), home.subList(1, 3));

    home.forEach(Machine::start);
    world.runFor(ofSeconds(15));

    assertFalse(first.process.standing(far.region).cutOff());
    // Until now the newcomers were only waiting to be listed.
    world.runFor(ofSeconds(15));
    assertFalse(first.process.standing(far.region).cutOff());
  }

  @Test
  void aRegionThatReturnsAfterTheHoldStillShowsARollback() {
    create(Settings.of(1, 1).withRetention(ofSeconds(2), ofSeconds(5)));
    var snapshot = world.settle().machines.getFirst().snapshot();
    var lost = store(first);
    Runnable mend = world.runFor(ofSeconds(2)).isolate(home);
    first.cutPower().restoreBlocks(snapshot).start();
    assertEquals(lost, store(first));
    world.runFor(ofSeconds(90));
    assertTrue(first.logs.get(lane).firstPosition() > far.logs.get(lane).committedThrough() + 1);

    mend.run();
    assertTheWitnessKeepsItsCopyWhileTheEpochLasts();
    world.settle();

    assertNotEquals(lost.epoch(), epochAt(far));
  }

  @Test
  void soDoesOneReplicaThatReturnsAfterItsNeighboursHaveTrimmed() {
    create(Settings.of(1, 3).withRetention(ofSeconds(2), ofSeconds(5)));
    var snapshot = world.settle().machines.getFirst().snapshot();
    var neighbours = world.in(1).subList(0, 2);
    neighbours.forEach(Machine::kill);
    var lost = store(first);
    long witnessed =
        world.runFor(ofSeconds(5)).machines.getLast().logs.get(lane).committedThrough();
    far.kill();
    first.cutPower().restoreBlocks(snapshot).start();
    neighbours.forEach(Machine::start);
    assertEquals(lost, store(first));
    world.runFor(ofSeconds(90));
    neighbours.forEach(it -> assertTrue(it.logs.get(lane).firstPosition() > witnessed + 1));

    far.start();
    assertTheWitnessKeepsItsCopyWhileTheEpochLasts();
    world.runFor(ofSeconds(10)).settle();

    assertNotEquals(lost.epoch(), epochAt(far));
  }

  /** Else its viewers would be given the other history's events under the old cursors. */
  private void assertTheWitnessKeepsItsCopyWhileTheEpochLasts() {
    var held = far.logs.get(lane).last();
    world.runUntil("its copy changes", () -> far.logs.get(lane).last().chain() != held.chain());
    assertNotEquals(held.epoch(), epochAt(first));
  }

  /** Gives the dead epoch. The snapshot is longer than the history that replaced it. */
  private Epoch goBackToADeadEpoch() {
    create(Settings.of(1, 1));
    var snapshot = world.settle().runFor(ofSeconds(40)).machines.getFirst().snapshot();
    var dead = store(first).epoch();
    first.wipe();
    world.settle();
    first.cutPower().restoreBlocks(snapshot);
    return dead;
  }

  @Test
  void aSnapshotDoesNotBringADeadEpochBack() {
    var dead = goBackToADeadEpoch();

    assertNotEquals(dead, store(first.start()).epoch());
  }

  @Test
  void norIfTheWitnessHasOnlyEverHeldTheEpochThatReplacedIt() {
    create(Settings.of(1, 1));
    var snapshot = world.settle().runFor(ofSeconds(40)).machines.getFirst().snapshot();
    var dead = store(first).epoch();
    world.machines.forEach(Machine::wipe);
    world.settle();

    first.cutPower().restoreBlocks(snapshot);

    assertNotEquals(dead, store(first.start()).epoch());
  }

  @Test
  void norIfTheWitnessHasRestartedSince() {
    var dead = goBackToADeadEpoch();
    far.kill().start();

    assertNotEquals(dead, store(first.start()).epoch());
  }

  @Test
  void norDoesItLastIfTheWitnessComesLate() {
    var dead = goBackToADeadEpoch();
    Runnable mend = world.isolate(home);
    assertEquals(dead, store(first.start()).epoch());

    mend.run();
    world.runFor(ofSeconds(5)).settle();

    assertNotEquals(dead, epochAt(far));
  }

  @Test
  void aVoterThatMissedAnAdditionDoesNotHideTheLossOfMostDisks() {
    create(Settings.of(3));
    first.listing(List.of(first)).start();
    world.runFor(ofSeconds(3));
    first.kill().ownFile = null;
    world.settle();
    var missed = home.get(1);
    change(new Change.Add(missed.id), first, 2);
    leaveOutOf(new Change.Add(far.id), first, missed);
    var lost = store(first);

    first.wipe();
    far.wipe();
    home.forEach(Machine::start);

    assertNotEquals(lost.epoch(), store(missed).epoch());
  }

  /** Returns the second voter. The third replica runs, and has no vote. */
  private Machine growToTwoOfThree() {
    create(Settings.of(3));
    first.listing(List.of(first)).start();
    world.runFor(ofSeconds(3));
    first.kill().ownFile = null;
    world.settle();
    change(new Change.Add(home.get(1).id), first, 2);
    return home.get(1);
  }

  @Test
  void norIfTheAddedVoterHasMetOnlyTheOneThatMissedIt() {
    var missed = growToTwoOfThree();
    var early = far.snapshot();
    leaveOutOf(new Change.Add(far.id), first, missed);
    var lost = store(first);

    first.wipe();
    far.restore(early).start();
    missed.start();
    world.runFor(ofSeconds(5));
    first.start();

    assertNotEquals(lost.epoch(), store(missed).epoch());
  }

  @Test
  void norDoesItIfTheAddedVoterIsVouchedGone() {
    var missed = growToTwoOfThree();
    leaveOutOf(new Change.Add(far.id), first, missed);
    var lost = store(first);
    far.cutPower();
    first.wipe().start();
    missed.start();
    world.runFor(ofSeconds(3));

    assertTrue(missed.process.change(new Change.Vouch(List.of(far.id), false)).isPresent());

    var acceptingLoss = new Change.Vouch(List.of(far.id), true);
    List.of(first, missed).forEach(it -> it.process.change(acceptingLoss));
    assertNotEquals(lost.epoch(), store(missed).epoch());
  }

  @Test
  void butANewcomerThatHasCaughtUpIsNoLostDisk() {
    var replaced = growToTwoOfThree();
    var before = store(first);
    world.runFor(ofSeconds(3));

    replaced.wipe().start();
    world.runFor(ofSeconds(5));

    assertEquals(new Cursor(before.epoch(), before.seq() + 1), store(first));
  }

  @Test
  void norCanHalfOfTheVotersMissARemoval() {
    create(Settings.of(2));
    var leader = world.settle().leaders(lane).getFirst();
    var missed = leader.equals(first) ? far : first;
    leaveOutOf(new Change.Remove(missed.id), leader, missed);
    assertEquals(List.of(leader.id), world.group(leader, lane).voters());

    assertFalse(publish(leader) instanceof Outcome.Stored);

    missed.wipe().start();
    store(leader);
  }

  /** It is killed just as the leader makes the change. */
  private void leaveOutOf(Change change, Machine leader, Machine missed) {
    assertEquals(List.of(leader), world.leaders(lane));
    var log = leader.logs.get(lane);
    world.runUntil("all has committed", () -> log.committedThrough() == log.last().position());
    leader.process.change(change);
    missed.kill();
    world.runFor(ofSeconds(2));
  }
}
