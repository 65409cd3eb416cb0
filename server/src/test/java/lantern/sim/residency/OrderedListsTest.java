package lantern.sim.residency;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Residency;
import lantern.base.config.Config;
import lantern.base.config.ConfigException;
import lantern.base.config.ConfigRecord;
import lantern.sim.ConfigFiles;
import lantern.sim.Machine;
import lantern.sim.ResidencyJudge;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Only an order changes a home's list, and an order reaches the replicas that missed it. */
class OrderedListsTest {
  @AutoClose private final World world = new World(Settings.of(3, 1, 1), 1);
  private final ResidencyJudge judge = new ResidencyJudge(world);
  private final ConfigFiles files = new ConfigFiles(world);
  private final List<Machine> home = world.in(0);
  private final Machine listed = world.in(1).getFirst();
  private final Machine abroad = world.in(2).getFirst();
  private final List<Machine> bothEnds = List.of(home.getLast(), abroad);
  private final Config wide = files.listing(world.machines, ofMinutes(10));
  private final Residency list =
      new Residency(Map.of(home.getFirst().region, Set.of(listed.region)), Set.of());
  private final Config narrow = wide.with(list);

  OrderedListsTest() {
    files.areFarAnswersLate = true;
  }

  @Test
  void aWiderFileLeaksNothingThoughNoObjectionIsHeard() {
    start(world.machines, narrow);
    files.silence(home.getFirst());
    give(allBut(List.of(home.getFirst())), wide);
    assertNoLeak();
  }

  @Test
  void aStaleFileThatAddsARegionPutsItOnNoList() {
    addARegionByAStaleFile();
    assertNoLeak();
  }

  @Test
  void norDoesItBeforeAnyLogHasSettings() {
    files.dropProposals(true);
    addARegionByAStaleFile();
    assertNoCopy();
  }

  private void addARegionByAStaleFile() {
    var old = allBut(List.of(abroad));
    start(old, files.listing(old, ofMinutes(10)).with(list));
    give(List.of(home.getLast()), wide);
    files.start(abroad, wide);
  }

  @Test
  void theFirstToStartAfterAnOutageWidensNothing() {
    start(world.machines, narrow);
    give(List.of(listed, abroad), wide);
    home.forEach(Machine::kill);
    files.start(home.getLast(), wide);
    world.runFor(ofSeconds(8));
    start(home.subList(0, 2), narrow);
    assertNoLeak();
  }

  @Test
  void lostRecordsLeakNothingThoughTheFileIsStaleAndNobodyAnswers() {
    start(world.machines, narrow);
    var answers = allBut(bothEnds).stream().map(files::silence).toList();
    bothEnds.forEach(Machine::kill);
    bothEnds.forEach(
        it -> files.start(it.kill(), wide, ConfigRecord.lost(wide, it.region, Set.of())));
    assertNoCopy();
    answers.forEach(Runnable::run);
    assertNoLeak();
    bothEnds.forEach(it -> assertEquals(narrow, files.inForce(it).config()));
  }

  @Test
  void norDoTheyBeforeAnyLogHasSettings() {
    files.dropProposals(true);
    start(world.machines, narrow);
    allBut(bothEnds).forEach(files::silence);
    bothEnds.forEach(
        it -> files.start(it.kill(), wide, ConfigRecord.lost(wide, it.region, Set.of())));
    assertNoCopy();
  }

  @Test
  void foldersThatPassForThoseOfAnOldReleaseTakeTheOthersLists() {
    start(world.machines, narrow);
    bothEnds.forEach(it -> files.start(it.kill(), narrow, ConfigRecord.ofFirstLevel(narrow)));
    assertNoLeak();
  }

  @Test
  void aLostRecordCarriesOutNoPendingNarrowing() {
    start(world.machines, wide);
    store();
    give(world.machines, narrow);
    var heal = world.isolate(List.of(abroad));
    var onDisk = Set.copyOf(world.topology.regions());
    files.start(abroad.kill(), narrow, ConfigRecord.lost(narrow, abroad.region, onDisk));
    assertFalse(copyAfterAWhile().isEmpty());
    heal.run();
    assertFalse(copyAfterAWhile().isEmpty());
  }

  @Test
  void replicasThatWereCutOffDuringAnOrderCarryItOutOnceTheyAreBack() {
    missAnOrderToNarrow().run();
    assertNoLeak();
  }

  @Test
  void soDoThoseWhoseFileIsBroken() {
    var heal = missAnOrderToNarrow();
    for (var it : bothEnds) {
      files.give(
          it,
          () -> {
            throw new ConfigException("not valid YAML");
          });
    }
    heal.run();
    assertNoLeak();
  }

  @Test
  void anOrderThatReachedOnlyTheHomeSpreadsOverLinksThatNeverBroke() {
    start(world.machines, wide);
    give(home, narrow);
    order(narrow, home);
    assertNoLeak();
  }

  @Test
  void anOrderThatNeverReachedTheHomeChangesNothingAndStaysPending() {
    start(world.machines, wide);
    var heal = world.isolate(List.of(listed));
    var others = allBut(List.of(listed));
    for (var file : List.of(narrow, wide)) {
      give(others, file);
      order(file, others);
    }
    give(world.machines, narrow);
    order(narrow, List.of(listed));
    heal.run();
    world.runFor(ofSeconds(15));
    world.machines.forEach(it -> assertEquals(wide, files.inForce(it).config()));
    files.applyUntilDone(narrow);
    assertNoLeak();
  }

  @Test
  void aReplicaThatMissedAnOrderToWidenLearnsItFromItsNeighbours() {
    start(world.machines, narrow);
    var absent = home.getLast().kill();
    give(world.machines, wide);
    order(wide, world.machines);
    world.isolate(List.of(listed));
    files.start(absent, wide);
    assertEquals(wide, files.inForce(absent).config());
  }

  @Test
  void aReplicaWithAnOlderOrderTeachesNothing() {
    stopAllAfterAnOrderThatOneMissed();
    files.start(listed, wide);
    world.runFor(ofSeconds(8));
    files.start(abroad, wide);
    assertEquals(narrow, files.inForce(abroad).config());
  }

  @Test
  void norWhenTheTwoStartBackToBack() {
    stopAllAfterAnOrderThatOneMissed();
    files.start(listed, wide);
    files.start(abroad, narrow);
    assertEquals(narrow, files.inForce(abroad).config());
  }

  @Test
  void aRebuiltRegionKeepsNoListThatWasOnlyPending() {
    assertAPendingListIsTakenBackAfterRebuilding(List.of(abroad));
  }

  @Test
  void norDoesARebuiltHome() {
    assertAPendingListIsTakenBackAfterRebuilding(home);
  }

  @Test
  void norDoesOneThatHasLostItsLogToo() {
    start(world.machines, wide);
    give(world.machines, narrow);
    world.judge.historyIsLost = true;
    home.forEach(Machine::wipe);
    world.runFor(ofSeconds(12));
    home.forEach(it -> files.startWithNoRecord(it, narrow));
    world.runFor(ofSeconds(20));
    give(world.machines, wide);
    world.runFor(ofSeconds(8));
    world.machines.forEach(it -> assertEquals(wide, files.inForce(it).config()));
  }

  @Test
  void anOrderToWidenWaitsForEachReplicasOwnFile() {
    start(world.machines, narrow);
    give(allBut(List.of(abroad)), wide);
    order(wide, home);
    assertNoCopy();
    give(world.machines, wide);
    assertFalse(copyAfterAWhile().isEmpty());
  }

  @Test
  void aSettledClusterAsksNothingThoughAChangeIsPending() {
    start(world.machines, wide);
    give(world.machines, narrow);
    long asked = world.counts.get("questions of what is in force");
    world.runFor(ofSeconds(20));
    assertEquals(asked, world.counts.get("questions of what is in force"));
  }

  @Test
  void noEventPassesBetweenTwoReplicasThatHaveYetToLearnOfTheOrder() {
    var heal = missAnOrderToNarrow();
    store();
    bothEnds.forEach(files::silence);
    heal.run();
    assertEquals(List.of(), copyAfterAWhile());
  }

  @Test
  void backupsFromBothSidesOfAnOrderLeakNothing() {
    start(world.machines, wide);
    var before = allBut(home).stream().map(files::record).toList();
    give(world.machines, narrow);
    order(narrow, world.machines);
    world.judge.historyIsLost = true;
    world.machines.forEach(it -> it.restore(it.kill().snapshot()));

    for (int i = 0; i < before.size(); i++) files.start(allBut(home).get(i), narrow, before.get(i));
    world.runFor(ofSeconds(15));
    start(home, narrow);

    assertNoCopy();
  }

  @Test
  void aCopiedFolderObeysNoOrderThatALaterOneHasUndone() {
    start(world.machines, wide);
    give(world.machines, narrow);
    order(narrow, world.machines);
    var running = allBut(List.of(listed.kill()));
    give(running, wide);
    order(wide, running);
    awaitAbroad(wide);
    running.forEach(Machine::kill);
    start(List.of(listed), wide);
    world.judge.historyIsLost = true;

    start(List.of(abroad.restore(abroad.kill().snapshot())), wide);

    assertEquals(wide.residency(), files.inForce(abroad).config().residency());
  }

  @Test
  void aReplicaThatNeverHearsItsHomeGivesNoOrderOfADrill() {
    start(world.machines, wide);
    var stray = home.getLast().kill();
    world.cut(List.of(stray), home.subList(0, 2));
    files.start(
        stray, narrow, new ConfigRecord(narrow, ConfigRecord.Basis.KNOWN, Integer.MAX_VALUE));
    world.runFor(ofSeconds(15));

    assertEquals(wide.residency(), files.inForce(abroad).config().residency());
  }

  private void assertAPendingListIsTakenBackAfterRebuilding(List<Machine> region) {
    start(world.machines, wide);
    give(world.machines, narrow);
    region.forEach(Machine::kill);
    region.forEach(it -> files.startWithNoRecord(it, narrow));
    world.runFor(ofSeconds(10));
    give(world.machines, wide);
    world.runFor(ofSeconds(8));
    region.forEach(it -> assertEquals(wide.residency(), files.inForce(it).config().residency()));
  }

  private Runnable missAnOrderToNarrow() {
    start(world.machines, wide);
    var heal = world.isolate(bothEnds);
    give(allBut(bothEnds), narrow);
    order(narrow, allBut(bothEnds));
    return heal;
  }

  private void assertNoLeak() {
    world.runFor(ofSeconds(8));
    for (var it : world.machines) {
      var inForce = files.inForce(it).config().topology();
      assertFalse(inForce.keeps(abroad.region, home.getFirst().region), it + " has the wider list");
    }
    assertNoCopy();
  }

  private void assertNoCopy() {
    store();
    assertEquals(List.of(), copyAfterAWhile());
  }

  private List<String> copyAfterAWhile() {
    world.runFor(ofSeconds(8));
    return judge.filesOf(home.getFirst().region, abroad);
  }

  private void store() {
    var topic = world.topics.getFirst();
    world.runUntil(
        "it is stored", () -> world.publish(home.getFirst(), topic) instanceof Outcome.Stored);
  }

  private void start(List<Machine> machines, Config file) {
    machines.forEach(it -> files.start(it, file));
    world.runUntil("all are ready", () -> machines.stream().allMatch(world::isWell));
    world.runFor(ofSeconds(10));
  }

  private void give(List<Machine> machines, Config file) {
    machines.forEach(it -> files.give(it, () -> file));
    world.runFor(ofSeconds(8));
  }

  private void order(Config file, List<Machine> reached) {
    files.apply(file, reached);
    world.runFor(ofSeconds(4));
  }

  /** An order takes one review in the home, and up to two more to reach another region. */
  private void awaitAbroad(Config file) {
    world.runUntil("it has the order", () -> files.inForce(abroad).config().equals(file));
  }

  private List<Machine> allBut(List<Machine> some) {
    return world.machines.stream().filter(it -> !some.contains(it)).toList();
  }

  private void stopAllAfterAnOrderThatOneMissed() {
    start(world.machines, narrow);
    give(world.machines, wide);
    order(wide, world.machines);
    listed.kill();
    give(world.machines, narrow);
    order(narrow, world.machines);
    awaitAbroad(narrow);
    home.forEach(Machine::kill);
    abroad.kill();
  }
}
