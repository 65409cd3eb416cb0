package lantern.sim.history;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.replication.fence.OldMachine;
import lantern.sim.GatewayHost;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Replacement;
import lantern.sim.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The old machines of a replaced home come back. */
class ReplacedHomeTest extends LostHome {
  private Set<OldMachine.State> statesSeenFrom(List<Machine> region) {
    var seen = region.stream().flatMap(it -> it.process.report().oldMachines().stream()).toList();
    assertEquals(
        old.stream().map(it -> it.id).collect(toSet()),
        seen.stream().map(OldMachine::id).collect(toSet()));
    return seen.stream().map(OldMachine::state).collect(toSet());
  }

  private Runnable lose(String how) {
    switch (how) {
      case "paused" -> old.forEach(it -> it.process.pause());
      case "killed" -> old.forEach(Machine::kill);
      case "rebooted" -> old.forEach(Machine::cutPower);
      default -> {
        return world.isolate(old);
      }
    }
    return () -> old.forEach(how.equals("paused") ? it -> it.process.resume() : Machine::start);
  }

  @ParameterizedTest
  @CsvSource({
    "paused, true, false", "paused, true, true", "paused, false, false",
    "killed, true, false", "killed, true, true", "killed, false, false",
    "rebooted, true, false", "rebooted, true, true", "rebooted, false, false",
    "cut, true, false", "cut, true, true", "cut, false, false"
  })
  void oldMachinesThatReturnAreFencedAndDisturbNothing(
      String how, boolean keepsIds, boolean haveNewFile) {
    create(3, 3);
    var viewer = world.view(List.of(topic), far);
    world.runFor(ofSeconds(1));
    var comeBack = lose(how);
    replace(keepsIds);

    if (haveNewFile) old.forEach(Machine::takeNewFile);
    comeBack.run();
    assertUndisturbedFor(PROMISED.minusSeconds(1));

    old.forEach(it -> assertTrue(isFenced(it)));
    assertFencedInTime(old);
    assertEquals(Set.of(OldMachine.State.FENCED), statesSeenFrom(far));
    world.settle();
    assertEquals(1, viewer.resets.size());
  }

  @Test
  void aSoleVoterThatWakesStopsThoughItNeedsNoPeer() {
    create(1, 1);
    var wake = lose("paused");
    replace(true);

    wake.run();

    assertFencedInTime(old);
  }

  /** Its disk is slow, so entries that it has copied from a neighbour wait in memory. */
  @Test
  void oneThatIsCatchingUpCommitsNoMore() {
    for (int millis : List.of(5, 7, 11, 13, 17, 19)) {
      fenceWhileItCopies(millis, false);
      fenceWhileItCopies(millis, true);
    }
  }

  private void fenceWhileItCopies(int syncMillis, boolean isCutOff) {
    create(new Settings(List.of(3, 1), 2, Settings.of().retention(), true, true, false));
    var behind = old.getLast().kill();
    world.isolate(old);
    store(old.getFirst());
    for (int i = 0; i < 400; i++)
      world.publish(old.getFirst(), List.of(world.author.noise(topic, 5_000)));
    replace(true);
    behind.syncNanos = ofMillis(syncMillis).toNanos();
    long first = endOfLog(behind.start());
    world.runUntil("it copies", () -> endOfLog(behind) != first);
    // It hangs up only on a neighbour that speaks, and that alone would end the copy.
    if (isCutOff) world.isolate(List.of(behind));

    behind.ownFile = world.topology;
    behind.relist();
    world.time.run(PROMISED.toNanos(), () -> isFenced(behind));
    long before = endOfLog(behind);
    world.runFor(PROMISED);

    assertEquals(before, endOfLog(behind));
    assertNotEquals(before, endOfLog(old.getFirst()));
    world.close();
  }

  @Test
  void afterARebootTheyAcknowledgeNothingAndWriteNothing() {
    create(3, 3);
    loseAndReplace(true);

    assertTheyStartAndWriteNothing();
  }

  /** A virtual machine that was suspended for long looks like one that was reverted. */
  @Test
  void oldMachinesThatLookRestoredAreFencedBeforeTheyRecover() {
    create(3, 1);
    loseAndReplace(true);
    for (var machine : old) {
      world.wires.path(machine, far.getFirst()).delayNanos = ofMillis(300).toNanos();
      world.wires.path(far.getFirst(), machine).delayNanos = ofMillis(300).toNanos();
    }

    old.forEach(it -> it.revert(it.snapshot()));

    assertTheyStartAndWriteNothing();
    assertFencedInTime(old);
  }

  private void assertTheyStartAndWriteNothing() {
    old.forEach(Machine::start);
    var before = old.stream().map(this::endOfLog).toList();
    for (int i = 0; i < 100; i++) {
      assertInstanceOf(Outcome.Refused.class, world.publish(world.any(old), topic));
      world.runFor(ofMillis(50));
    }

    assertEquals(before, old.stream().map(this::endOfLog).toList());
  }

  private long endOfLog(Machine machine) {
    return machine.logs.get(topic.lane(world.topology)).last().chain();
  }

  @Test
  void theFenceOutlastsARestartOutOfReach() {
    create(3, 1);
    loseAndReplace(true);
    old.forEach(Machine::start);
    assertFencedInTime(old);

    world.isolate(old);
    old.forEach(it -> it.cutPower().start());

    old.forEach(it -> assertTrue(isFenced(it)));
    assertFencedInTime(old);
  }

  @Test
  void andAFailedReadOfItsRecord() {
    fenceAndIsolateTheOldMachines();

    for (var machine : old) {
      var volume = machine.kill().disk.volume;
      volume.readError = file -> file.startsWith("life") ? new IOException("I/O error") : null;
      assertFalse(machine.start().isUp());
      volume.readError = _ -> null;
    }

    old.forEach(Machine::start);
    assertFencedForGood(old);
  }

  @Test
  void andAMoveOfTheirFolders() {
    fenceAndIsolateTheOldMachines();

    old.forEach(it -> it.restore(it.kill().snapshot()).start());

    assertFencedForGood(old);
  }

  @Test
  void andAMarkUnderTheOldFile() {
    fenceAndIsolateTheOldMachines();

    old.forEach(it -> it.mark().start());

    assertFencedForGood(old);
  }

  @Test
  void andTheLossOfTheirLogs() {
    fenceAndIsolateTheOldMachines();

    old.forEach(ReplacedHomeTest::killAndDeleteLogs);
    old.forEach(Machine::start);

    assertFencedForGood(old);
  }

  private void fenceAndIsolateTheOldMachines() {
    create(3, 1);
    loseAndReplace(true);
    old.forEach(Machine::start);
    assertFencedForGood(old);
    world.isolate(old);
  }

  @Test
  void anOldMachineIsFencedOnAnEmptyFolderToo() {
    create(3, 1);
    world.wires.answersCallers = true;
    loseAndReplace(true);

    old.forEach(it -> it.wipe().start());

    assertUndisturbedFor(PROMISED);
    assertFencedForGood(old);
  }

  @Test
  void theFenceOutlastsARollbackOfAnotherRegionsFile() {
    rollTheFileBack(true, true, false);
    putTheFileRight();
  }

  @Test
  void evenIfTheOldFoldersAreStillSuspect() {
    rollTheFileBack(true, false, false);
    putTheFileRight();
  }

  @Test
  void evenIfThatRegionRestartsWithTheOldFile() {
    rollTheFileBack(true, true, true);
    putTheFileRight();
  }

  @Test
  void evenIfTheOldFileHasOtherIds() {
    rollTheFileBack(false, true, false);
  }

  @Test
  @KnownBug("unlisted-sender-sends-twice")
  void nothingCrossesTwiceOnceAFileWithOtherIdsIsPutRight() {
    rollTheFileBack(false, true, false);
    putTheFileRight();
  }

  /** The old folders look like restored backups: they are suspect, or recovered out of reach. */
  private void rollTheFileBack(boolean keepsIds, boolean haveRecovered, boolean restartsIt) {
    create(3, 1);
    var oldFile = world.topology.copy();
    loseAndReplace(keepsIds);
    Runnable mend = haveRecovered ? world.isolate(old) : () -> {};
    old.forEach(it -> it.revert(it.snapshot()));
    old.forEach(Machine::start);
    world.runFor(ofSeconds(10));
    mend.run();
    assertFencedForGood(old);

    far.getFirst().takeFile(oldFile, old);
    if (restartsIt) far.getFirst().kill().start();
    world.runFor(ofSeconds(15));
    assertFencedForGood(old);
  }

  private void putTheFileRight() {
    far.getFirst().takeNewFile();

    assertFencedForGood(old);
    assertUndisturbedFor(ofSeconds(2));
  }

  @Test
  void aRunningReplicaRefusesAFileThatLowersTheNumber() {
    create(3, 1);
    var oldFile = world.topology.copy();
    loseAndReplace(true);

    far.getFirst().takeFile(oldFile, old);
    old.forEach(Machine::start);

    assertTrue(far.getFirst().refusesItsFile());
    assertUndisturbedFor(PROMISED);
    assertFencedForGood(old);
  }

  @Test
  void oneThatRestartsOnThatFileStillFencesThemWhileTheNewHomeCallsIt() {
    create(3, 1);
    var oldFile = world.topology.copy();
    loseAndReplace(true);
    far.getFirst().kill().takeFile(oldFile, old);
    far.getFirst().start();
    world.runFor(PROMISED);

    old.forEach(Machine::start);

    assertFencedInTime(old);
  }

  @ParameterizedTest
  @CsvSource({"1, true, false", "1, true, true", "1, false, true", "5, false, false"})
  void andWhileTheNewHomeIsDown(int replicas, boolean keepsIds, boolean reboots) {
    create(3, replicas);
    var oldFile = world.topology.copy();
    loseAndReplace(keepsIds).fresh.forEach(Machine::kill);
    far.forEach(it -> (reboots ? it.cutPower() : it.kill()).takeFile(oldFile, old));
    far.forEach(Machine::start);
    world.runFor(ofSeconds(10));

    old.forEach(Machine::start);

    assertFencedForGood(old);
  }

  @Test
  void aRegionOfThreeRemembersThroughARebootOnThatFile() {
    andWhileTheNewHomeIsDown(3, true, true);
  }

  @Test
  void oneThatRestartsOnThatFilePassesNoPublishToUnfencedOldMachines() {
    create(3, 1);
    var oldFile = world.topology.copy();
    loseAndReplace(true).fresh.forEach(Machine::kill);
    var viewer = world.view(List.of(topic), far);

    far.getFirst().kill().takeFile(oldFile, old);
    far.getFirst().start();
    old.forEach(Machine::start);

    assertNothingIsStoredThrough(far.getFirst());
    assertEquals(List.of(), viewer.resets);
  }

  /** Its neighbours are down, so it has only its log to go by. */
  @Test
  void norDoesOneThatRestartsAlone() {
    create(3, 3);
    var oldFile = world.topology.copy();
    loseAndReplace(true).fresh.forEach(Machine::kill);
    far.forEach(it -> it.kill().takeFile(oldFile, old));

    far.getFirst().start();
    old.forEach(Machine::start);

    assertNothingIsStoredThrough(far.getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"rebooted", "moved", "restored", "emptied", "logs deleted"})
  void aRegionStillKnowsWhateverBefallsItsFoldersWhileTheNewHomeIsDown(String how) {
    create(3, 1);
    var witness = far.getFirst();
    var backup = witness.snapshot();
    loseAndReplace(true).fresh.forEach(Machine::kill);
    world.judge.excuseLoss(witness.region);
    world.orders.areWaived = false;

    switch (how) {
      case "rebooted" -> witness.cutPower();
      case "moved" -> witness.restore(witness.kill().snapshot());
      case "restored" -> witness.restore(backup).mark();
      case "emptied" -> witness.wipe();
      default -> killAndDeleteLogs(witness);
    }
    witness.start();
    old.forEach(Machine::start);

    assertNothingIsStoredThrough(witness);
    assertFencedForGood(old);
  }

  /** Only its config file tells it, and no neighbour or log agrees. */
  @Test
  void soDoesOneThatNeverMetTheNewHome() {
    create(3, 1);
    old.forEach(Machine::cutPower);
    new Replacement(world, home, true);
    far.getFirst().kill().takeNewFile();

    far.getFirst().start();
    old.forEach(Machine::start);

    assertNothingIsStoredThrough(far.getFirst());
    assertFencedForGood(old);
  }

  /** Its recovery waits for the third replica. */
  @Test
  void soDoesARestoredOneThatHasYetToRecover() {
    create(3, 3);
    loseAndReplace(true).fresh.forEach(Machine::cutPower);
    world.judge.excuseLoss(far.getFirst().region);
    far.forEach(it -> it.restore(it.kill().snapshot()));

    far.subList(0, 2).forEach(Machine::start);
    old.forEach(Machine::start);

    assertFencedForGood(old);
  }

  private static void killAndDeleteLogs(Machine machine) {
    var volume = machine.kill().disk.volume;
    volume.paths().stream()
        .filter(file -> file.endsWith(".log") || file.startsWith("lanes/journal"))
        .forEach(volume::unlink);
    machine.wasHarmed = true;
  }

  @Test
  void oneOldMachineThatReachesARegionTellsItsNeighbours() {
    create(3, 1);
    loseAndReplace(true);
    world.cut(old.subList(1, 3), far);

    old.forEach(Machine::start);

    assertFencedInTime(old);
  }

  @Test
  void theirGatewaysAndViewersAreSentAway() {
    create(3, 1);
    var gateway = world.addGateway(home);
    var viewer = world.view(List.of(topic), List.of(gateway));
    world.settle();
    var mend = world.isolate(old);
    var replacement = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    replacement.form();
    world.runFor(ofSeconds(5));
    assertTrue(gateway.running().isReady());

    mend.run();
    world.runFor(PROMISED);

    assertTrue(gateway.running().upstream().isFenced());
    assertFalse(gateway.running().isReady());
    gateway.takeNewFile();
    world.settle();
    assertEquals(1, viewer.resets.size());
  }

  @Test
  void aGatewayThatHasMovedToTheNewHomeKeepsNoOldSpare() {
    create(3, 1);
    var gateway = world.addGateway(home);
    world.settle().runFor(ofSeconds(10)).isolate(old);
    var replacement = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    replacement.form();
    var epoch = store(far.getFirst()).epoch();
    gateway.takeNewFile();
    ((Machine) usedBy(gateway)).kill();
    world.runUntil("it has moved", () -> replacement.fresh.contains(usedBy(gateway)));

    replacement.fresh.forEach(Machine::kill);
    world.runFor(ofSeconds(2));

    assertInstanceOf(Outcome.Refused.class, world.publish(gateway, topic));
    replacement.fresh.forEach(Machine::start);
    assertEquals(epoch, store(gateway).epoch());
  }

  /** By its link, since an old machine and a new one share each id. */
  private static Host usedBy(GatewayHost gateway) {
    var id = gateway.report().replica().orElse(null);
    var ends = gateway.running().ends.stream().filter(it -> it.remote.id.equals(id));
    return ends.map(it -> it.remote).findFirst().orElse(gateway);
  }

  @Test
  void aHomeThatIsHeardWorkingIsReplacedOnlyOnceItStops() {
    create(3, 3);
    var before = store(far.getFirst());
    var replacement = new Replacement(world, home, true);
    replacement.others().forEach(Host::takeNewFile);
    replacement.fresh.forEach(Machine::start);
    replacement.order();
    world.runFor(ofSeconds(20));
    assertFalse(replacement.hasFormed());
    assertEquals(after(before), store(far.getFirst()));

    old.forEach(Machine::kill);

    assertNotEquals(before.epoch(), store(far.getFirst()).epoch());
    old.forEach(Machine::start);
    assertFencedForGood(old);
  }

  @Test
  void orOnceAnotherRegionRestartsWithTheFile() {
    create(3, 1);
    var replacement = new Replacement(world, home, true);
    far.forEach(it -> it.kill().takeNewFile());

    far.forEach(Machine::start);
    replacement.form();

    assertFencedForGood(old);
    assertUndisturbedFor(ofSeconds(2));
  }

  /** The new home's clock would call it the older one. */
  @Test
  void aRegionThatWasAwayDuringTheOrderFencesThemThoughTheNewClocksAreSlow() {
    create(3, 1);
    world.machines.forEach(Machine::cutPower);
    var replacement = new Replacement(world, home, true).unconfirmed();
    replacement.fresh.forEach(it -> it.wallBehindMillis = ofDays(1).toMillis());
    replacement.carryOut();
    store(far.getFirst().start());

    old.forEach(Machine::start);

    assertFencedForGood(old);
    assertUndisturbedFor(ofSeconds(2));
  }

  @Test
  void aRegionThatMissedTheFileIsToldByAnother() {
    create(3, 1, 1);
    var stale = world.in(2).getFirst();
    old.forEach(Machine::cutPower);
    var replacement = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    replacement.form();
    var cursor = store(far.getFirst());
    var viewer = world.view(List.of(topic), List.of(stale));
    world.runUntil("it has the new epoch", viewer::hasEverything);
    world.cut(old, far);

    old.forEach(Machine::start);

    assertFencedInTime(old);
    assertEquals(cursor.epoch(), store(far.getFirst()).epoch());
    world.runUntil("it goes on", viewer::hasEverything);
  }

  @Test
  void oneThatCannotDialTheNewHomeFencesThemToo() {
    create(3, 1);
    old.forEach(Machine::cutPower);
    var replacement = new Replacement(world, home, true);
    replacement.fresh.forEach(it -> world.wires.path(far.getFirst(), it).hasStaleName = true);
    replacement.carryOut();
    store(far.getFirst());
    world.runFor(ofSeconds(10));

    old.forEach(Machine::start);

    assertFencedInTime(old);
  }

  @Test
  void aSecondReplacementFencesBothEarlierHomes() {
    create(3, 1);
    var second = loseAndReplace(true).fresh;
    loseAndReplace(true);

    var both = Stream.concat(old.stream(), second.stream()).toList();
    both.forEach(Machine::start);

    assertUndisturbedFor(PROMISED);
    assertFencedInTime(both);
  }

  @Test
  void aRegionThatCannotDialASecondReplacementTakesItUpToo() {
    create(3, 1);
    var second = loseAndReplace(true).fresh;
    second.forEach(Machine::cutPower);
    var third = new Replacement(world, home, true);
    third.fresh.forEach(it -> world.wires.path(far.getFirst(), it).hasStaleName = true);
    third.carryOut();
    store(far.getFirst());
    world.runFor(PROMISED);

    second.forEach(Machine::start);

    assertFencedForGood(second);
  }

  @Test
  void aReplacementThatFormsAgainWithNoOrderIsTakenUpByARegionThatIsCutFromIt() {
    create(3, 1, 1);
    var fresh = loseAndReplace(true).fresh;
    world.cut(fresh, far);

    fresh.forEach(Machine::wipe);
    fresh.forEach(Machine::start);

    store(far.getFirst());
  }

  /** The third region missed the last order, and still lists the replacement before it. */
  @Test
  void theNewestHomeGoesOnWhileOnlyAStaleRegionIsInReach() {
    create(3, 1, 1);
    var stale = world.in(2);
    loseAndReplace(true).fresh.forEach(Machine::cutPower);
    stale.forEach(Machine::kill);
    var third = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    third.form();
    var before = store(far.getFirst());
    far.forEach(Machine::kill);
    third.fresh.forEach(it -> it.cutPower().start());

    stale.forEach(Machine::start);
    world.runFor(ofSeconds(30));

    assertEquals(after(before), store(third.fresh.getFirst()));
  }

  @Test
  void oneThatWasFormedOutOfReachLosesNothingToAStaleFile() {
    create(3, 1);
    var second = loseAndReplace(true).fresh;
    var third = new Replacement(world, home, true).unconfirmed();
    var mend = world.cut(third.fresh, far);
    var kept = store(third.form().fresh.getFirst());
    mend.run();
    assertFencedInTime(third.fresh);
    world.runFor(ofSeconds(10));

    second.forEach(Machine::kill);
    far.forEach(Machine::takeNewFile);

    assertEquals(after(kept), store(far.getFirst()));
    second.forEach(Machine::start);
    assertFencedForGood(second);
  }

  @Test
  void oldMachinesThatAreListedAgainBesideTheNewStopNothing() {
    create(3, 1);
    var fresh = loseAndReplace(false).fresh;
    var all = Stream.concat(old.stream(), fresh.stream()).toList();
    fresh.forEach(it -> it.listing(all).relist());

    old.forEach(it -> it.listing(all).start());

    assertUndisturbedFor(PROMISED);
    assertFencedInTime(old);
  }
}
