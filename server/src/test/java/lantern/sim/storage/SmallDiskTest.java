package lantern.sim.storage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import lantern.KnownBug;
import lantern.base.admission.Outcome;
import lantern.base.batch.Packer;
import lantern.base.log.Room;
import lantern.sim.LastingFaults;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SmallDisks;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that nobody enlarges, and that Lantern itself fills. They must free themselves. */
class SmallDiskTest {
  private static final int MIB = 1 << 20;
  private static final Duration RETENTION = ofSeconds(60);
  private static final Duration LONG_HOLD = ofMinutes(30);

  /** From the last event's expiry, by two rounds of trimming and a segment's age. */
  private static final Duration TO_ERASE = ofSeconds(80);

  @AutoClose private World world;

  private void create(Duration maxHold, Integer... replicas) {
    world = new World(Settings.of(replicas).withRetention(RETENTION, maxHold), 1);
  }

  /** The reserve, the segments and a dictionary's reach are a 64th of the real ones. */
  private void shrink(List<Machine> machines, int mib) {
    world.indexLimits = world.indexLimits.withDictionaryReach(Packer.DICTIONARY_REACH_BYTES / 64);
    machines.forEach(machine -> machine.disk.staySmall((long) mib * MIB, MIB / 4));
  }

  /** Has each of these replicas store so much in its own home, or try for 40 s. */
  private void burst(double mib, Machine... publishers) {
    var outcomes = new ArrayList<Outcome>();
    long wanted = (long) (mib * MIB * publishers.length / 8000);
    for (int round = 0; round < 2000 && stored(outcomes) < wanted; round++) {
      for (var via : publishers) {
        var topic = world.any(world.topicsOf(world.any(world.topology.lanes(via.region))));
        world.author.publish(via, List.of(world.author.noise(topic, 8000)), outcomes::addAll);
      }
      world.runFor(ofMillis(20));
    }
    world.runFor(ofSeconds(3));
  }

  private static long stored(List<Outcome> outcomes) {
    return outcomes.stream().filter(Outcome.Stored.class::isInstance).count();
  }

  private static long freeBytes(Machine machine) {
    return machine.disk.volume.capacityBytes - machine.disk.volume.usedBytes();
  }

  private static String filesOf(Machine machine) {
    var volume = machine.disk.volume;
    return machine
        + " has "
        + volume.paths().stream().map(it -> it + ":" + volume.bytesOf(it).length).toList();
  }

  private void assertFullWithRoomToWork(List<Machine> machines) {
    for (var machine : machines) {
      assertEquals(Room.FULL, machine.process.disk.room());
      assertTrue(freeBytes(machine) > 32 << 10, machine + " has " + freeBytes(machine));
    }
  }

  private void assertAllIsWellAfter(Duration time) {
    world.runFor(time);
    for (var machine : world.machines) {
      assertEquals(Room.PLENTY, machine.process.disk.room(), () -> filesOf(machine));
    }
    world.settle();
  }

  /** As releases did that took entries to the last byte: they asked nothing, and held none back. */
  private Runnable ignoreRoom(List<Machine> machines) {
    machines.forEach(machine -> machine.disk.volume.claimedFree = _ -> 1L << 40);
    machines.forEach(machine -> machine.disk.setReserve(0));
    return () ->
        machines.forEach(
            machine -> {
              machine.disk.volume.claimedFree = free -> free;
              machine.disk.setReserve(MIB / 4);
              machine.kill().start();
            });
  }

  private void fillBothSidesOfACut() {
    Runnable heal = world.settle().isolate(world.in(1));
    burst(5, world.in(0).getFirst(), world.in(1).getFirst());
    heal.run();
    world.runFor(ofSeconds(15));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void regionsThatFillEachOtherAfterACutBothPublishAgain(int replicas) {
    create(LONG_HOLD, replicas, replicas);
    shrink(world.machines, 8);
    fillBothSidesOfACut();
    assertFullWithRoomToWork(world.machines);
    assertAllIsWellAfter(RETENTION.plus(TO_ERASE));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRegionThatAnotherHomeFillsPublishesAgain(int replicas) {
    create(ofSeconds(10), 1, replicas);
    shrink(world.in(1), 4);
    world.settle();
    burst(6, world.in(0).getFirst());
    assertFullWithRoomToWork(world.in(1));
    assertAllIsWellAfter(RETENTION.plus(TO_ERASE));
  }

  /** A copy that is not yet whole reports nothing as received, so nothing expires. */
  @Test
  @KnownBug("small-disk-never-refills")
  void soDoesOneThatStartsOnAnEmptyDiskAndCannotHoldWhatWasKeptForIt() {
    create(LONG_HOLD, 1, 1);
    shrink(world.in(1), 4);
    var small = world.settle().runFor(RETENTION.plus(TO_ERASE)).in(1).getFirst().kill();
    burst(5, world.in(0).getFirst());

    world.judge.excuseLoss(small.region);
    small.wipe();
    shrink(world.in(1), 4);
    small.start();
    world.runFor(ofSeconds(20));
    assertFullWithRoomToWork(world.in(1));

    assertAllIsWellAfter(RETENTION.plus(TO_ERASE).multipliedBy(2));
  }

  /** The home waits for it, so no snapshot comes: only word of expiry can make room. */
  @Test
  void aFullRegionThatIsWaitedForErasesWhatExpiresAndLosesNothing() {
    create(LONG_HOLD, 1, 1);
    shrink(world.in(1), 4);
    var viewer = world.view(world.topics, world.in(1));
    world.settle();
    burst(5, world.in(0).getFirst());
    assertFullWithRoomToWork(world.in(1));
    assertFalse(viewer.hasEverything());
    assertAllIsWellAfter(RETENTION.plus(TO_ERASE).multipliedBy(2));
    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void aFollowerThatItsHomeFillsComesBack() {
    create(LONG_HOLD, 3);
    var small = world.in(0).subList(2, 3);
    shrink(small, 4);
    world.settle();
    burst(6, world.in(0).getFirst());
    assertFullWithRoomToWork(small);
    assertAllIsWellAfter(RETENTION.plus(TO_ERASE));
    world.in(0).get(1).kill();
    world.requireProgress(List.of(world.in(0).getFirst(), small.getFirst()));
  }

  @Test
  void randomFaultsLeaveNoDiskFull() {
    long withNoRoom =
        LongStream.rangeClosed(1, 6)
            .parallel()
            .filter(seed -> SmallDisks.run(seed).containsKey(SmallDisks.NO_ROOM))
            .count();
    assertTrue(withNoRoom > 0, "some disk ran out of room");
  }

  @Test
  void norDoFaultsThatOutlastTheHold() {
    long withBadLink =
        LongStream.rangeClosed(1, 3)
            .parallel()
            .mapToObj(SmallDisks::runWithLastingFaults)
            .filter(
                it -> it.containsKey(LastingFaults.THIN) || it.containsKey(LastingFaults.ONE_WAY))
            .count();
    assertEquals(3, withBadLink);
  }

  @Test
  void aKeeperWithNoRoomOffersNoSlicesWhileANeighbourHasMore() {
    create(LONG_HOLD, 1, 3);
    var lane = world.settle().topology.lanes().getFirst();
    Predicate<Machine> serves = it -> it.process.replica.serves(lane, it.process.nowNanos());
    world.in(1).subList(0, 2).forEach(machine -> machine.room = Room.FULL);
    world.runFor(ofSeconds(3));
    assertEquals(world.in(1).subList(2, 3), world.in(1).stream().filter(serves).toList());
    world.in(1).getLast().room = Room.FULL;
    world.runFor(ofSeconds(3));
    assertTrue(world.in(1).stream().allMatch(serves), "stale is better than none");
  }

  @Test
  void aFullRegionErasesEventsThatShareADictionaryToo() {
    create(LONG_HOLD, 1, 1);
    shrink(world.in(1), 4);
    world.settle().author.fields = 40;
    world.author.start(ofMillis(10).toNanos());
    world.runFor(ofSeconds(5));
    burst(5, world.in(0).getFirst());
    world.author.stop();
    assertFullWithRoomToWork(world.in(1));
    assertAllIsWellAfter(RETENTION.plus(TO_ERASE).multipliedBy(2));
  }

  /** The retention is long enough for a run of 60 s, in which the dictionary lapses. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andThoseThatFollowADictionaryWhichHasLapsed(boolean homeRestarts) {
    var retention = ofMinutes(4);
    world = new World(Settings.of(1, 1).withLanes(1).withRetention(retention, LONG_HOLD), 1);
    shrink(world.in(1), 12);
    world.settle().author.fields = 40;
    world.author.start(ofMillis(10).toNanos());
    world.runFor(ofSeconds(5));
    world.author.stop();
    var home = world.in(0).getFirst();
    for (int second = 0; second < 50; second++) {
      world.publish(home, world.topics.getFirst());
      world.runFor(ofSeconds(1));
    }
    if (homeRestarts) {
      home.kill().start();
      world.runFor(ofSeconds(2));
    }

    burst(4, home, home, home, home);

    assertFullWithRoomToWork(world.in(1));
    assertAllIsWellAfter(retention.plus(TO_ERASE).multipliedBy(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aFullRegionErasesWhatExpiresAfterItsHomeHasChangedItsEpoch(int replicas) {
    create(LONG_HOLD, 1, replicas);
    shrink(world.in(1), 4);
    var home = world.settle().in(0).getFirst();
    burst(5, home);
    assertFullWithRoomToWork(world.in(1));

    world.judge.excuseLoss(home.region);
    home.restore(home.kill().snapshot()).start();

    assertAllIsWellAfter(RETENTION.plus(TO_ERASE).multipliedBy(2));
  }

  /** All that it takes after the cut is of the old epoch, and the home must count that. */
  @Test
  void alsoIfItFillsOnlyAfterTheChange() {
    create(LONG_HOLD, 1, 1);
    shrink(world.in(1), 4);
    Runnable heal = world.settle().isolate(world.in(1));
    var home = world.in(0).getFirst();
    burst(5, home);
    world.judge.excuseLoss(home.region);
    home.restore(home.kill().snapshot()).start();
    world.runFor(ofSeconds(15));

    heal.run();

    world.runFor(ofSeconds(15));
    assertFullWithRoomToWork(world.in(1));
    assertAllIsWellAfter(RETENTION.plus(TO_ERASE).multipliedBy(2));
  }

  @Test
  void orIfTheHomeHasLostWhatFilledIt() {
    create(LONG_HOLD, 1, 1);
    shrink(world.in(1), 4);
    var home = world.settle().in(0).getFirst();
    var backup = home.snapshot();
    burst(5, home);
    assertFullWithRoomToWork(world.in(1));

    world.judge.excuseLoss(home.region);
    home.kill().restore(backup).start();

    assertAllIsWellAfter(TO_ERASE);
  }

  /** The judge fails the test if the restart takes the trimmed start for lost. */
  @Test
  void aFullFollowerErasesWhatExpiresAndStillKnowsThatAfterARestart() {
    create(LONG_HOLD, 3);
    var small = world.in(0).getLast();
    shrink(List.of(small), 4);
    world.settle();
    burst(1, world.in(0).getFirst());
    world.runFor(ofSeconds(50));
    burst(6, world.in(0).getFirst());
    assertFullWithRoomToWork(List.of(small));
    var log = small.process.lanes.getFirst().log();
    world.runUntil("it trims", () -> log.firstPosition() > log.last().expiredThrough() + 1);
    world.runFor(ofMillis(10));
    small.kill().start();
    world.runFor(ofMillis(200));
    assertFalse(small.process.lanes.getFirst().index().lacksItsStart());
    assertAllIsWellAfter(RETENTION.plus(TO_ERASE));
  }

  /** A recovery may need every replica's vote, and a vote needs a write. */
  @Test
  void aFullFollowerThatIsSuddenlyNeededKeepsTheRoomToVote() {
    create(LONG_HOLD, 3);
    var small = world.in(0).getLast();
    small.disk.staySmall(40L * MIB, 4 * MIB);
    var via = world.settle().in(0).getFirst();
    var log = small.process.lanes.getFirst().log();
    for (int late = 0; late < 33; late = log.hasRoom() ? 0 : late + 1) {
      world.publish(via, List.of(world.author.noise(world.topics.getFirst(), 100_000)));
      world.runFor(ofMillis(25));
    }
    world.in(0).get(1).kill();
    world.runFor(ofSeconds(5));
    assertFalse(small.process.disk.report().refusesWrites());
  }

  @Test
  void aHomeThatNeedsAFollowerWhichFellBehindForRoomPublishesAgain() {
    create(LONG_HOLD, 3);
    var small = world.in(0).getLast();
    shrink(List.of(small), 4);
    world.settle();
    burst(6, world.in(0).getFirst());
    world.in(0).get(1).kill();
    world.runFor(RETENTION.plus(TO_ERASE));
    world.requireProgress(List.of(world.in(0).getFirst(), small));
  }

  @Test
  void suchAFollowerErasesNothingBeforeItsTimeAndPassesThroughMoreThanItsDiskHolds() {
    create(LONG_HOLD, 3);
    var small = world.in(0).getLast();
    shrink(List.of(small), 4);
    var log = world.settle().in(0).getLast().process.lanes.getFirst().log();
    long before = log.committedThrough();
    long startNanos = world.time.nowNanos();
    burst(10, world.in(0).getFirst());
    world.in(0).get(1).wipe();

    world.runFor(RETENTION.minusNanos(world.time.nowNanos() - startNanos));
    assertTrue(small.process.lanes.getFirst().index().expiredThrough() <= before);

    world.in(0).get(1).start();
    assertAllIsWellAfter(TO_ERASE.multipliedBy(3));
  }

  /** Its disk is far slower than the copy, so that as much as is allowed waits in memory. */
  @Test
  void aCatchUpLeavesRoomForTheWriteAheadLog() {
    create(LONG_HOLD, 3);
    var small = world.in(0).getLast();
    shrink(List.of(small), 4);
    world.settle();
    small.kill();
    burst(6, world.in(0).getFirst());
    small.syncNanos = ofMillis(40).toNanos();
    small.start();
    world.runFor(ofSeconds(20));
    assertFullWithRoomToWork(List.of(small));
    assertEquals(0, small.process.disk.report().writeFailures());
  }

  /** The events are on their way when the room goes, and nothing expires until they commit. */
  @Test
  void aHomeWithNoRoomAtAllStillCommitsWhatItHasWritten() {
    create(LONG_HOLD, 3);
    var topic = world.topics.getFirst();
    var stored = (Outcome.Stored) world.settle().publish(world.in(0).getFirst(), topic);
    world.machines.forEach(machine -> machine.disk.volume.claimedFree = _ -> 400);
    world.runFor(RETENTION.plusSeconds(5));
    assertTrue(world.judge.hasExpired(topic, stored.cursor().seq()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 120})
  void regionsThatWereFilledToTheLastByteRecoverAfterARestart(int stuckSeconds) {
    create(LONG_HOLD, 3, 3);
    shrink(world.machines, 8);
    Runnable upgrade = ignoreRoom(world.machines);
    fillBothSidesOfACut();
    world.runFor(ofSeconds(stuckSeconds));
    for (var machine : world.machines) assertTrue(freeBytes(machine) < 16 << 10);
    upgrade.run();
    assertAllIsWellAfter(RETENTION.plus(TO_ERASE).multipliedBy(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void soDoesAFollower(int stuckSeconds) {
    create(LONG_HOLD, 3);
    var small = world.in(0).subList(2, 3);
    shrink(small, 4);
    Runnable upgrade = ignoreRoom(small);
    world.settle();
    burst(6, world.in(0).getFirst());
    world.runFor(ofSeconds(stuckSeconds));
    upgrade.run();
    assertAllIsWellAfter(RETENTION.plus(TO_ERASE));
  }
}
