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

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import lantern.base.peer.Service;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.replication.fence.FenceMemory;
import lantern.replication.fence.OldMachine;
import lantern.replication.fence.Sighting;
import lantern.sim.GatewayHost;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Replacement;
import lantern.sim.Settings;
import lantern.sim.Watcher;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first region is lost and formed again. The judges require that no sound home is fenced. */
class ReplacedHomeTest {
  private static final Duration PROMISED = ofSeconds(5);

  @AutoClose private World world;
  private Region home;
  private List<Machine> old;
  private List<Machine> far;
  private Topic topic;

  private void create(Integer... replicas) {
    world = World.running(Settings.of(replicas), 1);
    old = world.in(0);
    far = world.in(1);
    home = old.getFirst().region;
    topic = world.topicsOf(world.topology.lanes(home).getLast()).getLast();
    store(far.getFirst());
    world.runFor(ofSeconds(1));
  }

  private Replacement replace(boolean keepsIds) {
    var replacement = new Replacement(world, home, keepsIds).carryOut();
    store(far.getFirst());
    world.runFor(ofSeconds(5));
    return replacement;
  }

  private Replacement loseAndReplace(boolean keepsIds) {
    world.in(home).forEach(Machine::cutPower);
    return replace(keepsIds);
  }

  private Cursor store(Host via) {
    return store(via, topic);
  }

  private Cursor store(Host via, Topic in) {
    var stored = new Outcome[1];
    world.runUntil(
        "a publish is stored",
        () -> (stored[0] = world.publish(via, in)) instanceof Outcome.Stored);
    return ((Outcome.Stored) stored[0]).cursor();
  }

  private static boolean isFenced(Machine machine) {
    return machine.process.replica.isFenced();
  }

  private void assertFencedInTime(List<Machine> machines) {
    world.runFor(PROMISED);
    for (var machine : machines) {
      String why = String.valueOf(machine.process.report().notReady());
      assertTrue(why.startsWith("it is fenced"), machine + ": " + why);
      assertInstanceOf(Outcome.Refused.class, world.publish(machine, topic));
    }
  }

  /** They still hold the tenure that was replaced, and do not merely stand aside. */
  private void assertFencedForGood(List<Machine> machines) {
    assertFencedInTime(machines);
    for (var machine : machines) {
      var fence = machine.process.replica.fence();
      assertTrue(fence.isReplaced(fence.shownTenure()), machine + " is not replaced");
    }
  }

  /** Every publish is stored, in one epoch, through the new home and through another region. */
  private void assertUndisturbedFor(Duration duration) {
    var last = store(far.getFirst());
    long endNanos = world.time.nowNanos() + duration.toNanos();
    while (world.time.nowNanos() < endNanos) {
      for (var via : List.of(world.any(world.in(home)), world.any(far))) {
        var stored = assertInstanceOf(Outcome.Stored.class, world.publish(via, topic));
        last = new Cursor(last.epoch(), last.seq() + 1);
        assertEquals(last, stored.cursor());
      }
    }
  }

  private Set<OldMachine.State> statesSeenFrom(Machine machine) {
    var seen = machine.process.report().oldMachines();
    assertEquals(
        old.stream().map(it -> it.id).toList(), seen.stream().map(OldMachine::id).toList());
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
    assertEquals(Set.of(OldMachine.State.SILENT), statesSeenFrom(far.getFirst()));

    if (haveNewFile) old.forEach(Machine::takeNewFile);
    comeBack.run();
    assertUndisturbedFor(PROMISED.minusSeconds(1));

    old.forEach(it -> assertTrue(isFenced(it)));
    assertFencedInTime(old);
    assertEquals(Set.of(OldMachine.State.FENCED), statesSeenFrom(far.getFirst()));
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

  /** The folders are copies, as a restore's are, but they are not at the new home's addresses. */
  @Test
  void aBackupThatIsRestoredOnTheOldMachinesIsNotTakenBack() {
    create(3, 1);
    loseAndReplace(true);

    old.forEach(it -> it.restore(it.snapshot()).start());

    assertFencedForGood(old);
    assertUndisturbedFor(ofSeconds(2));
  }

  @Test
  void norOnceAnOldFileListsThoseMachinesAgain() {
    create(3, 1);
    var oldFile = world.topology.copy();
    loseAndReplace(true);
    old.forEach(it -> it.restore(it.snapshot()).start());
    assertFencedForGood(old);

    far.getFirst().takeOldFile(oldFile, old);
    world.runFor(ofSeconds(15));

    assertFencedForGood(old);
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

    far.getFirst().takeOldFile(oldFile, old);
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
  void aRegionRemembersItThroughARestartWhileTheNewHomeIsDown() {
    create(3, 1);
    loseAndReplace(true).fresh.forEach(Machine::kill);
    far.forEach(it -> it.cutPower().start());

    old.forEach(Machine::start);

    assertFencedForGood(old);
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
  void anOldHomeThatNeverStoppedIsFenced() {
    create(3, 3);

    replace(true);

    assertFencedInTime(old);
    assertUndisturbedFor(ofSeconds(2));
  }

  /** The new home cannot name what it replaces, and its clock would call it the older one. */
  @Test
  void aRegionThatWasAwayDuringTheOrderFencesThemThoughTheNewClocksAreSlow() {
    create(3, 1);
    world.machines.forEach(Machine::cutPower);
    var replacement = new Replacement(world, home, true);
    replacement.fresh.forEach(it -> it.wallBehindMillis = ofDays(1).toMillis());
    replacement.carryOut();
    store(far.getFirst().start());

    old.forEach(Machine::start);

    assertFencedInTime(old);
    assertUndisturbedFor(ofSeconds(2));
  }

  /** Machines that only stood aside would go on as soon as a file listed them again. */
  @Test
  void aRegionThatWasAwayDuringTheOrderFencesThemForGood() {
    create(3, 1);
    var oldFile = world.topology.copy();
    world.machines.forEach(Machine::cutPower);
    new Replacement(world, home, true).carryOut();
    store(far.getFirst().start());
    old.forEach(Machine::start);
    assertFencedInTime(old);

    far.getFirst().takeOldFile(oldFile, old);
    world.runFor(ofSeconds(15));

    assertFencedInTime(old);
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
  void oneThatCannotDialTheNewHomeGoesByItsCopy() {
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
  void oneThatWasRestoredFromBeforeTheOrderLearnsItFromTheNewHome() {
    create(3, 1);
    var backup = far.getFirst().snapshot();
    world.judge.excuseLoss(far.getFirst().region);
    loseAndReplace(true);
    far.getFirst().restore(backup).start();
    store(far.getFirst());

    old.forEach(Machine::start);

    assertFencedInTime(old);
    assertUndisturbedFor(ofSeconds(2));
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

  /** Each of the two was formed with no word of the other, so only the config file tells. */
  @Test
  void aReplacementThatNoRegionEverSawFencesNobody() {
    create(3, 1);
    old.forEach(Machine::cutPower);
    var unseen = new Replacement(world, home, true);
    var mend = world.cut(unseen.fresh, far);
    unseen.carryOut();
    replace(true);

    mend.run();
    world.runFor(ofSeconds(20));

    world.in(home).forEach(it -> assertFalse(isFenced(it)));
  }

  @Test
  void aReplacementThatNoRegionEverSawIsFencedOnceItIsReplaced() {
    create(3, 1);
    old.forEach(Machine::cutPower);
    var unseen = new Replacement(world, home, true);
    var mend = world.cut(unseen.fresh, far);
    unseen.carryOut();
    replace(true);

    mend.run();

    assertFencedInTime(unseen.fresh);
    assertUndisturbedFor(ofSeconds(15));
    var shown = far.getFirst().process.report().oldMachines();
    assertEquals(3, shown.stream().filter(it -> it.state() == OldMachine.State.FENCED).count());
    world.isolate(unseen.fresh);
    unseen.fresh.forEach(it -> assertTrue(isFenced(it.cutPower().start())));
  }

  @Test
  void alsoWhileItsSuccessorIsSilent() {
    returnWhileItsSuccessorIsSilent(false);
  }

  @Test
  void evenIfTheOtherRegionHasRestartedSince() {
    returnWhileItsSuccessorIsSilent(true);
  }

  private void returnWhileItsSuccessorIsSilent(boolean restartsTheRegion) {
    create(3, 1);
    old.forEach(Machine::cutPower);
    var unseen = new Replacement(world, home, true);
    var mend = world.cut(unseen.fresh, far);
    unseen.carryOut();
    var listed = replace(true).fresh;
    listed.forEach(Machine::kill);
    if (restartsTheRegion) far.forEach(it -> it.kill().start());
    world.runFor(ofSeconds(3));

    mend.run();

    assertFencedInTime(unseen.fresh);
    assertInstanceOf(Outcome.Refused.class, world.publish(far.getFirst(), topic));
    listed.forEach(Machine::start);
    assertUndisturbedFor(ofSeconds(5));
  }

  /** Its session comes up, while the link that would have it stand aside is yet to be dialled. */
  @Test
  void anAbandonedReplacementIsPassedNoPublishAndResetsNoViewer() {
    create(3, 1);
    var abandoned = abandonOneAndLoseTheNext();
    var viewer = world.view(List.of(topic), far);
    world.runFor(ofSeconds(3));
    abandoned.machines.forEach(it -> world.wires.path(it, far.getFirst()).hasStaleName = true);

    abandoned.mend.run();

    assertNothingIsStoredThrough(far.getFirst());
    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void norByARegionThatOnlyHeardOfTheRightOne() {
    create(3, 1, 1);
    var third = world.in(2);
    third.forEach(Machine::kill);
    var abandoned = abandonOneAndLoseTheNext();
    third.forEach(Machine::start);
    world.runFor(ofSeconds(5));
    world.cut(abandoned.machines, far);

    abandoned.mend.run();

    assertNothingIsStoredThrough(third.getFirst());
    abandoned.machines.forEach(it -> assertTrue(isFenced(it)));
  }

  /** Only datagrams pass between the other two regions, so the third is told nothing. */
  @Test
  void norThroughARegionThatKnowsOfNeither() {
    create(3, 1, 1);
    var third = world.in(2).getFirst().kill();
    var abandoned = abandonOneAndLoseTheNext();
    world.wires.path(third, far.getFirst()).hasStaleName = true;
    world.wires.path(far.getFirst(), third).hasStaleName = true;
    world.cut(abandoned.machines, far);

    abandoned.mend.run();
    store(third.start());

    assertNothingIsStoredThrough(far.getFirst());
  }

  private record Abandoned(List<Machine> machines, Runnable mend) {}

  /** The first replacement works out of reach. The second is found, and its machines then stop. */
  private Abandoned abandonOneAndLoseTheNext() {
    world.wires.answersCallers = true;
    old.forEach(Machine::cutPower);
    var unseen = new Replacement(world, home, true);
    var mend = world.isolate(unseen.fresh);
    unseen.carryOut();
    replace(true).fresh.forEach(Machine::kill);
    return new Abandoned(unseen.fresh, mend);
  }

  private void assertNothingIsStoredThrough(Machine via) {
    var outcomes = new ArrayList<Outcome>();
    for (int i = 0; i < 1000; i++) {
      world.author.publish(via, List.of(world.author.draft(topic)), outcomes::addAll);
      world.runFor(ofMillis(10));
    }
    world.runFor(PROMISED);

    assertEquals(1000, outcomes.size());
    assertEquals(0, outcomes.stream().filter(Outcome.Stored.class::isInstance).count());
  }

  @Test
  void oneThatLooksRestoredStandsAsideForASilentSuccessorToo() {
    create(3, 1);
    var abandoned = abandonOneAndLoseTheNext();
    abandoned.machines.forEach(it -> it.revert(it.snapshot()).start());
    store(abandoned.machines.getFirst());
    world.runFor(PROMISED);

    abandoned.mend.run();

    assertFencedInTime(abandoned.machines);
  }

  /** The third region missed the last order, and still lists the replacement before it. */
  @Test
  void aHomeThatWasFoundGoesOnWhileOnlyAStaleRegionIsInReach() {
    create(3, 1, 1);
    var stale = world.in(2);
    var second = loseAndReplace(true).fresh;
    world.isolate(second.stream().toList());
    second.forEach(Machine::cutPower);
    stale.forEach(Machine::kill);
    far.getFirst().kill().wipe();
    world.judge.excuseLoss(far.getFirst().region);
    var third = new Replacement(world, home, true).form().fresh;
    far.forEach(Machine::takeNewFile);
    store(far.getFirst().start());
    world.runFor(PROMISED);
    far.forEach(Machine::kill);
    third.forEach(it -> it.kill().start());

    stale.forEach(Machine::start);
    world.runFor(ofSeconds(30));

    third.forEach(it -> assertFalse(isFenced(it)));
    store(third.getFirst());
  }

  /** Its call is answered with the silent home's name, before that region's own dial arrives. */
  @Test
  void aListedHomeDoesNotStandAsideBeforeItIsDialledBack() {
    create(3, 1);
    var second = loseAndReplace(true).fresh;
    var mend = world.cut(second, far);
    second.forEach(Machine::wipe);
    world.orders.keepGiving();
    second.forEach(Machine::start);
    store(second.getFirst());
    world.runFor(ofSeconds(15));
    var dials = second.stream().map(it -> world.wires.path(far.getFirst(), it)).toList();
    dials.forEach(it -> it.hasStaleName = true);

    mend.run();
    world.runFor(ofMillis(1500));
    dials.forEach(it -> it.hasStaleName = false);

    assertUndisturbedFor(PROMISED);
  }

  /** The third region has been told of a replacement, but still lists the first machines. */
  @Test
  void aRegionWithAStaleFileStopsNoHomeOnHearsay() {
    create(3, 1, 1);
    old.forEach(Machine::cutPower);
    var replacement = new Replacement(world, home, true);
    far.forEach(Machine::takeNewFile);
    var fresh = replacement.form().fresh;
    store(far.getFirst());
    world.runFor(PROMISED).cut(fresh, far);

    fresh.forEach(Machine::wipe);
    fresh.forEach(Machine::start);
    world.runFor(ofSeconds(20));

    store(fresh.getFirst());
  }

  @Test
  void aFirstReplacementGoesOnThoughARegionStillListsAnOrderedHome() {
    world = new World(Settings.of(3, 1), 1);
    world.orders.keepGiving();
    world.settle().runFor(PROMISED);
    world.machines.forEach(Machine::kill);
    var stale = world.in(1).getFirst();
    var fresh = new Replacement(world, world.in(0).getFirst().region, true).form().fresh;

    stale.start();
    world.runFor(ofSeconds(15));

    fresh.forEach(it -> assertFalse(isFenced(it)));
  }

  @Test
  void aLateAnswerOfAWipedMachineDoesNotFenceItsNextHome() {
    create(1, 1);
    var machine = old.getFirst();
    var other = far.getFirst().kill();
    world.judge.excuseLoss(home);
    world.orders.areWaived = false;
    formWithAnOrder(machine.wipe().start());
    world.wires.path(machine, other).hasStaleName = true;
    var mends = new ArrayList<Runnable>();
    world.watchers.add(
        new Watcher() {
          @Override
          public void sent(
              Machine from, Machine to, Service service, byte[] frame, boolean abandoned) {
            boolean isAnswer =
                service == Service.FENCE && from.equals(machine) && frame.length > 60;
            if (isAnswer && mends.isEmpty()) mends.add(world.isolate(old));
          }
        });
    other.start();
    world.runUntil("its answer is held up", () -> !mends.isEmpty());

    // TCP sends that answer again after 6.2 s, by when a new call has found the next home.
    world.time.after(ofMillis(4500).toNanos(), mends.getFirst());
    formWithAnOrder(machine.wipe().start());
    world.runFor(ofSeconds(10));

    assertFalse(isFenced(machine));
  }

  private void formWithAnOrder(Machine alone) {
    world.runFor(ofMillis(100)).orders.give(true, List.of(alone));
    store(alone);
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

  /** The other region sees just what it sees above, but here its file is the one that is wrong. */
  @Test
  void aHomeThatStoodAsideForAStaleFileGoesOnOnceThatIsPutRight() {
    create(3, 1);
    var second = loseAndReplace(true).fresh;
    var third = new Replacement(world, home, true);
    var mend = world.cut(third.fresh, far);
    var kept = store(third.form().fresh.getFirst());
    third.fresh.forEach(it -> it.isMissingFromFiles = true);
    mend.run();
    assertFencedInTime(third.fresh);

    far.forEach(Machine::takeNewFile);

    world.runFor(PROMISED.multipliedBy(2));
    assertFencedInTime(second);
    assertEquals(new Cursor(kept.epoch(), kept.seq() + 1), store(far.getFirst()));
    assertUndisturbedFor(ofSeconds(15));
  }

  /** Its machines are in no file but their own, though they can call the other regions. */
  @Test
  void aDrillOfTheGuideFencesNobody() {
    create(3, 1);
    world.judge.historyIsLost = true;

    new Replacement(world, home, true).form();
    world.runFor(ofSeconds(40));

    old.forEach(it -> assertFalse(isFenced(it)));
  }

  /** In that drill, a copy of the whole cluster had its home replaced. */
  @Test
  void norDoesAnotherRegionsFolderFromSuchADrill() {
    create(3, 3);
    var machine = far.getFirst();
    var folder = machine.kill().snapshot();

    machine.restore(drilled(folder, foundAtHome(machine)));

    world.settle();
  }

  @Test
  void norDoesOneThatWentBackByBlocks() {
    create(3, 3);
    var machine = far.getFirst();
    var folder = machine.snapshot();
    store(machine, world.topicsOf(world.topology.lanes(machine.region).getFirst()).getFirst());
    world.runFor(ofSeconds(1));

    machine.restoreDataVolume(drilled(folder, foundAtHome(machine.kill())));

    world.settle();
  }

  @Test
  void norDoesOneWhoseOwnRegionNeverFormedInIt() {
    create(3, 3);
    var machine = far.getFirst();
    var ended = foundAtHome(machine);
    var mend = world.isolate(List.of(machine));
    machine.wipe().start();
    world.runFor(ofSeconds(1));
    var folder = machine.kill().snapshot();
    mend.run();

    machine.restore(drilled(folder, ended)).start();

    world.runFor(PROMISED);
    old.forEach(it -> assertFalse(isFenced(it)));
  }

  private List<Sighting> foundAtHome(Machine machine) {
    var found = machine.snapshot().fence().found().stream().filter(it -> it.home().equals(home));
    var all = found.toList();
    assertEquals(1, all.size());
    return all;
  }

  private static Machine.Snapshot drilled(Machine.Snapshot folder, List<Sighting> ended) {
    var memory = new FenceMemory(ended, List.of(), List.of(), List.of(), folder.fence().footing());
    return new Machine.Snapshot(folder.files(), folder.births(), 0, memory);
  }

  /** That region has lost its own disks too, and stays suspect until it is ordered to form. */
  @Test
  void aRegionThatHasYetToFormRemembersThroughARestart() {
    create(3, 3);
    world.judge.excuseLoss(far.getFirst().region);
    world.orders.areWaived = false;
    far.forEach(it -> it.wipe().start());

    assertTheyRememberThrough(Machine::kill, far);
  }

  @Test
  void soDoesOneThatHasJustLostItsLogs() {
    create(3, 3);
    world.judge.excuseLoss(far.getFirst().region);
    world.orders.areWaived = false;

    assertTheyRememberThrough(ReplacedHomeTest::killAndDeleteLogs, far);
  }

  private static void killAndDeleteLogs(Machine machine) {
    var volume = machine.kill().disk.volume;
    volume.paths().stream()
        .filter(file -> file.endsWith(".log") || file.startsWith("lanes/journal"))
        .forEach(volume::unlink);
    machine.wasHarmed = true;
  }

  /** Its recovery waits for the third replica. */
  @Test
  void soDoesARestoredOneThatHasYetToRecover() {
    assertTheyRememberThrough(Machine::kill, restoreAndStartTwoOfThree());
  }

  @Test
  void alsoThroughAPowerCut() {
    assertTheyRememberThrough(Machine::cutPower, restoreAndStartTwoOfThree());
  }

  private List<Machine> restoreAndStartTwoOfThree() {
    create(3, 3);
    world.judge.excuseLoss(far.getFirst().region);
    far.forEach(it -> it.restore(it.kill().snapshot()));
    var running = far.subList(0, 2);
    running.forEach(Machine::start);
    return running;
  }

  private void assertTheyRememberThrough(Consumer<Machine> stop, List<Machine> witnesses) {
    world.runFor(PROMISED);
    long tenure = old.getFirst().process.replica.fence().shownTenure();
    old.forEach(Machine::kill);
    var fresh = new Replacement(world, home, true).carryOut().fresh;
    world.runFor(PROMISED);
    witnesses.forEach(it -> assertTrue(it.process.replica.fence().isReplaced(tenure)));
    fresh.forEach(Machine::cutPower);

    witnesses.forEach(stop);
    witnesses.forEach(Machine::start);
    old.forEach(Machine::start);

    assertFencedForGood(old);
  }

  @Test
  void aHomeThatFormsWithNoOrderFencesNobody() {
    create(3, 1);
    world.judge.excuseLoss(home);

    old.forEach(Machine::wipe);

    world.settle().runFor(PROMISED);
    assertEquals(List.of(), far.getFirst().process.report().oldMachines());
  }

  @Test
  void aMachineThatIsFormedAloneWithTheOrderFencesNobody() {
    create(3, 1);
    world.judge.historyIsLost = true;
    var lone = old.getFirst();
    var rest = old.subList(1, 3);
    world.cut(List.of(lone), rest);
    var mend = world.cut(rest, far);
    world.orders.areWaived = false;
    lone.wipe().listing(List.of(lone)).start();
    world.orders.giveWithItsOwnFile(lone, true);
    store(lone);
    world.runFor(ofSeconds(20));

    mend.run();

    store(rest.getFirst());
    world.runFor(PROMISED);
    rest.forEach(it -> assertFalse(isFenced(it)));
  }

  @Test
  void aBackupOfTheOldHomeGivesWayOnOneNewMachine() {
    create(3, 1);
    var backup = old.getFirst().snapshot();
    var fresh = loseAndReplace(true).fresh;
    var before = store(far.getFirst());

    fresh.getFirst().restore(backup).start();

    world.settle();
    assertEquals(before.epoch(), store(fresh.getFirst()).epoch());
  }

  @Test
  void aBackupIsRestoredInPlaceOfTheNewHome() {
    restoreWhileTheOldMachinesStayFenced(false);
  }

  @Test
  void evenIfItRecoversAndRestartsOutOfReach() {
    restoreWhileTheOldMachinesStayFenced(true);
  }

  @Test
  void evenIfItsFirstProcessIsKilledAsItStarts() {
    create(3, 1);
    var kept = store(far.getFirst());
    var backup = old.getFirst().kill().snapshot();
    var fresh = loseAndReplace(true).fresh;
    fresh.forEach(Machine::wipe);

    fresh.getFirst().restore(backup).start().kill();
    fresh.forEach(Machine::start);

    assertFalse(fresh.getFirst().process.disk.wasCopy());
    assertEquals(kept.seq() + 1, store(fresh.getLast()).seq());
  }

  @Test
  @KnownBug("forgotten-home-fences-its-backup")
  void evenIfEveryReplicaThatFoundTheNewHomeHasLostItsFolder() {
    create(3, 1);
    var kept = store(far.getFirst());
    var backup = old.getFirst().kill().snapshot();
    var fresh = loseAndReplace(true).fresh;
    fresh.forEach(Machine::wipe);
    var restored = fresh.getFirst().restore(backup).start();
    world.time.run(PROMISED.toNanos(), () -> isFenced(restored));
    world.judge.excuseLoss(far.getFirst().region);

    far.forEach(it -> it.wipe().start());
    world.runFor(ofSeconds(1));
    restored.kill();
    fresh.forEach(Machine::start);

    assertEquals(kept.seq() + 1, store(fresh.getLast()).seq());
  }

  private void restoreWhileTheOldMachinesStayFenced(boolean isOutOfReach) {
    create(3, 1);
    var kept = store(far.getFirst());
    var backup = old.getFirst().kill().snapshot();
    var fresh = loseAndReplace(true).fresh;
    fresh.forEach(Machine::wipe);
    Runnable mend = isOutOfReach ? world.isolate(fresh) : () -> {};

    fresh.getFirst().restore(backup);
    fresh.forEach(Machine::start);
    var restored = store(fresh.getLast());
    fresh.forEach(it -> it.kill().start());
    mend.run();

    assertNotEquals(kept.epoch(), restored.epoch());
    assertEquals(kept.seq() + 1, restored.seq());
    world.runFor(PROMISED).settle();
    for (var machine : fresh) {
      var fence = machine.process.replica.fence();
      long tenure = fence.shownTenure();
      assertTrue(tenure != 0 && !fence.isReplaced(tenure), machine + " has no tenure of its own");
    }
    old.forEach(Machine::start);
    assertUndisturbedFor(PROMISED);
    assertFencedInTime(old);
    world.isolate(fresh);
    fresh.forEach(it -> assertFalse(isFenced(it.kill().start())));
  }

  @Test
  void anOldFolderThatIsNotMarkedStaysFencedOnANewMachine() {
    create(3, 1);
    var image = old.getFirst().kill().snapshot();
    var machine = loseAndReplace(true).fresh.getFirst();

    machine.cutPower().restoreBlocks(image).start();

    assertFencedInTime(List.of(machine));
    world.runFor(PROMISED);
    assertTrue(isFenced(machine));
  }

  /** As when the new home's names are pointed back at the old machines. */
  @Test
  void soDoOldFoldersThatHaveBegunANewEpoch() {
    create(3, 1);
    var fresh = loseAndReplace(true).fresh;
    world.isolate(old);
    old.forEach(it -> it.revert(it.snapshot()));
    old.forEach(Machine::start);
    store(old.getFirst());
    var images = old.stream().map(it -> it.kill().snapshot()).toList();
    fresh.forEach(Machine::cutPower);

    for (int i = 0; i < fresh.size(); i++) fresh.get(i).restoreBlocks(images.get(i)).start();

    assertFencedInTime(fresh);
    world.runFor(PROMISED);
    fresh.forEach(it -> assertTrue(isFenced(it)));
  }

  @Test
  void andThoseThatAreStillSuspect() {
    create(3, 1);
    var images = old.stream().map(it -> it.kill().snapshot()).toList();
    var fresh = loseAndReplace(true).fresh;

    for (int i = 0; i < fresh.size(); i++) fresh.get(i).revert(images.get(i));
    fresh.forEach(Machine::start);

    assertFencedForGood(fresh);
    assertFencedForGood(fresh);
  }

  @Test
  void oneDiskOfTheNewHomeThatGoesBackToBeforeTheOrderJoinsAgain() {
    create(3, 1);
    var image = old.getFirst().kill().snapshot();
    var fresh = loseAndReplace(true).fresh;
    var before = store(far.getFirst());

    fresh.getLast().cutPower().start();
    fresh.getFirst().revert(image).start();

    assertEquals(new Cursor(before.epoch(), before.seq() + 1), store(fresh.getFirst()));
    world.settle();
  }

  /** Their history has the later term, so they do not give way to that one machine. */
  @Test
  void suspectOldFoldersThatAreLetInBesideANewMachineNeverLead() {
    create(3, 1);
    var fresh = loseAndReplace(true).fresh;
    world.isolate(old);
    old.forEach(it -> it.revert(it.snapshot()));
    old.forEach(Machine::start);
    store(old.getFirst());
    var images = old.stream().map(it -> it.kill().snapshot()).toList();

    fresh.forEach(Machine::kill);
    var reverted = fresh.subList(0, 2);
    for (int i = 0; i < reverted.size(); i++) reverted.get(i).revert(images.get(i));
    fresh.forEach(Machine::start);

    world.runFor(PROMISED);
    reverted.forEach(it -> assertFalse(isFenced(it)));

    fresh.getLast().wipe().start();

    assertNothingIsStoredThrough(reverted.getFirst());
    for (var machine : reverted)
      assertTrue(String.valueOf(machine.process.report().notReady()).contains("mark it"));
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
