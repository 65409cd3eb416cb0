package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import lantern.base.admission.Outcome;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.node.replica.Controls.Change;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Viewer;
import lantern.sim.World;
import lantern.sim.consensus.FailoverTest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A folder that ran apart has a later term than its region, and must still cost it nothing. */
class StrayTest {
  private World world;
  private List<Machine> home;
  private Machine stray;
  private List<Machine> rest;
  private Topic topic;

  @AfterEach
  void close() {
    world.close();
  }

  /** The judge knows of one history at a time, so these tests check the outcome themselves. */
  private void create(Settings settings) {
    create(settings, 1);
  }

  private void create(Settings settings, long seed) {
    world = new World(settings.withLanes(1), seed);
    world.judge.historyIsLost = true;
    home = world.in(0);
    stray = home.getFirst();
    rest = home.subList(1, home.size());
    topic = world.topicsOf(world.topology.lanes().getFirst()).getLast();
  }

  private Cursor store(Host via) {
    var stored = new Outcome[1];
    world.runUntil(
        "a publish is stored",
        () -> (stored[0] = world.publish(via, topic)) instanceof Outcome.Stored);
    return assertInstanceOf(Outcome.Stored.class, stored[0]).cursor();
  }

  private Entry last(Machine machine) {
    return machine.logs.get(topic.lane(world.topology)).last();
  }

  /** Leaves it stopped, with today's config file. */
  private void runAlone(Duration duration) {
    Runnable mend = world.isolate(List.of(stray));
    stray.listing(List.of(stray)).start();
    world.runFor(duration);
    assertTrue(world.isWell(stray));
    stray.kill().ownFile = null;
    mend.run();
  }

  @Test
  void withAFileOfItsOwnItStopsOnceItsNeighboursHaveCalled() {
    create(Settings.of(3));
    world.settle();

    stray.wipe().listing(List.of(stray)).start();
    world.runFor(ofSeconds(10));

    assertInstanceOf(Outcome.Refused.class, world.publish(stray, topic));
    assertIsRefused();
  }

  @Test
  void norDoesWhatItReceivesEndItsRegionsHold() {
    assertItEndsNoHold(far -> world.cutOneWay(List.of(far), rest));
  }

  /** No report of theirs then contradicts the stray's. */
  @Test
  void evenIfTheHomeHearsNoneOfTheSoundReplicas() {
    assertItEndsNoHold(far -> world.cut(List.of(far), rest));
  }

  private void assertItEndsNoHold(Function<Machine, Runnable> cutOff) {
    create(Settings.of(3, 1).withRetention(ofSeconds(2), ofMinutes(30)));
    var far = world.settle().machines.getLast();
    var board = world.topicsOf(world.topology.lanes().getLast()).getLast();
    var viewer = world.view(List.of(board), rest);
    runAloneAndMeetTheLeader();
    world.runFor(ofSeconds(5));
    var heal = cutOff.apply(far);

    assertHoldOutlastsRetention(world, board, heal, viewer);
  }

  @Test
  void norDoesItGoOnPullingBesideItsRegion() {
    // One that takes itself for a majority pulls in only about half of all worlds.
    for (long seed = 1; seed <= 8; seed++) {
      create(Settings.of(3, 1), seed);
      try (var _ = world.settle()) {
        runAloneAndMeetTheLeader();

        world.runFor(ofSeconds(5)).cut(List.of(stray), rest);
        world.runFor(ofSeconds(10));

        assertEquals(List.of(), stray.process.report().relay().feeds(), "seed " + seed);
      }
    }
  }

  private void runAloneAndMeetTheLeader() {
    stray.wipe().listing(List.of(stray));
    var leaders = world.runFor(ofSeconds(3)).leaders(topic.lane(world.topology));
    // The judge allows a region a second puller only beside a fault that it knows of.
    world.cut(List.of(stray), rest.stream().filter(it -> !leaders.contains(it)).toList());
    var meet = world.cut(List.of(stray), leaders);
    store(stray.start());
    world.runFor(ofSeconds(5));
    meet.run();
  }

  /** The board's home is the last machine, which is cut off from the viewer until it is healed. */
  static void assertHoldOutlastsRetention(World world, Topic board, Runnable heal, Viewer viewer) {
    for (int i = 0; i < 35; i++) {
      world.publish(world.machines.getLast(), board);
      world.runFor(ofSeconds(1));
    }
    heal.run();
    world.runFor(ofSeconds(10));

    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void aSoundVoterThatRanWithSuchAFileStillMakesUpAMajority() {
    create(Settings.of(3));
    world.settle().runFor(ofSeconds(1));
    stray.kill().listing(List.of(stray)).start();
    world.runFor(ofSeconds(5));
    rest.getFirst().kill();

    stray.kill().ownFile = null;
    stray.start();

    store(rest.getLast());
  }

  @Test
  void butARegionOfOneGoesOnBesideNewcomersThatWereStartedEarly() {
    create(Settings.of(3));
    var acknowledged = store(stray.listing(List.of(stray)).start());

    rest.forEach(Machine::start);
    world.runFor(ofSeconds(10));

    assertEquals(new Cursor(acknowledged.epoch(), acknowledged.seq() + 1), store(stray));
  }

  @Test
  void andBesideFormerVotersOfWhichOneWasPausedAsItLed() {
    create(Settings.of(3).changingVoters());
    var paused = world.settle().leaders(topic.lane(world.topology)).getFirst();
    var others = home.stream().filter(it -> !it.equals(paused)).toList();
    var last = others.getFirst();
    paused.process.pause();
    for (var leaving : List.of(paused, others.getLast())) {
      world.runUntil(
          leaving + " is removed",
          () -> {
            others.forEach(it -> it.process.change(new Change.Remove(leaving.id)));
            return !world.group(last, topic.lane(world.topology)).voters().contains(leaving.id);
          });
      world.runFor(ofSeconds(1));
    }
    last.kill().listing(List.of(last)).start();

    paused.process.resume();
    world.runFor(ofSeconds(10));

    store(last);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void aGatewayDoesNotTakeItForTheRegion(boolean listsOnlyItself, boolean gatewayRestarts) {
    create(Settings.of(3));
    var gateway = world.addGateway(stray.region);
    world.settle();
    var acknowledged = store(gateway);
    stray.wipe();
    runAlone(ofSeconds(3));
    var heal = world.cut(List.of(stray, gateway), rest);

    (listsOnlyItself ? stray.listing(List.of(stray)) : stray).start();
    if (gatewayRestarts) gateway.kill(false).start();
    world.runFor(ofSeconds(10));

    assertInstanceOf(Outcome.Refused.class, world.publish(gateway, topic));
    stray.kill();
    heal.run();
    assertEquals(new Cursor(acknowledged.epoch(), acknowledged.seq() + 1), store(gateway));
  }

  @Test
  void norAnImageFromBeforeTheRegionGrew() {
    create(Settings.of(3));
    store(stray.listing(List.of(stray)).start());
    var image = stray.kill().snapshot();
    grow();
    var gateway = world.addGateway(stray.region);
    var acknowledged = store(gateway);
    var heal = world.runFor(ofSeconds(1)).cut(List.of(stray, gateway), rest);

    stray.cutPower().restoreBlocks(image).listing(List.of(stray)).start();
    world.runFor(ofSeconds(10));

    assertInstanceOf(Outcome.Refused.class, world.publish(gateway, topic));
    stray.kill();
    heal.run();
    assertEquals(new Cursor(acknowledged.epoch(), acknowledged.seq() + 1), store(gateway));
  }

  @Test
  void butItFollowsARegionThatIsRestoredFromBeforeItGrew() {
    create(Settings.of(3));
    store(stray.listing(List.of(stray)).start());
    var backup = stray.kill().snapshot();
    grow();
    var gateway = world.addGateway(stray.region);
    store(gateway);

    world.runFor(ofSeconds(1)).machines.forEach(Machine::wipe);
    stray.restore(backup);
    home.forEach(Machine::start);

    home.forEach(this::store);
    store(gateway);
  }

  @Test
  void orFromWhenItHadShrunkToOneWhichThenVotesAlone() {
    create(Settings.of(3).changingVoters());
    world.settle();
    FailoverTest.order(world, new Change.Remove(rest.getLast().id), 2);
    FailoverTest.order(world, new Change.Remove(rest.getFirst().id), 1);
    var backup = stray.kill().snapshot();
    grow();
    var gateway = world.addGateway(stray.region);
    store(gateway);

    world.runFor(ofSeconds(1)).machines.forEach(Machine::wipe);
    stray.restore(backup).start();
    // Had they taken part in the recovery, they would vote.
    var vouch = new Change.Vouch(rest.stream().map(it -> it.id).toList(), true);
    world.runFor(ofSeconds(3));
    assertEquals(Optional.empty(), stray.process.change(vouch));
    world.runFor(ofSeconds(5));
    rest.forEach(Machine::start);

    store(gateway);
    assertEquals(List.of(stray.id), world.group(stray, topic.lane(world.topology)).voters());
  }

  /** From the one replica, which is stopped, to all three. */
  private void grow() {
    stray.ownFile = null;
    world.settle();
    for (var newcomer : rest) {
      world.runUntil(
          "it is a voter",
          () -> {
            home.forEach(it -> it.process.change(new Change.Add(newcomer.id)));
            return world.group(newcomer, topic.lane(world.topology)).confirmed();
          });
    }
  }

  @Test
  void butItFollowsARegionThatShrankToOneWhileItWasCutOff() {
    create(Settings.of(3).changingVoters());
    var gateway = world.addGateway(stray.region);
    var heal = world.settle().runFor(ofSeconds(1)).cut(List.of(gateway), home);
    FailoverTest.order(world, new Change.Remove(rest.getLast().id), 2);
    FailoverTest.order(world, new Change.Remove(rest.getFirst().id), 1);
    world.runFor(ofSeconds(1));
    home.forEach(Machine::kill);

    stray.listing(List.of(stray)).start();
    heal.run();

    store(gateway);
  }

  /** Runs the region on snapshots for a while, goes back to its own disks, and gives one's copy. */
  private Machine.Snapshot drill(BiConsumer<Machine, Machine.Snapshot> restore, Duration length) {
    return drill(restore, length, true);
  }

  private Machine.Snapshot drill(
      BiConsumer<Machine, Machine.Snapshot> restore, Duration length, boolean settles) {
    var backups = home.stream().map(Machine::snapshot).toList();
    store(stray);
    world.runFor(ofSeconds(1));
    home.forEach(Machine::kill);
    var own = home.stream().map(Machine::snapshot).toList();
    for (int i = 0; i < home.size(); i++) restore.accept(home.get(i).cutPower(), backups.get(i));
    world.settle().runFor(length);
    var drilled = stray.kill().snapshot();
    for (int i = 0; i < home.size(); i++) {
      home.get(i).restoreBlocks(own.get(i)).disk.marker.token = own.get(i).markedToken();
    }
    if (settles) world.settle();
    return drilled;
  }

  private void assertGoesOnFrom(Cursor acknowledged) {
    assertEquals(new Cursor(acknowledged.epoch(), acknowledged.seq() + 1), store(rest.getLast()));
  }

  private void assertIsRefused() {
    var report = stray.process.report();
    assertNotNull(report.notReady());
    assertTrue(report.groups().getFirst().trouble().contains("start it on an empty one"));
    assertEquals(
        List.of(),
        world.leaders(topic.lane(world.topology)).stream().filter(stray::equals).toList());
    assertFalse(stray.logs.get(topic.lane(world.topology)).wasDropped);
  }

  @Test
  void aVoterThatFormedARegionAloneIsRefusedAndKeepsItsData() {
    create(Settings.of(3));
    var acknowledged = store(world.settle().machines.getLast());
    stray.wipe();
    runAlone(ofSeconds(10));

    stray.start();
    world.runFor(ofSeconds(10));

    assertGoesOnFrom(acknowledged);
    assertIsRefused();
    stray.wipe();
    world.settle();
  }

  @Test
  void itStaysStoppedOnceItIsCutOffAgain() {
    create(Settings.of(3));
    world.settle();
    stray.wipe();
    runAlone(ofSeconds(5));
    stray.start();
    world.runFor(ofSeconds(3)).isolate(List.of(stray));

    world.runFor(ofSeconds(10));

    assertIsRefused();
    assertInstanceOf(Outcome.Refused.class, world.publish(stray, topic));
  }

  @Test
  void itNeverLeadsWithTodaysFileEvenAfterARestartAlone() {
    create(Settings.of(3));
    world.settle();
    stray.wipe();
    runAlone(ofSeconds(5));
    long position = last(stray).position();
    stray.start();
    world.runFor(ofSeconds(3)).isolate(List.of(stray));

    stray.kill().start();
    world.runFor(ofSeconds(10));

    assertTrue(last(stray).position() <= position);
    assertInstanceOf(Outcome.Refused.class, world.publish(stray, topic));
  }

  /** It has then heard a neighbour, and no rival, so only its own disk says that it was stopped. */
  @Test
  void norAfterARestartBesideAnEmptyNeighbour() {
    create(Settings.of(3));
    world.settle();
    stray.wipe();
    runAlone(ofSeconds(5));
    long position = last(stray).position();
    stray.start();
    var empty = rest.getFirst();
    world.runFor(ofSeconds(3)).isolate(List.of(stray, empty));

    stray.kill();
    empty.wipe().start();
    stray.start();
    world.runFor(ofSeconds(10));

    assertTrue(last(stray).position() <= position);
    assertInstanceOf(Outcome.Refused.class, world.publish(stray, topic));
  }

  @Test
  void aCopyThatRanAloneDoesNotStopARegionOfOne() {
    create(Settings.of(3));
    var voter = rest.getLast();
    voter.listing(List.of(voter)).start();
    var acknowledged = store(voter);
    runAlone(ofSeconds(5));
    stray.restore(stray.snapshot());
    voter.kill().ownFile = null;

    home.forEach(Machine::start);
    world.runFor(ofSeconds(10));

    assertGoesOnFrom(acknowledged);
  }

  @Test
  void aNewcomerThatWasTriedOutAloneIsRefused() {
    create(Settings.of(4));
    rest.forEach(it -> it.listing(rest).start());
    var acknowledged = store(rest.getFirst());
    runAlone(ofSeconds(10));
    for (var machine : rest) machine.kill().ownFile = null;

    home.forEach(Machine::start);
    world.runFor(ofSeconds(10));

    assertGoesOnFrom(acknowledged);
    assertIsRefused();
  }

  @Test
  void aSnapshotFromBeforeTheRegionGrewCatchesUpThoughItRanAlone() {
    create(Settings.of(3));
    stray.listing(List.of(stray)).start();
    store(stray);
    var ofOne = stray.kill().snapshot();
    grow();
    var acknowledged = store(rest.getFirst());
    stray.restore(ofOne);
    runAlone(ofSeconds(10));

    stray.restore(stray.snapshot());
    world.settle();

    assertGoesOnFrom(acknowledged);
  }

  @Test
  void aCopyFromADrillCatchesUp() {
    create(Settings.of(3));
    world.settle();
    var drilled = drill(Machine::restore, ofSeconds(10));
    var acknowledged = store(rest.getFirst());

    stray.restore(drilled);
    world.settle();

    assertGoesOnFrom(acknowledged);
  }

  @Test
  void andDoesNotWinTheRecoveryAfterAPowerCut() {
    create(Settings.of(3));
    world.settle();
    var drilled = drill(Machine::restore, ofSeconds(10));
    var acknowledged = store(rest.getFirst());
    world.runFor(ofSeconds(1));

    home.forEach(Machine::cutPower);
    stray.restore(drilled);
    world.settle();

    assertGoesOnFrom(acknowledged);
  }

  @Test
  void norTheFirstRecoveryOfARegionThatHasJustFormed() {
    meetRegionsThatKnowOfNoCommit(Machine::restore);
  }

  @Test
  void norDoesOneThatLooksRebootedWinThat() {
    meetRegionsThatKnowOfNoCommit(Machine::restoreBlocks);
  }

  /** A drill on the same backups has the same root, and parts only from an unproven entry. */
  @Test
  void norTheSecondRecoveryOfARegionThatHasJustBeenRestored() {
    recoverAgainBesideADrill(Duration.ZERO);
  }

  /** The slow path leaves a voter with the new term, and no word from its leader, for a while. */
  @Test
  void norDoesAVoteForItsOwnRegionLetAReplicaCopyTheDrill() {
    recoverAgainBesideADrill(ofMillis(60));
  }

  private void recoverAgainBesideADrill(Duration betweenTheRest) {
    for (int headStartMillis = 1000; headStartMillis < 1125; headStartMillis += 25) {
      if (world != null) world.close();
      create(Settings.of(3));
      var backups = world.settle().machines.stream().map(Machine::snapshot).toList();
      var backupEpoch = last(stray).epoch();
      home.forEach(it -> it.restore(backups.get(it.number)).wallBehindMillis = -3_600_000);
      world.settle();
      var drilled = stray.kill().snapshot();
      home.forEach(it -> it.restore(backups.get(it.number)).wallBehindMillis = 0);
      home.forEach(Machine::start);
      var lane = topic.lane(world.topology);
      world.time.run(
          ofSeconds(10).toNanos(),
          () -> rest.stream().allMatch(it -> hasJoined(it.logs.get(lane))));
      var epoch = last(rest.getFirst()).epoch();
      assertNotEquals(backupEpoch, epoch);

      home.forEach(Machine::cutPower);
      for (var pair : List.of(rest, rest.reversed())) {
        world.wires.path(pair.getFirst(), pair.getLast()).extraNanos = betweenTheRest.toNanos();
      }
      stray.restore(drilled).start();
      world.runFor(ofMillis(headStartMillis));

      assertEquals(epoch, last(world.settle().machines.getLast()).epoch());
    }
  }

  /** The head starts cover its round of retries, so that in some it is the first to stand. */
  private void meetRegionsThatKnowOfNoCommit(BiConsumer<Machine, Machine.Snapshot> restore) {
    for (int headStartMillis = 1000; headStartMillis < 1125; headStartMillis += 25) {
      if (world != null) world.close();
      meetARegionThatKnowsOfNoCommit(restore, ofMillis(headStartMillis));
    }
  }

  private void meetARegionThatKnowsOfNoCommit(
      BiConsumer<Machine, Machine.Snapshot> restore, Duration headStart) {
    create(Settings.of(3));
    var lane = topic.lane(world.topology);
    Machine.Snapshot drilled;
    try (var apart = new World(world.settings, 2)) {
      apart.runFor(ofMinutes(60)).settle();
      drilled = apart.machine(stray.id).kill().snapshot();
    }
    home.forEach(Machine::start);
    world.time.run(
        ofSeconds(10).toNanos(), () -> rest.stream().allMatch(it -> hasJoined(it.logs.get(lane))));
    var epoch = last(rest.getFirst()).epoch();
    rest.forEach(it -> assertEquals(0, it.logs.get(lane).committedThrough()));

    home.forEach(Machine::cutPower);
    restore.accept(stray, drilled);
    boolean isCopy = stray.start().logs.get(lane).hardState().isSuspect();
    world.runFor(headStart);
    rest.forEach(Machine::start);
    world.runFor(ofSeconds(5));

    rest.forEach(it -> assertEquals(epoch, last(it).epoch()));
    if (!isCopy) stray.wipe();
    world.settle();
    home.forEach(it -> assertEquals(epoch, last(it).epoch()));
  }

  private static boolean hasJoined(LaneLog log) {
    return log.hardState().joinToken() > 0 && log.isHardStateSynced();
  }

  /** Only the lineage tells it from a neighbour that went on while the others were away. */
  @Test
  void norDoesOneThatLooksRebootedInTheSameEpochAndIsTrimmedPastTheOthers() {
    create(Settings.of(3).withRetention(ofSeconds(2), ofMinutes(30)));
    world.settle();
    var drilled = drill(Machine::restoreBlocks, ofSeconds(90));
    var acknowledged = store(rest.getFirst());
    world.runFor(ofSeconds(1));

    home.forEach(Machine::cutPower);
    stray.restoreBlocks(drilled);
    home.forEach(Machine::start);
    world.runFor(ofSeconds(15));

    assertEquals(acknowledged.epoch(), last(stray).epoch());
    assertIsRefused();
    stray.wipe().start();
    assertGoesOnFrom(acknowledged);
  }

  /** It may have given out the same cursors for other events. */
  @Test
  void aStrayOfTheSameEpochCostsTheEpochAndNoEvent() {
    create(Settings.of(3));
    world.settle();
    var drilled = drill(Machine::restoreBlocks, ofSeconds(10));
    var acknowledged = store(rest.getFirst());

    stray.cutPower().restoreBlocks(drilled).start();
    world.runFor(ofSeconds(5));

    var next = store(rest.getLast());
    assertNotEquals(acknowledged.epoch(), next.epoch());
    assertEquals(acknowledged.seq() + 1, next.seq());
    assertIsRefused();
    stray.wipe();
    world.settle();
  }

  @Test
  void aVoterFromBeforeTheDrillIsNotWonOverToIt() {
    // One that went by terms alone would be won over in only about a third of all worlds.
    for (long seed = 1; seed <= 10; seed++) {
      create(Settings.of(3), seed);
      try (var _ = world) {
        assertALaggingVoterKeepsItsHistory();
      }
    }
  }

  private void assertALaggingVoterKeepsItsHistory() {
    var current = rest.getFirst();
    var lagging = world.settle().machines.getLast().kill();
    store(current);
    var drilled = drill(Machine::restore, ofSeconds(10), false);
    List.of(stray, current).forEach(Machine::start);
    var acknowledged = store(current);
    Runnable mend = world.runFor(ofSeconds(1)).isolate(List.of(current));
    stray.cutPower().restoreBlocks(drilled).start();
    lagging.start();
    world.runFor(ofSeconds(6));
    assertEquals(acknowledged.epoch(), last(lagging).epoch());

    mend.run();

    assertGoesOnFrom(acknowledged);
  }

  @Test
  void aStrayFeedsNoOtherRegion() {
    create(Settings.of(3, 1));
    var acknowledged = store(world.settle().in(0).getLast());
    stray.wipe();
    runAlone(ofSeconds(5));
    stray.start();
    var far = world.runFor(ofSeconds(3)).machines.getLast();
    Runnable mend = world.cut(List.of(far), rest);

    far.wipe().start();
    world.runFor(ofSeconds(10));

    assertEquals(0, last(far).position());
    mend.run();
    world.runUntil("it has the lane", () -> last(far).epoch().equals(acknowledged.epoch()));
  }

  @Test
  void oneSoundDiskIsNotOutvotedByAStrayAndAnEmptyOne() {
    assertTheSoundDiskPrevails(Machine::kill);
  }

  @Test
  void norIfItIsStillRunning() {
    assertTheSoundDiskPrevails(_ -> {});
  }

  /**
   * The stray gives way to a leader at once. Two disks of three are then lost, so the epoch ends.
   */
  @Test
  void ifItLeadsItsEventsGoOnInANewEpoch() {
    create(Settings.of(3));
    world.settle();
    var drilled = drill(Machine::restore, ofSeconds(10));
    var acknowledged = storeWithTheLastLeading(true);

    stray.restore(drilled).start();
    rest.getFirst().wipe().start();

    assertEquals(acknowledged.seq() + 1, store(rest.getLast()).seq());
  }

  private Cursor storeWithTheLastLeading(boolean leads) {
    var lane = topic.lane(world.topology);
    while (world.leaders(lane).contains(rest.getLast()) != leads) {
      world.leaders(lane).getFirst().kill();
      world.runFor(ofSeconds(5)).settle();
    }
    var acknowledged = store(rest.getFirst());
    world.runFor(ofSeconds(1));
    return acknowledged;
  }

  private void assertTheSoundDiskPrevails(Consumer<Machine> toTheSoundOne) {
    create(Settings.of(3));
    world.settle();
    var drilled = drill(Machine::restore, ofSeconds(10));
    var acknowledged = storeWithTheLastLeading(false);

    stray.restore(drilled);
    rest.getFirst().wipe();
    toTheSoundOne.accept(rest.getLast());
    home.forEach(Machine::start);
    world.runFor(ofSeconds(15));

    assertEquals(acknowledged.epoch(), last(rest.getLast()).epoch());
    stray.wipe().start();
    assertEquals(acknowledged.seq() + 1, store(rest.getLast()).seq());
  }
}
