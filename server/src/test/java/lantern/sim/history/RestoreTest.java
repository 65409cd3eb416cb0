package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.node.replica.Controls.Change;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** When a recovery changes the epoch, and when it must not. */
class RestoreTest {
  private World world;
  private List<Machine> home;
  private Topic topic;

  private void begin(Integer... replicas) {
    world = World.running(Settings.of(replicas).withLanes(1), 1).runFor(ofSeconds(3));
    home = world.in(0);
    topic = world.topics.getFirst();
  }

  private void beginWithLittleMemory() {
    var usual = Settings.of(3);
    world =
        World.running(new Settings(usual.replicas(), 1, usual.retention(), true, true, false), 1);
    home = world.in(0);
    topic = world.topics.getFirst();
  }

  private Cursor store() {
    return assertInstanceOf(Outcome.Stored.class, world.publish(home.getFirst(), topic)).cursor();
  }

  /** Starts the home under a stream of publishes, and gives the first that it acknowledges. */
  private Cursor firstAcknowledged() {
    var cursors = new ArrayList<Cursor>();
    home.forEach(Machine::start);
    world.runUntil(
        "a publish is stored",
        () -> {
          world.author.publish(
              home.getFirst(),
              List.of(world.author.draft(topic)),
              outcomes -> {
                if (outcomes.getFirst() instanceof Outcome.Stored it) cursors.add(it.cursor());
              });
          return !cursors.isEmpty();
        });
    return cursors.getFirst();
  }

  @Test
  void rebootsKeepTheEpochWhetherOrNotOtherRegionsAnswer() {
    begin(3, 3, 1);
    var before = store();
    home.forEach(Machine::cutPower);
    assertEquals(before.epoch(), firstAcknowledged().epoch());
    world.isolate(home);
    home.forEach(Machine::cutPower);
    assertEquals(before.epoch(), firstAcknowledged().epoch());
  }

  @Test
  void soDoesAnEmptyMinority() {
    begin(5);
    var before = store();
    home.forEach(Machine::cutPower);
    home.subList(0, 2).forEach(Machine::wipe);
    assertEquals(before.epoch(), firstAcknowledged().epoch());
  }

  /** Some of its syncs fail, and in some rounds they are those that would stamp its folder anew. */
  @Test
  void soDoesACopyThatHasJoinedBesideOneLostDisk() {
    begin(3);
    var before = store();
    var copy = home.getLast();
    for (int round = 0; round < 10; round++) {
      copy.restore(copy.kill().snapshot()).disk.volume.syncFailureRate = 0.3;
      world.runUntil("it starts", () -> copy.start().isUp());
      var log = copy.logs.get(topic.lane(world.topology));
      world.runUntil("it joins", () -> log.hardState().joinToken() > 0 && log.isHardStateSynced());
      copy.disk.volume.syncFailureRate = 0;

      home.forEach(Machine::cutPower);
      home.getFirst().wipe();

      assertEquals(before.epoch(), firstAcknowledged().epoch());
      world.settle();
    }
  }

  @Test
  void anEmptyMajorityChangesItAndKeepsTheEventsThatAreLeft() {
    begin(3);
    var kept = store();
    home.getFirst().kill();
    world.runFor(ofSeconds(2)).publish(home.getLast(), topic);
    world.judge.historyIsLost = true;
    home.subList(1, 3).forEach(Machine::wipe);
    var first = firstAcknowledged();
    assertNotEquals(kept.epoch(), first.epoch());
    assertEquals(kept.seq() + 1, first.seq());
  }

  @Test
  void theLastCopyKeepsTheLeadWhileTheOthersTakeSecondsToFetchIt() {
    beginWithLittleMemory();
    world.runFor(ofSeconds(60));
    var kept = store();
    var lane = topic.lane(world.topology);
    long electionsBefore = world.group(home.getFirst(), lane).elections();
    world.judge.historyIsLost = true;
    home.subList(1, 3).forEach(Machine::wipe);
    home.forEach(Machine::start);
    home.forEach(
        from ->
            home.forEach(to -> world.wires.path(from, to).extraNanos = ofMillis(170).toNanos()));
    world.runFor(ofSeconds(15));

    assertEquals(electionsBefore + 1, world.group(home.getFirst(), lane).elections());
    assertEquals(kept.seq() + 1, firstAcknowledged().seq());
  }

  @Test
  void aMajorityThatIsEmptyOrVouchedGoneChangesIt() {
    begin(3);
    var before = store();
    world.judge.historyIsLost = true;
    home.forEach(Machine::cutPower);
    home.getFirst().start();
    home.get(1).wipe().start();
    world.runFor(ofSeconds(5));
    assertTrue(home.get(1).process.report().notReady().contains("lisbon-3"));
    var vouch = new Change.Vouch(List.of(home.getLast().id), true);
    home.subList(0, 2).forEach(it -> assertEquals(Optional.empty(), it.process.change(vouch)));
    world.runFor(ofSeconds(1));
    assertNotEquals(before.epoch(), store().epoch());
  }

  @Test
  void aHomeRestoredFromBackupsChangesItWithNobodyToTellIt() {
    assertGoingBackChangesTheEpoch(1, Machine::restore);
    assertGoingBackChangesTheEpoch(3, Machine::restore);
  }

  @Test
  void soDoesOneWhoseCopiesRebootBeforeTheyMeet() {
    assertGoingBackChangesTheEpoch(
        3,
        (machine, snapshot) -> {
          home.forEach(Machine::kill);
          machine.restore(snapshot).start();
          world.runFor(ofSeconds(5));
          assertNotNull(machine.process.report().notReady(), "a copy serves nothing meanwhile");
          machine.cutPower();
        });
  }

  @Test
  void aSoundReplicaThatStartsBesideSlowCopiesWaitsForTheNewEpoch() {
    begin(3);
    var old = store().epoch();
    world.judge.historyIsLost = true;
    home.forEach(Machine::kill);
    var copies = home.subList(1, 3);
    for (var copy : copies) copy.restore(copy.snapshot());
    home.getFirst().start();
    world.runFor(ofSeconds(2));

    var mends = copies.stream().map(Machine::start).map(Machine::hangDisk).toList();

    assertNoneServes(old, ofSeconds(10));
    mends.forEach(Runnable::run);
    world.settle();
  }

  @Test
  void soDoesACopyThatIsCutOffBeforeItsNeighboursHaveStoredThatEpoch() {
    begin(3);
    var old = store().epoch();
    var lane = topic.lane(world.topology);
    world.runFor(ofSeconds(1)).judge.historyIsLost = true;
    for (var copy : home) copy.restore(copy.kill().snapshot());
    home.forEach(Machine::start);
    world.time.run(ofSeconds(10).toNanos(), () -> !world.leaders(lane).isEmpty());

    var mend = world.isolate(world.leaders(lane));

    assertNoneServes(old, ofSeconds(10));
    mend.run();
    world.settle();
  }

  private void assertNoneServes(Epoch old, Duration during) {
    var lane = topic.lane(world.topology);
    for (long millis = 0; millis < during.toMillis(); millis += 10) {
      world.runFor(ofMillis(10));
      for (var machine : home) {
        if (machine.process.report().notReady() == null)
          assertNotEquals(old, machine.process.lane(lane).committed().epoch(), machine + "");
      }
    }
  }

  @Test
  void soDoesOneWhoseMachinesWereReverted() {
    assertGoingBackChangesTheEpoch(3, Machine::revert);
  }

  private void assertGoingBackChangesTheEpoch(
      int replicas, BiConsumer<Machine, Machine.Snapshot> goBack) {
    begin(replicas);
    var kept = store();
    world.runFor(ofSeconds(1));
    var snapshots = home.stream().map(Machine::snapshot).toList();
    store();
    world.judge.historyIsLost = true;
    for (int i = 0; i < replicas; i++) goBack.accept(home.get(i), snapshots.get(i));
    var first = firstAcknowledged();
    assertNotEquals(kept.epoch(), first.epoch());
    assertEquals(kept.seq() + 1, first.seq());
  }

  @Test
  void aCopyWithItsMarkerDoesNotVoteWhileTheOtherHolderIsDown() {
    assertOneGoingBackLosesNothing(Machine::restore);
    assertOneGoingBackLosesNothing(Machine::revert);
  }

  private void assertOneGoingBackLosesNothing(BiConsumer<Machine, Machine.Snapshot> goBack) {
    begin(3);
    var snapshot = home.get(1).snapshot();
    home.getLast().kill();
    world.runFor(ofSeconds(1)); // It may have led.
    var acknowledged = store();
    home.getFirst().kill();
    goBack.accept(home.get(1), snapshot);
    home.subList(1, 3).forEach(Machine::start);
    world.runFor(ofSeconds(5));
    assertEquals(Outcome.Refused.HOME_UNREACHABLE, world.publish(home.getLast(), topic));
    assertEquals(new Cursor(acknowledged.epoch(), acknowledged.seq() + 1), firstAcknowledged());
  }

  @Test
  void anotherRegionIsAskedBeforeAnythingIsAcknowledged() {
    begin(3, 3, 3);
    var snapshots = home.stream().map(Machine::snapshot).toList();
    var lost = store();
    world.runFor(ofSeconds(1)).judge.historyIsLost = true;
    world.isolate(world.in(1));
    world.in(2).getFirst().cutPower();
    world.in(2).get(1).wipe().start();
    for (var far : world.in(2))
      home.forEach(it -> world.wires.path(far, it).extraNanos = ofMillis(300).toNanos());
    for (int i = 0; i < home.size(); i++) home.get(i).cutPower().restoreBlocks(snapshots.get(i));
    assertNotEquals(lost.epoch(), firstAcknowledged().epoch());
  }

  /** The first answer is enough for the fence, but only the slower region knows of the loss. */
  @Test
  void evenIfARegionThatMissedTheLostEventAnswersFirst() {
    begin(3, 1, 1);
    var snapshots = home.stream().map(Machine::snapshot).toList();
    world.cut(world.in(1), world.in(2));
    var mend = world.cut(world.in(1), home);
    var lost = store();
    world.runFor(ofSeconds(1)).judge.historyIsLost = true;
    var slow = world.in(2).getFirst();
    home.forEach(it -> world.wires.path(slow, it).extraNanos = ofMillis(600).toNanos());
    for (int i = 0; i < home.size(); i++) home.get(i).cutPower().restoreBlocks(snapshots.get(i));
    mend.run();

    assertNotEquals(lost.epoch(), firstAcknowledged().epoch());
  }

  @Test
  void aReplicaFromBeforeTheLossStartsOverHoweverFarBehindItIs() {
    beginWithLittleMemory();
    world.runFor(ofSeconds(3));
    var beforeTheLoss = home.getLast().snapshot();
    world.judge.historyIsLost = true;
    home.forEach(Machine::wipe);
    world.settle().runFor(ofSeconds(30));
    home.getLast().restore(beforeTheLoss);
    world.settle();
    var lane = world.topology.lanes().getFirst();
    assertEquals(1, home.stream().map(it -> it.logs.get(lane).last().epoch()).distinct().count());
  }

  /** After a power cut nobody knows that the new epoch's first entry had committed. */
  @Test
  void norAreItsEntriesCopiedOverTheStartOfTheNewHistory() {
    begin(3);
    var lane = world.topology.lanes().getFirst();
    var beforeTheLoss = home.getLast().snapshot();
    world.judge.excuseLoss(lane.home());
    home.forEach(machine -> machine.wipe().start());
    assertTrue(
        world.time.run(
            ofSeconds(5).toNanos(),
            () -> home.stream().allMatch(it -> it.logs.get(lane).committedThrough() == 1)));
    assertNewEpochOutlastsAPowerCutBeside(beforeTheLoss);
  }

  /** Both histories come from one formation, so only their terms tell them apart. */
  @Test
  void norOverTheStartOfAnEpochThatBeganOnBackups() {
    begin(3);
    var lane = world.topology.lanes().getFirst();
    var backups = home.stream().map(Machine::snapshot).toList();
    var backupEpoch = store().epoch();
    world.runFor(ofSeconds(3)).judge.excuseLoss(lane.home());
    var beforeTheLoss = home.getLast().snapshot();
    home.forEach(machine -> machine.restore(backups.get(machine.number)));
    home.forEach(Machine::start);
    assertTrue(
        world.time.run(
            ofSeconds(5).toNanos(),
            () ->
                home.stream()
                    .map(it -> it.process.lane(lane).committed().epoch())
                    .noneMatch(backupEpoch::equals)));
    assertNewEpochOutlastsAPowerCutBeside(beforeTheLoss);
  }

  private void assertNewEpochOutlastsAPowerCutBeside(Machine.Snapshot beforeTheLoss) {
    var lane = world.topology.lanes().getFirst();
    var epoch = home.getFirst().logs.get(lane).last().epoch();
    home.forEach(Machine::cutPower);

    home.getLast().restore(beforeTheLoss).start();
    for (var other : home.subList(0, 2)) {
      other.start();
      world.runFor(ofSeconds(3));
      other.kill();
    }

    assertEquals(epoch, firstAcknowledged().epoch());
  }

  @Test
  void amongBackupsTheLatestRecoveryWinsOverMoreElections() {
    begin(3);
    var early = home.stream().map(Machine::snapshot).toList();
    for (int round = 0; round < 5; round++) {
      home.forEach(Machine::kill);
      world.settle();
    }
    var afterElections = home.getLast().snapshot();
    world.judge.historyIsLost = true;
    home.forEach(machine -> machine.restore(early.get(machine.number)));
    for (int i = 0; i < 20; i++) firstAcknowledged();
    var acknowledged = firstAcknowledged();
    world.runFor(ofSeconds(1));

    home.forEach(machine -> machine.restore(machine.snapshot()));
    home.getLast().restore(afterElections);

    assertTrue(firstAcknowledged().seq() > acknowledged.seq());
  }

  @Test
  void norDoesItsHigherTermWinARecoveryFromTheNewHistory() {
    begin(3);
    for (int round = 0; round < 3; round++) {
      home.forEach(Machine::kill);
      world.settle();
    }
    var beforeTheLoss = home.getLast().snapshot();
    world.judge.historyIsLost = true;
    home.forEach(Machine::wipe);
    var acknowledged = firstAcknowledged();
    world.settle();
    home.forEach(Machine::cutPower);
    var stray = home.getLast().restoreBlocks(beforeTheLoss);
    home.forEach(Machine::start);
    world.runFor(ofSeconds(20));
    assertTrue(stray.process.report().notReady().contains("its folder is a stray"));
    stray.wipe();
    var next = firstAcknowledged();
    assertEquals(acknowledged.epoch(), next.epoch());
    assertTrue(next.seq() > acknowledged.seq());
  }

  @Test
  @KnownBug("stray-holds-up-a-recovery")
  void twoSoundReplicasRecoverBesideABlockSnapshotOfALostHistory() {
    begin(3);
    var beforeTheLoss = home.getLast().snapshot();
    world.judge.historyIsLost = true;
    home.forEach(Machine::wipe);
    var acknowledged = firstAcknowledged();
    world.settle().machines.forEach(Machine::cutPower);

    home.getLast().restoreBlocks(beforeTheLoss);

    assertEquals(acknowledged.epoch(), firstAcknowledged().epoch());
  }
}
