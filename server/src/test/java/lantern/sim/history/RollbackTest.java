package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static lantern.edge.delivery.Frame.Reason.UNKNOWN_CURSOR;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import lantern.KnownBug;
import lantern.OutsideFaultModel;
import lantern.base.admission.Outcome;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Start;
import lantern.replication.relay.Inspection;
import lantern.sim.Auditor;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.Viewer;
import lantern.sim.Visitor;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What clients see after a home's folders have been copied, damaged or put back. */
class RollbackTest {
  @AutoClose private World world;
  private List<Machine> home;
  private Topic topic;

  private void begin(Integer... replicas) {
    world = World.running(Settings.of(replicas).withLanes(1), 1).runFor(ofSeconds(3));
    home = world.in(0);
    topic = world.topicsOf(world.topology.lanes().getFirst()).getLast(); // It has no event yet.
  }

  @Test
  void noCursorIsGivenTwiceAfterEveryDataVolumeGoesBackToASnapshot() {
    assertNoCursorIsGivenTwice(Machine::restoreDataVolume);
  }

  /** The home reads what it would after a power cut. {@link SealTest} has the witnesses. */
  @Test
  @OutsideFaultModel("known-1-rollback-unseen")
  void norAfterEveryDiskGoesBackToABlockSnapshotWithNoWitness() {
    assertNoCursorIsGivenTwice(Machine::restoreBlocks);
  }

  @Test
  void norIfTheFoldersAreMarkedAsTheManualSays() {
    assertNoCursorIsGivenTwice((machine, snapshot) -> machine.restoreBlocks(snapshot).mark());
  }

  @Test
  void norIfTheHomeFirstComesUpOnBlankVolumes() {
    begin(3);
    writeSegmentsFor(20);
    var snapshots = snapshots();
    var lost = store();

    world.judge.historyIsLost = true;
    home.forEach(machine -> machine.cutPower().wipe());
    startHome();
    restoreDataVolumes(snapshots);

    assertNotEquals(lost, store());
  }

  @Test
  void norIfAnOlderSnapshotIsTriedFirst() {
    begin(3);
    var older = snapshots();
    writeSegmentsFor(20);
    var newer = snapshots();
    var lost = store();

    world.judge.historyIsLost = true;
    restoreDataVolumes(older);
    restoreDataVolumes(newer);

    assertNotEquals(lost, store());
  }

  @Test
  void norIfVolumesThatWereReplacedOneByOneAllComeBack() {
    begin(3);
    var replaced = new ArrayList<Machine.Snapshot>();
    for (var machine : home) {
      replaced.add(machine.kill().snapshot());
      machine.wipe();
      world.settle();
    }
    var lost = store();

    world.judge.historyIsLost = true;
    restoreDataVolumes(replaced);

    assertNotEquals(lost, store());
  }

  @Test
  void volumesThatAreMountedLateKeepTheirEpochThoughBlankOnesRanForLonger() {
    begin(3);
    var acknowledged = store();
    home.forEach(Machine::kill);
    var own = snapshots();

    world.judge.historyIsLost = true;
    home.forEach(machine -> machine.cutPower().wipe());
    startHome();
    writeSegmentsFor(20);
    restoreDataVolumes(own);

    assertEquals(new Cursor(acknowledged.epoch(), acknowledged.seq() + 1), store());
  }

  @Test
  void norIsOneGivenTwiceAfterMostVolumesGoBackToTheEndOfAnEarlierEpoch() {
    begin(3);
    store();
    home.forEach(Machine::kill);
    var former = snapshots();
    world.judge.historyIsLost = true;
    home.forEach(machine -> machine.disk.volume.restore(former.get(machine.number).files()));
    startHome();
    home.getLast().kill();
    world.runFor(ofSeconds(3));
    var lost = store();

    for (var machine : home.subList(0, 2)) {
      machine.cutPower().restoreDataVolume(former.get(machine.number));
    }
    startHome();

    assertNotEquals(lost, store());
  }

  private void restoreDataVolumes(List<Machine.Snapshot> snapshots) {
    for (var machine : home) machine.cutPower().restoreDataVolume(snapshots.get(machine.number));
    startHome();
  }

  private void assertNoCursorIsGivenTwice(BiConsumer<Machine, Machine.Snapshot> restore) {
    var lost = loseAnEvent(restore);

    assertNotEquals(lost, store());
  }

  private Cursor loseAnEvent(BiConsumer<Machine, Machine.Snapshot> restore) {
    begin(3);
    var snapshots = snapshots();
    var lost = store();

    world.judge.historyIsLost = true;
    for (var machine : home) restore.accept(machine.cutPower(), snapshots.get(machine.number));
    startHome();
    return lost;
  }

  @Test
  void aGatewayThatIsAheadOfSuchAHomeEndsItsEpoch() {
    assertAGatewayEndsTheEpoch(ofSeconds(25), ofSeconds(0));
  }

  @Test
  void soDoesOneThatReturnsWhenTheHomeHasPassedIt() {
    assertAGatewayEndsTheEpoch(ofSeconds(1), ofSeconds(10));
  }

  private void assertAGatewayEndsTheEpoch(Duration snapshotsAge, Duration absence) {
    begin(3);
    var gateway = world.addGateway(topic.home());
    var viewer = world.view(List.of(topic), List.of(gateway));
    var snapshots = snapshots();
    var lost = store();
    world.runFor(snapshotsAge).judge.historyIsLost = true;
    var heal = world.cut(List.of(gateway), home);
    for (var machine : home) machine.cutPower().restoreBlocks(snapshots.get(machine.number));
    startHome();
    world.runFor(absence);

    heal.run();
    world.runFor(ofSeconds(5));

    assertNotEquals(lost.epoch(), store().epoch());
    assertEquals(1, viewer.resets.size());
  }

  /** A gateway that breaks one of its invariants throws, as the real one would exit. */
  @Test
  void aGatewayThatIsAheadOfSuchAHomeGoesOn() {
    begin(1);
    var gateway = world.addGateway(home.getFirst().region);
    world.view(List.of(topic), List.of(gateway));
    var snapshot = home.getFirst().snapshot();
    world.runFor(ofSeconds(25)).judge.historyIsLost = true;
    home.getFirst().cutPower().restoreBlocks(snapshot);
    startHome();

    store();
    new Visitor(gateway).ask(world.topics.getFirst(), new Start.First()).awaitAnswer();
    store();

    assertTrue(world.runFor(ofSeconds(1)).gateways.getFirst().running().isReady());
  }

  @Test
  void aPublishThatWasRefusedIsNotServedFromABackup() {
    begin(3);
    var leader = world.leaders(topic.lane(world.topology)).getFirst();
    var heal = world.isolate(List.of(leader));
    var outcomes = new ArrayList<Outcome>();

    world.author.publish(leader, List.of(world.author.draft(topic)), outcomes::addAll);
    world.runFor(ofMillis(100));
    var snapshots = snapshots();
    // It learns that its entry was replaced only when it is too late to write another.
    world.runFor(ofSeconds(3));
    heal.run();
    world.runUntil("it is answered", () -> !outcomes.isEmpty());

    world.judge.historyIsLost = true;
    for (var machine : home) machine.restore(snapshots.get(machine.number));
    startHome();

    boolean wasRefused = outcomes.getFirst() instanceof Outcome.Refused;
    assertFalse(wasRefused && store().seq() > 1, "it is stored, after " + outcomes);
  }

  @Test
  void copyingMostOfTheFoldersResetsViewersAtMostOnceAndLosesNothing() {
    assertResetAtMostOnceWithNothingLost(copyMostFolders());
  }

  @Test
  void soDoesALeapOfEveryClock() {
    assertResetAtMostOnceWithNothingLost(leapEveryClock());
  }

  @Test
  @KnownBug("known-14-needless-epoch")
  void copyingMostOfTheFoldersResetsNobody() {
    assertEquals(List.of(), copyMostFolders().resets);
  }

  @Test
  @KnownBug("known-14-needless-epoch")
  void norDoesALeapOfEveryClock() {
    assertEquals(List.of(), leapEveryClock().resets);
  }

  private Viewer copyMostFolders() {
    begin(3);
    var viewer = world.view(List.of(topic), home.subList(0, 1));
    store();
    world.runFor(ofSeconds(1)).judge.excuseLoss(topic.home());

    for (var machine : home.subList(1, 3)) machine.restore(machine.kill().snapshot());
    world.settle();
    return viewer;
  }

  private Viewer leapEveryClock() {
    begin(3);
    var viewer = world.view(List.of(topic), home);
    store();
    world.runFor(ofSeconds(1)).judge.excuseLoss(topic.home());

    home.forEach(machine -> machine.disk.marker.hasClockLeapt = true);
    world.runFor(ofSeconds(5)).settle();
    return viewer;
  }

  /** The judge requires that reset whenever the epoch has changed. */
  private void assertResetAtMostOnceWithNothingLost(Viewer viewer) {
    var reasons = viewer.resets.stream().map(Frame.Reset::reason).toList();
    assertTrue(reasons.isEmpty() || reasons.equals(List.of(UNKNOWN_CURSOR)), reasons::toString);
    assertEquals(2, store().seq());
  }

  @Test
  void copyingOneFolderAtATimeResetsNobody() {
    begin(3);
    var viewer = world.view(List.of(topic), home);
    store();

    for (var machine : home) {
      machine.restore(machine.kill().snapshot());
      world.settle();
    }

    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void sinceAfterARevertThatLooksTheSameNoCursorIsGivenTwice() {
    assertNoCursorIsGivenTwice(Machine::revert);
  }

  @Test
  void aHomeOfOneFetchesItsOldestEventsBackFromAnotherRegion() {
    var settings = Settings.of(1, 1).withLanes(1).withRetention(ofSeconds(60), ofMinutes(30));
    world = World.running(settings, 1);
    home = world.in(0);
    topic = world.topics.getFirst();
    writeSegmentsFor(80);

    var volume = home.getFirst().kill().disk.volume;
    var segments =
        volume.paths().stream()
            .filter(file -> file.startsWith("lanes/lisbon.0.") && file.endsWith(".log"))
            .sorted(
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .toList();
    segments.subList(0, segments.size() - 4).forEach(volume::unlink);
    home.getFirst().wasHarmed = true;

    Auditor.readEverything(world.settle());
  }

  @Test
  void aHomeWhoseBackupsAreCopiedOverItsFoldersServesAgain() {
    begin(3);
    writeSegmentsFor(12);
    var snapshots = snapshots();
    writeSegmentsFor(30);

    world.judge.historyIsLost = true;
    for (var machine : home) {
      var files = new HashMap<>(machine.kill().disk.volume.copy());
      files.putAll(snapshots.get(machine.number).files());
      machine.restore(new Machine.Snapshot(files, Map.of(), 0));
    }

    startHome();
    store();
  }

  @Test
  void soDoesOneThatAnotherRegionIsAheadOf() {
    begin(3, 1);
    writeSegmentsFor(12);
    var snapshots = snapshots();
    writeSegmentsFor(30);

    world.judge.excuseLoss(topic.home());
    for (var machine : home) {
      machine.restore(snapshots.get(machine.number).over(machine.kill().snapshot()));
    }

    Auditor.readEverything(world.settle());
  }

  @Test
  void aNeighbourThatRefillsBesideASplicedFolderEndsWithTheLiveHistory() {
    begin(1, 3);
    var far = world.in(1);
    writeSegmentsFor(20);
    var dead = far.getFirst().snapshot();
    world.judge.excuseLoss(topic.home());
    home.getFirst().wipe();
    world.settle();
    writeSegmentsFor(40);

    world.judge.excuseLoss(far.getFirst().region);
    Runnable mend = world.isolate(far);
    far.getLast().kill();
    far.getFirst().restore(dead.over(far.getFirst().kill().snapshot())).start();
    far.get(1).wipe().start();
    world.runFor(ofSeconds(20));
    mend.run();

    Auditor.readEverything(world.settle());
  }

  @Test
  void aReplicaThatTakesSlicesAheadOfARolledBackHomeGoesOn() {
    world = World.running(Settings.of(1, 5).withLanes(4).inColumns(), 1).runFor(ofSeconds(3));
    home = world.in(0);
    var topics = world.topics.stream().filter(it -> it.home().equals(home.getFirst().region));
    var boards = topics.toList();
    world.in(1).forEach(machine -> world.view(boards, List.of(machine)));
    var snapshot = home.getFirst().snapshot();
    boards.forEach(board -> world.publish(home.getFirst(), board));
    world.runFor(ofSeconds(25)).judge.historyIsLost = true;
    Runnable mend = world.isolate(home);
    home.getFirst().cutPower().restoreBlocks(snapshot);
    startHome();
    boards.forEach(board -> world.publish(home.getFirst(), board));
    mend.run();

    world.settle();
    boards.forEach(board -> world.publish(home.getFirst(), board));

    assertTrue(world.runFor(ofSeconds(3)).in(1).stream().allMatch(it -> it.process.isReady()));
  }

  @Test
  void aNeighbourWithADeadEpochKeepsNobodyFromBeingReady() {
    begin(1, 3);
    var far = world.in(1);
    var backup = home.getFirst().snapshot();
    for (int i = 0; i < 200; i++) store();
    world.runFor(ofSeconds(1)).judge.historyIsLost = true;
    far.getLast().kill();
    home.getFirst().restore(backup);
    startHome();

    world.runFor(ofSeconds(5)).isolate(far);
    far.getLast().start();
    world.runFor(ofSeconds(10));

    for (var healthy : far.subList(0, 2)) {
      if (Inspection.isPuller(
          RelayJudge.relay(healthy), topic.lane(world.topology), healthy.nowNanos())) continue;
      healthy.kill().start();
      world.runUntil(healthy + " is ready", healthy.process::isReady);
    }
  }

  @Test
  void aReplicaWithADeadEpochTakesNoClientsThoughTheHomeIsUnheard() {
    begin(1, 3);
    var stale = world.in(1).getLast();
    changeTheEpochWithout(stale, Machine::wipe);
    var mend = world.isolate(world.in(1));

    stale.start();
    for (int i = 0; i < 100; i++) {
      world.runFor(ofMillis(100));
      assertFalse(stale.process.isReady());
    }
    assertTrue(world.in(1).subList(0, 2).stream().allMatch(it -> it.process.isReady()));

    mend.run();
    world.runUntil("it is ready", stale.process::isReady);
  }

  @Test
  void afterARestoreEvenMostOfARegionTakesTheNewEpochFromOneNeighbour() {
    begin(1, 3);
    var backup = home.getFirst().snapshot();
    var epoch = returnWithMostOfARegionStale(machine -> machine.restore(backup));

    for (var machine : world.in(1)) {
      var answer = new Visitor(machine).ask(topic, new Start.First()).awaitAnswer();
      assertEquals(new Visitor.Answer("SUBSCRIBED", new Cursor(epoch, 1)), answer);
    }
  }

  /** A rebuilt home's epoch names no other, and a date may be wrong. */
  @Test
  @KnownBug("unranked-epoch-resets-twice")
  void norDoTheyServeADeadEpochAfterARebuild() {
    begin(1, 3);
    var epoch = returnWithMostOfARegionStale(Machine::wipe);

    for (var machine : world.in(1)) {
      var held = machine.logs.get(topic.lane(world.topology)).last().epoch();
      assertTrue(held.equals(epoch) || !machine.process.isReady(), machine + " serves " + held);
    }
  }

  @Test
  void afterARebuildTheySayThatTheyAreCutOff() {
    begin(1, 3);
    returnWithMostOfARegionStale(Machine::wipe);

    var stale = world.in(1).getLast();
    var viewer = world.view(List.of(topic), List.of(stale));
    world.runFor(ofSeconds(3));

    assertEquals(Frame.State.CUT_OFF, viewer.statuses.get(topic.home()).state());
  }

  /** Gives the new epoch. The home is unheard from then on. */
  private Epoch returnWithMostOfARegionStale(Consumer<Machine> loss) {
    var stale = world.in(1).subList(1, 3);
    world.runFor(ofSeconds(1));
    stale.getLast().kill();
    var epoch = changeTheEpochWithout(stale.getFirst(), loss);
    world.isolate(home);
    world.runFor(ofSeconds(30)).in(1).getFirst().kill();

    stale.forEach(Machine::start);
    world.runFor(ofSeconds(5)).in(1).getFirst().start();
    world.runFor(ofSeconds(20));
    return epoch;
  }

  @Test
  void norDoesAGatewayStayWithOneThatWasReadyBeforeItMetItsNeighbours() {
    begin(1, 3);
    var far = world.in(1);
    var stale = far.getLast();
    var epoch = changeTheEpochWithout(stale, Machine::wipe);
    world.isolate(home);
    var heal = world.cut(List.of(stale), far.subList(0, 2));
    stale.start();
    var gateway = world.addGateway(stale.region);
    var healGateway = world.cut(List.of(gateway), far.subList(0, 2));
    var viewer = world.view(List.of(topic), List.of(gateway));
    world.runUntil("it follows the topic", () -> !viewer.topicsOn(gateway.running()).isEmpty());

    heal.run();
    healGateway.run();
    world.runFor(ofSeconds(20));

    assertFalse(stale.process.isReady());
    var answer = new Visitor(gateway).ask(topic, new Start.First()).awaitAnswer();
    assertEquals(new Visitor.Answer("SUBSCRIBED", new Cursor(epoch, 1)), answer);
  }

  /** The lost epoch looks like one that replaced the new, which a snapshot then brought back. */
  @Test
  @KnownBug("unranked-epoch-resets-twice")
  void aHomeThatWasRebuiltUnderASlowClockKeepsItsEpochWhenARegionReturns() {
    assertEquals(returnAfterARebuildUnderASlowClock().epoch(), store().epoch());
  }

  @Test
  void itLosesNothingAndResetsItsViewersAtMostOnceMore() {
    var rebuilt = returnAfterARebuildUnderASlowClock();

    var next = store();
    assertEquals(rebuilt.seq() + 1, next.seq());
    world.runFor(ofSeconds(10));
    assertEquals(next.epoch(), store().epoch());
  }

  /** Gives the cursor of an event from before the other region returned. */
  private Cursor returnAfterARebuildUnderASlowClock() {
    begin(1, 1);
    var only = home.getFirst();
    world.judge.historyIsLost = true;
    var far = world.in(1).getFirst().kill();
    only.wipe().wallBehindMillis = world.time.nowNanos() / 1_000_000;
    only.start();
    world.runUntil("it is ready", () -> world.isWell(only));
    var rebuilt = store();
    only.cutPower().wallBehindMillis = 0;
    startHome();

    far.start();
    world.runFor(ofSeconds(10));
    return rebuilt;
  }

  /** Gives the new epoch, in which the topic has one event. That replica has lost ones. */
  private Epoch changeTheEpochWithout(Machine stale, Consumer<Machine> loss) {
    store();
    world.runFor(ofSeconds(1)).judge.historyIsLost = true;
    loss.accept(home.getFirst());
    stale.kill();
    startHome();
    var epoch = store().epoch();
    world.runFor(ofSeconds(5));
    return epoch;
  }

  @Test
  void aGatewayLeavesADeadEpochThoughTheHomeIsUnheard() {
    begin(1, 3);
    var far = world.in(1);
    var stale = far.getLast();
    world.judge.historyIsLost = true;
    home.getFirst().restore(home.getFirst().kill().snapshot());
    stale.kill();
    startHome();
    var epoch = store().epoch();
    world.runFor(ofSeconds(5)).isolate(far);
    world.runFor(ofSeconds(30)).isolate(List.of(stale));
    stale.start();
    var gateway = world.addGateway(stale.region);
    var heal = world.cut(List.of(gateway), far.subList(0, 2));
    var viewer = world.view(List.of(topic), List.of(gateway));
    world.runUntil("it follows the topic", () -> !viewer.topicsOn(gateway.running()).isEmpty());

    stale.kill();
    heal.run();
    world.runFor(ofSeconds(20));

    var answer = new Visitor(gateway).ask(topic, new Start.First()).awaitAnswer();
    assertEquals(new Visitor.Answer("SUBSCRIBED", new Cursor(epoch, 1)), answer);
  }

  private List<Machine.Snapshot> snapshots() {
    return home.stream().map(Machine::snapshot).toList();
  }

  private void startHome() {
    home.forEach(Machine::start);
    world.runUntil("the home is well", () -> home.stream().allMatch(world::isWell));
    world.runFor(ofSeconds(2));
  }

  private void writeSegmentsFor(int seconds) {
    world.author.fields = 2_000;
    for (int i = 0; i < seconds; i++) {
      store();
      world.runFor(ofSeconds(1));
    }
  }

  private Cursor store() {
    return assertInstanceOf(Outcome.Stored.class, world.publish(home.getFirst(), topic)).cursor();
  }
}
