package lantern.sim.config;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.config.Config;
import lantern.base.config.ConfigRecord;
import lantern.base.config.RecalledBars;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a home commits of its settings, and when. */
class LoggedSettingsTest {
  @AutoClose
  private final World world =
      new World(Settings.of(3, 1, 1).withLanes(4).withRetention(ofSeconds(3), ofMinutes(30)), 1);

  private final ConfigFiles files = new ConfigFiles(world);
  private final List<Machine> voters = world.in(0);
  private final Region home = voters.getFirst().region;
  private final Machine abroad = world.machines.getLast();
  private final Config first = files.listing(world.machines, ofMinutes(10));
  private final Residency nowhere = new Residency(Map.of(home, Set.of()), Set.of());
  private final Config drastic = files.listing(world.machines, ofMinutes(5)).with(nowhere);

  @Test
  void anOldMachineThatComesToLeadUndoesNoOrder() {
    start(first);
    var leader = leaderOfFirstLane();
    var record = files.record(leader);
    give(drastic);
    files.applyUntilDone(drastic);
    files.start(leader.kill(), first, record);
    world.runUntil(
        "it leads again", () -> world.leaders(world.topology.lanes().getFirst()).contains(leader));
    world.runFor(ofSeconds(10));
    assertEquals(drastic.retention(), files.logged(home).retention());
  }

  @Test
  void norDoesItKeepARemovedRegionOnceItHasTheFile() {
    start(first);
    var old = voters.getLast();
    var record = files.record(old);
    abroad.kill();
    var without = files.listing(world.machines.subList(0, 4), ofMinutes(10));
    give(without);
    files.applyUntilDone(without);
    files.start(old.kill(), first, record);
    give(without);
    assertTrue(files.isApplied(without));
  }

  @Test
  void aLongerTimeThatMostFilesHadTakesAnOrderToUndo() {
    start(first);
    give(files.listing(world.machines, ofHours(1)));
    give(first);
    voters.forEach(it -> assertEquals(ofHours(1), files.inForce(it).config().retention()));
  }

  @Test
  void itReachesTheLogThoughTheLeaderHadItFirst() {
    start(first);
    var longer = files.listing(world.machines, ofHours(1));
    files.give(leaderOfFirstLane(), () -> longer);
    world.runFor(ofSeconds(10));
    give(longer);
    assertEquals(ofHours(1), files.logged(home).retention());
  }

  @Test
  void whatOneReplicaHasInForceAndNoLogHasTakesAnOrderToo() {
    start(first);
    var everywhere =
        new Residency(Map.of(home, Set.of(abroad.region, world.machines.get(3).region)), Set.of());
    var safer = files.listing(world.machines, ofHours(1)).with(everywhere);
    files.give(voters.getLast(), () -> safer);
    world.runFor(ofSeconds(8));
    give(first);
    assertEquals(safer, files.inForce(voters.getLast()).config());
    files.applyUntilDone(first);
  }

  @Test
  void aHomeThatGoesBackToBeforeAWideningHasNoCopyDeleted() {
    goBackToBeforeAWidening();
  }

  private void goBackToBeforeAWidening() {
    startWithAnEmptyList();
    var restore = backUp(voters, first);
    give(first);
    files.applyUntilDone(first);
    restore.run();
    assertTrue(abroad.process.keeps(home));
  }

  /** A replica asks the others as it starts, so this one is sure to hear the restored log. */
  @Test
  void norOnAReplicaThatRestartsAfterwards() {
    goBackToBeforeAWidening();

    files.start(abroad.kill(), first);
    world.runFor(ofSeconds(15));

    assertTrue(abroad.process.keeps(home));
  }

  @Test
  void aRegionThatIsRestoredWithItsHomeStaysBarredWhileAnotherRecallsTheOrder() {
    start(first);
    var narrow = first.with(nowhere);
    var restore = backUp(Stream.concat(voters.stream(), Stream.of(abroad)).toList(), narrow);
    give(narrow);
    files.applyUntilDone(narrow);
    restore.run();
    assertEquals(narrow, files.inForce(abroad).config());
  }

  @Test
  void aRebuiltHomeWidensNothingThoughNobodyRecallsItsLog() {
    startWithAnEmptyList();
    give(first);
    world.judge.historyIsLost = true;
    world.machines.forEach(Machine::kill);
    world.machines.subList(3, 5).forEach(it -> files.start(it, first));
    voters.forEach(it -> files.startWithNoRecord(it.wipe(), first));
    world.runFor(ofSeconds(20));
    assertInForce(first.with(nowhere));
  }

  @Test
  void norDoesOneThatNobodyAnswers() {
    startWithAnEmptyList();
    give(first);
    world.judge.historyIsLost = true;
    var answers = world.machines.subList(3, 5).stream().map(files::silence).toList();
    voters.forEach(Machine::wipe);
    voters.forEach(it -> files.startWithNoRecord(it, first));
    files.forgetLog(home);
    world.runUntil("the home has settings", () -> files.logged(home).exist());
    answers.forEach(Runnable::run);
    world.runFor(ofSeconds(20));
    assertEquals(nowhere, files.inForce(abroad).config().residency());
    files.applyUntilDone(first);
    world.runFor(ofSeconds(10));
    assertInForce(first);
  }

  @Test
  void anOrderIsRecalledAcrossARestartAndAChangeOfTheRestoredLog() {
    start(first);
    var narrow = files.listing(world.machines, ofHours(1)).with(nowhere);
    var restoreHome = backUp(voters, narrow);
    var restoreAbroad = backUp(List.of(abroad), narrow);
    give(narrow);
    files.applyUntilDone(narrow);
    world.machines.forEach(Machine::kill);
    files.start(world.machines.get(3), narrow);
    files.forgetLog(home);
    restoreHome.run();
    restoreAbroad.run();
    assertInForce(narrow);
    assertFalse(files.isApplied(narrow));
    files.applyUntilDone(narrow);
    assertFalse(files.logged(home).allows(abroad.region));
  }

  @Test
  void itIsAlsoRecalledIfTheBackupsBringTheirOldFilesBack() {
    restoreTwoRegionsAndTheirFilesFromBeforeANarrowing();

    assertFalse(abroad.running().keeps(home));
  }

  @Test
  void andIfEveryOtherReplicaHasRestartedToo() {
    start(first);
    var narrow = first.with(nowhere);
    var restore = backUp(Stream.concat(voters.stream(), Stream.of(abroad)).toList(), first);
    give(narrow);
    files.applyUntilDone(narrow);
    world.machines.forEach(Machine::kill);
    files.start(world.machines.get(3), narrow);

    files.forgetLog(home);
    restore.run();

    assertFalse(abroad.running().keeps(home));
  }

  @Test
  void aRestoreOfEveryRegionSendsNothingToOneThatTheFilesBar() {
    start(first);
    var narrow = first.with(nowhere);
    var restore = backUp(world.machines, narrow);
    give(narrow);
    files.applyUntilDone(narrow);
    files.forgetLog(home);
    restore.run();

    var stored = store();
    world.runFor(ofSeconds(10));
    assertFalse(isServedAbroad(stored));

    give(first);
    assertTrue(isServedAbroad(stored));
  }

  @Test
  void norDoesAPublishGoRoundACutThroughThatRegion() {
    start(first);
    var listed = world.machines.get(3);
    var narrow = first.with(new Residency(Map.of(home, Set.of(listed.region)), Set.of()));
    files.forgetLog(home);
    backUp(world.machines, narrow).run();

    world.cut(voters, List.of(listed));
    world.runFor(ofSeconds(5));

    assertEquals(Outcome.Refused.HOME_UNREACHABLE, world.publish(listed, world.topics.getFirst()));
  }

  @Test
  void aNarrowingThatComesAfterARestoreStopsNothingUntilItIsOrdered() {
    start(first);
    files.forgetLog(home);
    backUp(world.machines, first).run();
    give(first.with(nowhere));

    var stored = store();
    world.runFor(ofSeconds(2));

    assertTrue(isServedAbroad(stored));
  }

  @Test
  @KnownBug("pending-narrowing-cuts-a-region-off")
  void norOnceThatHomeHasRestarted() {
    start(first);
    files.forgetLog(home);
    backUp(world.machines, first).run();
    var narrow = first.with(nowhere);
    give(narrow);
    world.machines.forEach(it -> files.start(it.kill(), narrow));
    world.runFor(ofSeconds(15));

    var stored = store();
    world.runFor(ofSeconds(2));

    assertTrue(isServedAbroad(stored));
  }

  @Test
  void andIfTheRestoredLogHasSinceTakenALongerTime() {
    start(first);
    var narrow = first.with(nowhere);
    var restoreHome = backUp(voters, files.listing(world.machines, ofHours(1)));
    var restoreAbroad = backUp(List.of(abroad), first);
    give(narrow);
    files.applyUntilDone(narrow);

    files.forgetLog(home);
    restoreHome.run();
    restoreAbroad.run();

    assertFalse(abroad.running().keeps(home));
  }

  @Test
  void anOrderThenAdmitsThatRegionForGoodThoughOneThatRecallsTheBarMissesIt() {
    restoreTwoRegionsAndTheirFilesFromBeforeANarrowing();
    give(first);
    var witness = world.machines.get(3);
    var answers = files.silence(witness);
    files.apply(first, voters);
    world.runFor(ofSeconds(10));

    answers.run();
    world.runFor(ofSeconds(15));

    assertInForce(first);
  }

  @Test
  void aRestoreAppliesNoPendingWideningThoughEveryReplicaRestarts() {
    start(first);
    var narrow = first.with(nowhere);
    var restoreHome = backUp(voters, first);
    give(narrow);
    files.applyUntilDone(narrow);
    give(first);
    world.machines.forEach(Machine::kill);
    world.machines.subList(3, 5).forEach(it -> files.start(it, first));

    files.forgetLog(home);
    restoreHome.run();

    assertFalse(abroad.running().keeps(home));
    files.applyUntilDone(first);
    assertInForce(first);
  }

  @Test
  void oneThatHasMissedAWideningHasNoCopyDeletedWhileTheHomeIsDown() {
    start(first);
    var record = files.record(abroad);
    var narrow = first.with(nowhere);
    give(narrow);
    files.applyUntilDone(narrow);
    var witness = world.machines.get(3);
    var answers = files.silence(witness);
    give(first);
    files.apply(first);
    world.runFor(ofSeconds(15));
    voters.forEach(Machine::kill);
    abroad.kill();

    answers.run();
    files.start(abroad, first, record);

    assertTrue(abroad.process.keeps(home));
  }

  @Test
  void oneThatRecallsAFormerLogBarsThatRegionFromTheNewOneUntilAnOrder() {
    start(first);
    var narrow = first.with(nowhere);
    give(narrow);
    files.applyUntilDone(narrow);
    var sleeper = world.machines.get(3);
    var answers = files.silence(sleeper);
    world.judge.historyIsLost = true;
    var rest = Stream.concat(voters.stream(), Stream.of(abroad)).toList();
    rest.forEach(Machine::wipe);
    files.forgetLog(home);
    // For the judge, this stands for the order that removed the home and its list.
    files.apply(first, List.of());
    rest.forEach(it -> files.startWithNoRecord(it, first));
    world.runFor(ofSeconds(30));
    assertTrue(files.logged(home).allows(abroad.region));
    var earlier = store();

    answers.run();
    give(first);

    assertBarredUntilAnOrderThatCostsNoEvent(earlier);
  }

  @Test
  void butABarIsForgottenWithItsHomeByAllThatHearOfTheRemoval() {
    start(first);
    var closed = first.with(new Residency(Map.of(abroad.region, Set.of()), Set.of()));
    give(closed);
    files.applyUntilDone(closed);
    abroad.kill();
    var without = files.listing(world.machines.subList(0, 4), ofMinutes(10));
    give(without);
    files.apply(without, List.of(leaderOfFirstLane(), world.machines.get(3)));
    world.runUntil("the others hear of it", () -> files.isApplied(without));
    world.judge.historyIsLost = true;
    files.forgetLog(abroad.region);

    give(first);
    files.startWithNoRecord(abroad.wipe(), first);
    world.runFor(ofSeconds(20));

    assertInForce(first);
  }

  @Test
  void anOrderThatNeverCommitsShortensNoTimeUnderALaterFile() {
    start(first);
    var shorter = files.listing(world.machines, ofMinutes(5));
    give(shorter);
    files.applyUntilDone(shorter);
    var follower = voters.stream().filter(it -> !it.equals(leaderOfFirstLane())).findFirst().get();
    files.give(follower, () -> first);
    world.runFor(ofSeconds(8));
    files.apply(first, List.of(follower));
    world.runFor(ofSeconds(10));

    give(shorter);

    assertEquals(first.retention(), files.inForce(follower).config().retention());
  }

  @Test
  void aLongerTimeThatOnlyALostRecordAndFileHadFallsNoLowerThanTheLog() {
    start(first);
    var early = voters.getLast();
    files.give(early, () -> files.listing(world.machines, ofHours(1)));
    world.runFor(ofSeconds(8));

    files.startWithNoRecord(early.wipe(), files.listing(world.machines, ofMinutes(5)));
    world.runFor(ofSeconds(15));

    assertInForce(first);
  }

  @Test
  void soDoesOneThatAnEmptyFolderBorrowsFromANeighbour() {
    start(first);
    files.give(voters.getFirst(), () -> files.listing(world.machines, ofHours(1)));
    world.runFor(ofSeconds(8));
    var emptied = voters.getLast().wipe();

    files.startWithNoRecord(emptied, first);
    world.runFor(ofSeconds(15));

    assertEquals(first, files.inForce(emptied).config());
  }

  @Test
  void anOrderShortensATimeOnlyAsFarAsALateFileAgrees() {
    start(first);
    var late = voters.stream().filter(it -> !it.equals(leaderOfFirstLane())).findFirst().get();
    var shorter = files.listing(world.machines, ofMinutes(5));
    give(shorter);
    files.give(late, () -> files.listing(world.machines, ofMinutes(7)));
    world.runFor(ofSeconds(8));

    files.apply(shorter);
    world.runFor(ofSeconds(10));

    assertEquals(shorter.retention(), files.logged(home).retention());
    assertEquals(ofMinutes(7), files.inForce(late).config().retention());
  }

  @Test
  void aLostRecordThatBorrowsAListWhichHasJustNarrowedFollowsTheLog() {
    start(first);
    var narrow = first.with(nowhere);
    give(narrow);
    Predicate<Machine> hasNarrowed = it -> files.inForce(it).config().equals(narrow);
    files.apply(narrow);
    world.runUntil("a voter narrows", () -> voters.stream().anyMatch(hasNarrowed));
    var quickest = voters.stream().filter(hasNarrowed).findFirst().get().kill();

    files.start(quickest, first, ConfigRecord.lost(first, home, Set.of()));
    assertEquals(first, files.inForce(quickest).config());
    world.runFor(ofSeconds(15));

    assertInForce(narrow);
  }

  @Test
  void aDrillsOrderBarsThatRegionUntilTheNextOrder() {
    assertBarredUntilAnOrderThatCostsNoEvent(startOneOnADrillsFolder());
  }

  @Test
  @KnownBug("stray-folder-bars-a-region")
  void aDrillsFolderBarsNoRegion() {
    startOneOnADrillsFolder();

    assertTrue(
        files.inForce(abroad).config().topology().keeps(abroad.region, home), "it is barred");
  }

  /** Gives an event that was stored before. */
  private Cursor startOneOnADrillsFolder() {
    start(first);
    var narrow = first.with(nowhere);
    var endTheDrill = backUp(world.machines, first);
    give(narrow);
    files.applyUntilDone(narrow);
    files.forgetLog(home);
    endTheDrill.run();
    assertInForce(first);
    var earlier = store();
    // The drill's clock was ahead, so no later order of the real home has a higher version.
    var barred = Set.of(world.machines.get(3).region, abroad.region);
    var bars = new RecalledBars.Bars(Integer.MAX_VALUE, barred);
    var drilled =
        new ConfigRecord(narrow, ConfigRecord.Basis.KNOWN, 0, new RecalledBars(Map.of(home, bars)));

    files.start(voters.getLast().kill(), first, drilled);
    world.runFor(ofSeconds(15));
    return earlier;
  }

  @Test
  void aHomeWithNoMajorityTakesNoOrderThenOrLater() {
    start(first);
    var narrow = first.with(nowhere);
    give(narrow);
    var heals = voters.stream().map(it -> world.isolate(List.of(it))).toList();
    world.runFor(ofSeconds(2));
    files.apply(narrow);
    world.runFor(ofSeconds(10));
    heals.forEach(Runnable::run);
    world.runFor(ofSeconds(10));
    assertInForce(first);
  }

  @Test
  void aLeaderWithNoRecordExpiresByItsLog() {
    start(first);
    var topic = world.topics.getFirst();
    assertTrue(world.publish(abroad, topic) instanceof Outcome.Stored);
    // They follow no file, and have the world's three seconds in force.
    voters.forEach(Machine::kill);
    world.settle().runFor(ofSeconds(20));
    assertFalse(world.judge.hasExpired(topic, 1));
  }

  @Test
  void aHomeThatIsRestoredFromBeforeANarrowingFeedsNoRegionThatHadIt() {
    start(first);
    var narrow = first.with(nowhere);
    var restore = backUp(voters, narrow);
    give(narrow);
    files.applyUntilDone(narrow);
    restore.run();
    assertEquals(narrow, files.inForce(abroad).config());
    assertFalse(files.isApplied(narrow));
    files.applyUntilDone(narrow);
  }

  @Test
  void aHomeThatIsRebuiltAtOnceTakesOrdersAgain() {
    start(first);
    world.judge.historyIsLost = true;
    voters.forEach(Machine::wipe);
    voters.forEach(it -> files.startWithNoRecord(it, first));
    give(drastic);
    files.applyUntilDone(drastic);
    assertEquals(drastic.retention(), files.logged(home).retention());
  }

  @Test
  void aReplicaWithAnotherCountOfLanesIsNeverLive() {
    start(first);
    world.judge.historyIsLost = true;
    var fewer = world.topology.laneCounts().with(home, 2);
    files.silence(abroad);
    files.startWithNoRecord(abroad.wipe(), files.listing(world.machines, ofMinutes(10), fewer));
    world.runFor(ofSeconds(10));
    assertTrue(abroad.process.standing(home).cutOff());
  }

  @Test
  void theFirstSettingsOfAnOldLogApplyNothingThatIsPending() {
    startWithOldLogs();
    give(drastic);
    files.apply(drastic);
    world.runFor(ofSeconds(10));
    letLogsTakeSettings();
    assertInForce(first);
    files.applyUntilDone(drastic);
  }

  @Test
  void theFirstSettingsAreNotThoseOfOneOddRecord() {
    startWithOldLogs();
    // A replica that restarts may not get back a lane that prefers another.
    var lane = world.topology.lanes(home).getFirst();
    var leader = world.machine(world.topology.preferenceOrder(home, lane).getFirst());
    if (!leader.equals(leaderOfFirstLane())) {
      files.start(leaderOfFirstLane().kill(), first, ConfigRecord.known(first));
      world.runFor(ofSeconds(15));
    }
    var narrow = first.with(nowhere);
    files.start(leader.kill(), narrow, ConfigRecord.known(narrow));
    world.runUntil(
        "it leads again", () -> world.leaders(world.topology.lanes().getFirst()).contains(leader));
    letLogsTakeSettings();
    assertEquals(first, files.inForce(abroad).config());
    give(first);
    files.applyUntilDone(first);
    assertTrue(files.logged(home).exist());
  }

  @Test
  void norDoTheyBarARegionThatAnOlderReleaseHasAdmitted() {
    startWithOldLogs();
    voters.forEach(it -> files.start(it.kill(), first, ConfigRecord.known(first.with(nowhere))));
    world.runFor(ofSeconds(10));
    letLogsTakeSettings();
    assertTrue(files.logged(home).allows(abroad.region));
    files.applyUntilDone(first);
    assertTrue(files.logged(home).exist());
  }

  @Test
  void aLostRecordTakesNoTimeThatOnlyOtherHomesHaveOrdered() {
    start(first);
    var shorter = files.listing(world.machines, ofMinutes(5));
    give(shorter);
    files.apply(shorter, world.machines.subList(0, 4));
    world.runFor(ofSeconds(10));
    abroad.kill();
    world.runFor(ofSeconds(10));
    var onDisk = Set.copyOf(world.topology.regions());
    files.start(abroad, shorter, ConfigRecord.lost(shorter, abroad.region, onDisk));
    assertEquals(first, files.inForce(abroad).config());
  }

  @Test
  void anEmptyFolderThatHearsItsLogFirstStillTakesANeighboursLists() {
    var barred = first.with(new Residency(Map.of(abroad.region, Set.of()), Set.of()));
    world.machines.forEach(it -> files.start(it, barred));
    world.runFor(ofSeconds(15));
    give(first);
    abroad.kill();
    var emptied = voters.getLast().wipe();
    var answers = files.silence(emptied);
    files.startWithNoRecord(emptied, first);
    world.runFor(ofSeconds(15));
    answers.run();
    world.runFor(ofSeconds(6));
    assertEquals(barred, files.inForce(emptied).config());
  }

  @Test
  void twoEmptyFoldersApplyNoPendingNarrowingBeforeTheThirdAnswers() {
    start(first);
    var narrow = first.with(new Residency(Map.of(abroad.region, Set.of()), Set.of()));
    give(narrow);
    var answers = files.silence(voters.getLast());
    world.judge.historyIsLost = true;
    var emptied = voters.subList(0, 2);
    emptied.forEach(Machine::wipe);
    emptied.forEach(it -> files.startWithNoRecord(it, narrow));
    world.runFor(ofSeconds(20));

    answers.run();
    world.runFor(ofSeconds(6));

    assertInForce(first);
  }

  @Test
  void aDeadRegionCanBeRemovedBeforeAnOldLogHasSettings() {
    startWithOldLogs();
    abroad.kill();
    var without = files.listing(world.machines.subList(0, 4), ofMinutes(10));
    give(without);
    files.applyUntilDone(without);
    letLogsTakeSettings();
    assertEquals(Set.copyOf(without.topology().regions()), files.logged(home).regions().keySet());
  }

  @Test
  void aBackupFromBeforeSuchARemovalCarriesItOutToo() {
    startWithOldLogs();
    var without = files.listing(world.machines.subList(0, 4), ofMinutes(10));
    var old = voters.getLast();
    var disk = old.snapshot();
    var record = files.record(old);
    abroad.kill();
    give(without);
    files.applyUntilDone(without);
    letLogsTakeSettings();
    files.start(old.restore(disk), first, record);
    world.runFor(ofSeconds(15));
    give(without);
    assertTrue(files.isApplied(without));
  }

  @Test
  void aBorrowedRecordRemovesNoRegionThatTheLogHasYetToList() {
    var old = world.machines.subList(0, 4);
    var without = files.listing(old, ofMinutes(10));
    old.forEach(it -> files.start(it, without));
    world.runFor(ofSeconds(15));
    var early = voters.getLast();
    List.of(early, old.getLast()).forEach(it -> files.give(it, () -> first));
    world.runFor(ofSeconds(8));
    files.start(early.kill(), without, ConfigRecord.lost(without, home, Set.of()));
    world.runFor(ofSeconds(15));
    assertTrue(files.inForce(early).config().topology().has(abroad.region));
  }

  private void assertBarredUntilAnOrderThatCostsNoEvent(Cursor earlier) {
    assertFalse(abroad.running().keeps(home));
    assertTrue(files.logged(home).allows(abroad.region));
    for (var it : List.of(voters.getFirst(), abroad)) {
      var pending = files.inForce(it).pending().toString();
      assertTrue(pending.contains("recalls an order that bars " + abroad.region), pending);
    }
    var later = store();

    files.applyUntilDone(first);
    world.settle().runFor(ofSeconds(15));

    assertInForce(first);
    assertTrue(files.isApplied(first));
    var from = new Cursor(earlier.epoch(), earlier.seq() - 1);
    var read = new Read(world.topics.getFirst(), from, 2, 64 << 10, false);
    var pages = new ArrayList<Page>();
    world.machines.forEach(it -> it.process.topics().read(read, pages::add));
    world.runUntil("every replica answers", () -> pages.size() == world.machines.size());
    for (var page : pages) {
      var seqs = assertInstanceOf(Page.Events.class, page).events().stream().map(it -> it.seq());
      assertEquals(List.of(earlier.seq(), later.seq()), seqs.toList());
    }
  }

  private boolean isServedAbroad(Cursor event) {
    var from = new Cursor(event.epoch(), event.seq() - 1);
    var pages = new ArrayList<Page>();
    abroad
        .process
        .topics()
        .read(new Read(world.topics.getFirst(), from, 1, 64 << 10, false), pages::add);
    world.runUntil("it answers", () -> !pages.isEmpty());
    return pages.getFirst() instanceof Page.Events page && !page.events().isEmpty();
  }

  private Cursor store() {
    var outcome = world.publish(voters.getFirst(), world.topics.getFirst());
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor();
  }

  private void restoreTwoRegionsAndTheirFilesFromBeforeANarrowing() {
    start(first);
    var narrow = first.with(nowhere);
    var restoreHome = backUp(voters, first);
    var restoreAbroad = backUp(List.of(abroad), first);
    give(narrow);
    files.applyUntilDone(narrow);
    files.forgetLog(home);
    restoreHome.run();
    restoreAbroad.run();
    world.runFor(ofSeconds(20));
  }

  /** The result restores them all, and starts them on that file. */
  private Runnable backUp(List<Machine> machines, Config file) {
    var disks = machines.stream().map(Machine::snapshot).toList();
    var records = machines.stream().map(files::record).toList();
    return () -> {
      world.judge.historyIsLost = true;
      machines.forEach(Machine::kill);
      for (int i = 0; i < machines.size(); i++)
        files.start(machines.get(i).restore(disks.get(i)), file, records.get(i));
      world.runFor(ofSeconds(30));
    };
  }

  private void startWithAnEmptyList() {
    world.machines.forEach(it -> files.start(it, first.with(nowhere)));
    world.runUntil("the home has settings", () -> files.logged(home).exist());
    world.runFor(ofSeconds(8));
  }

  private void startWithOldLogs() {
    files.dropProposals(true);
    start(first);
    world.machines.forEach(Machine::kill);
    world.machines.forEach(it -> files.start(it, first, ConfigRecord.known(first)));
    world.settle().runFor(ofSeconds(15));
    assertFalse(files.logged(home).exist());
  }

  private void letLogsTakeSettings() {
    files.dropProposals(false);
    world.runFor(ofSeconds(10));
  }

  private Machine leaderOfFirstLane() {
    return world.leaders(world.topology.lanes(home).getFirst()).getFirst();
  }

  private void assertInForce(Config config) {
    world.machines.forEach(it -> assertEquals(config, files.inForce(it).config()));
  }

  private void start(Config file) {
    world.machines.forEach(it -> files.start(it, file));
    world.settle().runFor(ofSeconds(15));
  }

  private void give(Config file) {
    world.machines.forEach(it -> files.give(it, () -> file));
    world.runFor(ofSeconds(12));
  }
}
