package lantern.sim.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.TreeMap;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.base.log.Lane;
import lantern.base.log.LaneLog;
import lantern.base.topic.Cursor;
import lantern.node.replica.Controls.Change;
import lantern.sim.Auditor;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Several voters' copies of a lane are flawed at once, so none may count on the others. */
class SharedFlawTest {
  @AutoClose private World world;
  private List<Machine> home;
  private Cursor last;

  @Test
  void aHomeThatGrewFromAShortLogKeepsItThroughARestart() {
    var first = beginWithOneOfThree();
    loseTheStart(first);
    world.judge.historyIsLost = true;
    world.runUntil("it goes on", () -> world.isWell(first.start()));
    grow();
    write(2);

    home.forEach(Machine::kill);
    home.subList(0, 2).forEach(Machine::start);

    assertEquals(0, laneOn(first).drops());
    world.runUntil("two are enough", () -> home.stream().limit(2).allMatch(world::isWell));
    assertEquals(new Cursor(last.epoch(), last.seq() + 1), write(1));
    assertGoesOnInItsEpoch();
    home.forEach(it -> assertEquals(0, laneOn(it).drops()));
  }

  @Test
  void backupsThatAllLackTheirStartKeepTheRest() {
    begin(3, 1);
    home.forEach(this::loseTheStart);

    home.forEach(it -> it.restore(it.snapshot()));

    world.judge.historyIsLost = true;
    assertGoesOnInANewEpoch();
  }

  @Test
  void soDoesOneBesideEmptyFolders() {
    begin(3, 1);
    home.forEach(this::loseTheStart);

    home.getFirst().restore(home.getFirst().snapshot());
    home.subList(1, 3).forEach(Machine::wipe);

    world.judge.historyIsLost = true;
    assertGoesOnInANewEpoch();
  }

  @Test
  void twoVotersFetchTheStartFromTheThirdAndKeepTheEpoch() {
    soDoOtherShares(3, 2);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "5, 4"})
  void soDoOtherShares(int voters, int flawed) {
    begin(voters);
    home.forEach(Machine::kill);

    home.subList(0, flawed).forEach(this::loseTheStart);

    assertGoesOnInItsEpoch();
    home.forEach(
        it ->
            assertTrue(
                laneOn(it).log().firstPosition() <= laneOn(it).committed().expiredThrough() + 1));
    Auditor.readEverything(world);
  }

  @Test
  void aStartThatNeighboursHaveOfferedIsAwaitedThroughACut() {
    begin(3);
    var flawed = home.getLast();
    loseTheStart(flawed);
    flawed.start();
    world.runUntil("it has an offer", () -> laneOn(flawed).awaitsRefill());
    // With no majority it is not refilled, so it has the time to ask both neighbours.
    var resumes = home.subList(0, 2).stream().map(Machine::hangDisk).toList();
    Runnable mend = world.runFor(ofSeconds(3)).isolate(List.of(flawed));
    resumes.forEach(Runnable::run);

    world.runFor(ofSeconds(20));
    mend.run();

    assertGoesOnInItsEpoch();
    assertFalse(laneOn(flawed).index().hasGivenUpItsStart());
    Auditor.readEverything(world);
  }

  @Test
  void anotherRegionServesAShortLogThroughARestartInACut() {
    begin(3, 3);
    var far = world.in(1);
    far.forEach(Machine::wipe);
    home.forEach(this::loseTheStart);
    world.judge.historyIsLost = true;
    world.settle().runFor(ofSeconds(3)).isolate(home);

    far.forEach(it -> it.kill().start());
    world.runFor(ofSeconds(5));

    for (var machine : far) {
      assertEquals(0, laneOn(machine).drops());
      assertTrue(laneOn(machine).index().isWhole());
      assertTrue(laneOn(machine).index().lastSeq(world.topics.getFirst()) >= last.seq());
    }
  }

  @Test
  void butFetchesAStartThatOnlyItHasLost() {
    begin(3, 1);
    var far = world.in(1).getFirst().wipe();
    world.judge.excuseLoss(far.region);
    world.settle();
    write(70);

    loseTheStart(far);

    Auditor.readEverything(world.settle());
    assertFalse(laneOn(far).index().hasGivenUpItsStart());
  }

  @Test
  void anOnlyVoterPassesOverExpiredDamageThatAnotherRegionHasTrimmed() {
    begin(1, 1);

    damageWhatHasExpired();

    assertGoesOnInItsEpoch();
    Auditor.readEverything(world.settle());
  }

  @Test
  void soDoVotersThatShareIt() {
    begin(3, 1);

    damageWhatHasExpired();

    assertGoesOnInItsEpoch();
    Auditor.readEverything(world.settle());
  }

  @Test
  void backupsThatEndBeforeTheirCheckpointsAreFinishedFromAnotherRegion() {
    begin(3, 1);

    restoreWithLaterIndexes();

    assertGoesOnInANewEpoch();
    Auditor.readEverything(world.settle());
  }

  @Test
  void withNoOtherRegionTheyAreKeptUntilAnOperatorGivesThemUp() {
    begin(3);

    restoreWithLaterIndexes();

    assertIsKeptUntilGivenUp();
  }

  @Test
  @KnownBug("torn-backup-is-refused")
  void thoughTheirCheckpointsWouldDoToGoOn() {
    begin(3);

    restoreWithLaterIndexes();

    assertGoesOnInANewEpoch();
  }

  @Test
  void suchBackupsGiveWayToAnOlderOneThatIsWhole() {
    begin(3);
    var whole = home.getLast().snapshot();
    var backedUp = write(3);

    restoreWithLaterIndexes();
    home.getLast().restore(whole);

    last = backedUp;
    assertGoesOnInANewEpoch();
  }

  @Test
  void backupsThatStartAfterTheirCheckpointsAreKeptToo() {
    begin(3);
    var early = home.stream().map(Machine::snapshot).toList();
    write(200);

    world.judge.excuseLoss(home.getFirst().region);
    home.forEach(it -> it.restore(spliced(it.snapshot(), early.get(it.number))));

    assertIsKeptUntilGivenUp();
  }

  @Test
  void aBackupFromBeforeTheHomeGrewAcknowledgesNothingAlone() {
    var first = beginWithOneOfThree();
    var backup = first.snapshot();
    grow();

    assertAcknowledgesNothingAloneOn(backup);
  }

  @Test
  void norDoesOneFromWhenItHadShrunk() {
    begin(3);
    home.subList(1, 3).forEach(this::removeVoter);
    write(10);
    var backup = home.getFirst().snapshot();
    home.forEach(this::addVoter);

    assertAcknowledgesNothingAloneOn(backup);
  }

  private void assertAcknowledgesNothingAloneOn(Machine.Snapshot backup) {
    var first = home.getFirst();
    world.judge.excuseLoss(first.region);
    home.forEach(Machine::wipe);
    first.restore(backup);
    awaitTheHome();
    home.subList(1, 3).forEach(Machine::kill);

    assertFalse(world.publish(first, world.topics.getFirst()) instanceof Outcome.Stored);
  }

  private Machine beginWithOneOfThree() {
    world = new World(settings(3), 1);
    home = world.in(0);
    var first = home.getFirst();
    first.listing(List.of(first)).start();
    world.runUntil("it has formed", () -> world.isWell(first));
    world.runFor(ofSeconds(1));
    write(200);
    return first;
  }

  private void grow() {
    var first = home.getFirst();
    first.ownFile = null;
    first.relist();
    world.settle();
    home.forEach(this::addVoter);
  }

  private static Settings settings(Integer... replicas) {
    return Settings.of(replicas).withLanes(1).withRetention(ofMinutes(2), ofMinutes(10));
  }

  private void begin(Integer... replicas) {
    world = World.running(settings(replicas), 1);
    home = world.in(0);
    write(200);
  }

  private void addVoter(Machine newcomer) {
    var lane = world.topology.lanes().getFirst();
    world.runUntil(
        "it votes",
        () -> {
          home.forEach(it -> it.process.change(new Change.Add(newcomer.id)));
          return world.group(newcomer, lane).confirmed();
        });
  }

  private void removeVoter(Machine leaving) {
    var lane = world.topology.lanes().getFirst();
    world.runUntil(
        "it is removed",
        () -> {
          home.forEach(it -> it.process.change(new Change.Remove(leaving.id)));
          return !world.group(home.getFirst(), lane).voters().contains(leaving.id);
        });
    world.runFor(ofSeconds(2));
  }

  /** Deletes the segments that the newest checkpoint covers, though they have not all expired. */
  private void loseTheStart(Machine machine) {
    var segments = LostStartTest.segmentsOn(machine.kill());
    segments.subList(0, segments.size() - 3).forEach(machine.disk.volume::unlink);
    machine.wasHarmed = true;
  }

  /** Spoils the newest entry that the other region can trim, which a restart applies again. */
  private void damageWhatHasExpired() {
    var far = laneOn(world.in(1).getFirst());
    far.trimExpired(Long.MAX_VALUE);
    long position = far.log().firstPosition() - 1;
    var log = laneOn(home.getFirst()).log();
    world.runUntil("it is read", () -> log.read(position, 0) instanceof LaneLog.Read.Entries);
    byte[] entry = ((LaneLog.Read.Entries) log.read(position, 0)).entries().getFirst().bytes();
    for (var machine : home) {
      var volume = machine.kill().disk.volume;
      for (String segment : LostStartTest.segmentsOn(machine)) {
        byte[] bytes = volume.bytesOf(segment);
        int at = new String(bytes, ISO_8859_1).indexOf(new String(entry, ISO_8859_1));
        if (at < 0) continue;
        bytes[at + entry.length / 2] ^= 1;
        volume.replace(segment, bytes);
      }
      machine.wasHarmed = true;
    }
  }

  /** Both checkpoints of each backup are later than its log. */
  private void restoreWithLaterIndexes() {
    var early = home.stream().map(Machine::snapshot).toList();
    write(5);
    for (int i = 0; i < 120; i++) {
      world.publish(
          home.getFirst(),
          List.of(world.author.kept(world.topicsOf(laneOn(home.getFirst()).id()).getLast())));
      world.runFor(ofSeconds(1));
    }
    world.judge.excuseLoss(home.getFirst().region);
    home.forEach(it -> it.restore(spliced(early.get(it.number), it.snapshot())));
  }

  private static Machine.Snapshot spliced(Machine.Snapshot lanes, Machine.Snapshot index) {
    var files = new TreeMap<>(lanes.files());
    files.keySet().removeIf(file -> file.startsWith("index/"));
    files.putAll(new TreeMap<>(index.files()).subMap("index/", "index0"));
    return new Machine.Snapshot(files, lanes.births(), lanes.markedToken());
  }

  private void assertGoesOnInItsEpoch() {
    awaitTheHome();
    assertEquals(new Cursor(last.epoch(), last.seq() + 1), write(1));
  }

  private void assertGoesOnInANewEpoch() {
    var before = last;
    awaitTheHome();
    assertEquals(before.seq() + 1, write(1).seq());
    assertNotEquals(before.epoch(), last.epoch());
    world.settle();
  }

  private void assertIsKeptUntilGivenUp() {
    home.forEach(Machine::start);
    world.runFor(ofSeconds(40));
    for (var machine : home) {
      assertEquals(0, laneOn(machine).drops());
      assertTrue(machine.snapshot().files().containsKey("index/lisbon.0/newer.heads"));
      String trouble = world.group(machine, laneOn(machine).id()).trouble();
      assertTrue(trouble.contains("index/lisbon.0/start-over"), trouble);
    }

    for (var machine : home) {
      var folder = machine.kill().snapshot();
      var files = new TreeMap<>(folder.files());
      files.put("index/lisbon.0/start-over", new byte[0]);
      machine.restore(new Machine.Snapshot(files, folder.births(), folder.markedToken()));
    }

    awaitTheHome();
    world.runFor(ofSeconds(3));
    assertEquals(1, write(1).seq());
    assertFalse(home.getFirst().snapshot().files().containsKey("index/lisbon.0/start-over"));
  }

  private void awaitTheHome() {
    home.forEach(Machine::start);
    world.runUntil("the home is well", () -> home.stream().allMatch(world::isWell));
  }

  private static Lane laneOn(Machine machine) {
    return machine.process.lanes.getFirst();
  }

  /** Replaces a kept value each second, so that there is a checkpoint each minute. */
  private Cursor write(int seconds) {
    for (int i = 0; i < seconds; i++) {
      var draft = world.author.kept(world.topics.getFirst());
      var outcome = world.publish(home.getFirst(), List.of(draft)).getFirst();
      last = assertInstanceOf(Outcome.Stored.class, outcome, outcome::toString).cursor();
      world.runFor(ofSeconds(1));
    }
    return last;
  }
}
