package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.base.topic.Cursor;
import lantern.sim.Machine;
import lantern.sim.Orders;
import lantern.sim.Replacement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and images from before a home was replaced. */
class RestoredLifeTest extends LostHome {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupOnTheOldMachinesWithTheOldFileIsFenced(boolean isMarked) {
    create(3, 1);
    var oldFile = world.topology.copy();
    loseAndReplace(true);

    old.forEach(it -> (isMarked ? it.mark() : it.restore(it.snapshot())).start());

    assertFencedForGood(old);
    assertUndisturbedFor(ofSeconds(2));
    far.getFirst().kill().takeFile(oldFile, old);
    far.getFirst().start();
    world.runFor(ofSeconds(15));
    assertFencedForGood(old);
  }

  @Test
  void aMarkedBackupGivesWayOnOneNewMachine() {
    create(3, 1);
    var backup = old.getFirst().snapshot();
    var fresh = loseAndReplace(true).fresh;
    var before = store(far.getFirst());

    fresh.getFirst().restore(backup).mark().start();

    world.settle();
    assertEquals(after(before), store(fresh.getFirst()));
  }

  @Test
  void aMarkedBackupIsRestoredInPlaceOfTheNewHome() {
    var kept = restoreInPlaceOfTheNewHome();

    assertRestoredAndTheOldMachinesFenced(kept);
  }

  @Test
  void evenIfItsFirstProcessLosesPowerAsItStarts() {
    var kept = restoreInPlaceOfTheNewHome();

    world.in(home).getFirst().start().cutPower();

    assertRestoredAndTheOldMachinesFenced(kept);
  }

  @Test
  void evenIfItsDiskFailsItsFirstStart() {
    var kept = restoreInPlaceOfTheNewHome();
    var restored = world.in(home).getFirst();

    restored.disk.volume.syncFailureRate = 1;
    restored.start().kill();
    restored.disk.volume.syncFailureRate = 0;

    assertRestoredAndTheOldMachinesFenced(kept);
  }

  @Test
  void evenIfItFirstMeetsARegionThatMissedTheOrder() {
    create(3, 1, 1);
    var kept = store(far.getFirst());
    var backup = old.getFirst().kill().snapshot();
    var stale = world.in(2).getFirst().kill();
    old.forEach(Machine::cutPower);
    var replacement = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    replacement.form().fresh.forEach(Machine::wipe);
    far.forEach(Machine::kill);

    replacement.fresh.getFirst().restore(backup).mark();
    replacement.fresh.forEach(Machine::start);
    stale.start();
    world.runFor(ofSeconds(15));

    stale.takeNewFile();
    far.forEach(Machine::start);
    assertRestoredAndTheOldMachinesFenced(kept);
  }

  @Test
  void evenIfEveryOtherRegionHasLostItsFolders() {
    var kept = restoreInPlaceOfTheNewHome();
    world.judge.excuseLoss(far.getFirst().region);

    far.forEach(it -> it.wipe().start());

    assertRestoredAndTheOldMachinesFenced(kept);
  }

  @Test
  void itWaitsOutOfReachUnlessItIsToldNotTo() {
    var kept = restoreInPlaceOfTheNewHome();
    var fresh = world.in(home);
    var mend = world.isolate(fresh);
    fresh.forEach(Machine::start);
    assertNothingIsStoredThrough(fresh.getLast());

    world.orders.give(Orders.Kind.UNCONFIRMED, fresh);
    var restored = store(fresh.getLast());

    assertEquals(kept.seq() + 1, restored.seq());
    fresh.forEach(it -> it.kill().start());
    mend.run();
    assertEquals(after(restored), store(far.getFirst()));
  }

  /** Its log is long, so one that copies it holds only the first life's entries for a while. */
  @Test
  void aNewcomerJoinsTheRestoredHome() {
    var kept = restoreInPlaceOfTheNewHome();
    assertRestoredAndTheOldMachinesFenced(kept);

    var newcomer = world.in(home).getLast().wipe();
    for (var neighbour : world.in(home))
      world.wires.path(neighbour, newcomer).extraNanos = ofMillis(50).toNanos();

    world.settle();
    assertFalse(isFenced(newcomer));
  }

  /** The first new machine gets the backup, and the others are emptied. None is started. */
  private Cursor restoreInPlaceOfTheNewHome() {
    create(3, 1);
    for (int i = 0; i < 40; i++)
      world.publish(old.getFirst(), List.of(world.author.noise(topic, 50_000)));
    var kept = store(far.getFirst());
    var backup = old.getFirst().kill().snapshot();
    var fresh = loseAndReplace(true).fresh;
    fresh.forEach(Machine::wipe);
    fresh.getFirst().restore(backup).mark();
    return kept;
  }

  private void assertRestoredAndTheOldMachinesFenced(Cursor kept) {
    var fresh = world.in(home);
    fresh.forEach(Machine::start);
    var restored = store(fresh.getLast());
    assertNotEquals(kept.epoch(), restored.epoch());
    assertEquals(kept.seq() + 1, restored.seq());
    world.settle();

    old.forEach(Machine::start);
    assertUndisturbedFor(PROMISED);
    assertFencedForGood(old);
    var mend = world.isolate(fresh);
    fresh.forEach(it -> it.kill().start());
    store(fresh.getFirst());
    mend.run();
  }

  @Test
  void aRestoreOntoNewMachinesFencesTheOldOnes() {
    create(3, 1);
    var kept = store(far.getFirst());
    var backup = old.getFirst().kill().snapshot();
    old.forEach(Machine::cutPower);

    var replacement = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    replacement.fresh.getFirst().restore(backup).mark();

    assertRestoredAndTheOldMachinesFenced(kept);
  }

  /** The way back from a replacement: the number is raised again, and the folders are marked. */
  @Test
  void fencedFoldersLoseNothingUnderTheNextNumber() {
    create(3, 1);
    var kept = store(far.getFirst());
    var second = loseAndReplace(true).fresh;
    old.forEach(Machine::start);
    assertFencedForGood(old);
    var folders = old.stream().map(it -> it.kill().snapshot()).toList();
    second.forEach(Machine::kill);

    var third = new Replacement(world, home, true).fresh;
    far.forEach(Machine::takeNewFile);
    for (int i = 0; i < third.size(); i++) third.get(i).restoreBlocks(folders.get(i)).mark();

    assertRestoredAndTheOldMachinesFenced(kept);
    second.forEach(Machine::start);
    assertFencedForGood(second);
  }

  @Test
  void oldFoldersUnderTheNewFileAreFencedWithNoRegionInReach() {
    create(3, 1);
    loseAndReplace(true);
    world.isolate(old);

    old.forEach(it -> it.takeFile(world.topology, old));
    old.forEach(Machine::start);

    assertFencedInTime(old);
  }

  @Test
  void aFolderOfTheNewLifeRefusesTheOldFile() {
    create(3, 1);
    var oldFile = world.topology.copy();
    var machine = loseAndReplace(true).fresh.getFirst();

    machine.kill().takeFile(oldFile, old);

    assertFalse(machine.start().isUp());
  }

  @ParameterizedTest
  @ValueSource(strings = {"copied", "by blocks", "reverted"})
  void anOldFolderThatIsNotMarkedStaysFencedOnANewMachine(String how) {
    create(3, 1);
    var image = old.getFirst().kill().snapshot();
    var machine = loseAndReplace(true).fresh.getFirst().cutPower();
    var before = store(far.getFirst());

    switch (how) {
      case "copied" -> machine.restore(image);
      case "by blocks" -> machine.restoreBlocks(image);
      default -> machine.revert(image);
    }

    assertFencedInTime(List.of(machine.start()));
    assertFencedInTime(List.of(machine));
    machine.mark().start();
    assertEquals(after(before), store(machine));
    world.settle();
  }

  /** As when the new home's names are pointed back at the old machines. */
  @Test
  void soDoOldFoldersThatHaveBegunANewEpoch() {
    create(3, 1);
    var fresh = loseAndReplace(true).fresh;
    var images = imagesInANewEpoch();
    fresh.forEach(Machine::cutPower);

    for (int i = 0; i < fresh.size(); i++) fresh.get(i).restoreBlocks(images.get(i)).start();

    assertFencedInTime(fresh);
    world.runFor(PROMISED);
    fresh.forEach(it -> assertTrue(isFenced(it)));
  }

  /** Their history has the later term, and they are most of the listed machines. */
  @Test
  void oldFoldersBesideANewMachineNeverLead() {
    create(3, 1);
    var fresh = loseAndReplace(true).fresh;
    var images = imagesInANewEpoch();

    fresh.forEach(Machine::kill);
    var reverted = fresh.subList(0, 2);
    for (int i = 0; i < reverted.size(); i++) reverted.get(i).revert(images.get(i));
    fresh.getLast().wipe();
    fresh.forEach(Machine::start);

    assertNothingIsStoredThrough(reverted.getFirst());
    assertFencedInTime(reverted);
  }

  private List<Machine.Snapshot> imagesInANewEpoch() {
    world.isolate(old);
    old.forEach(it -> it.revert(it.snapshot()));
    old.forEach(Machine::start);
    store(old.getFirst());
    return old.stream().map(it -> it.kill().snapshot()).toList();
  }
}
