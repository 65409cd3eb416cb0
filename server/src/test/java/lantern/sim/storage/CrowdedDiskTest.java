package lantern.sim.storage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import lantern.KnownBug;
import lantern.base.log.LaneLog;
import lantern.base.log.Room;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that another program fills. */
class CrowdedDiskTest {
  private static final int MIB = 1 << 20;
  private static final int RESERVE = MIB / 4;

  @AutoClose private World world;

  private void homeWithEvents(int count, int bytes) {
    homeWithEvents(count, bytes, ofSeconds(60));
  }

  private void homeWithEvents(int count, int bytes, Duration retention) {
    world = new World(Settings.of(3).withRetention(retention, ofMinutes(30)), 1);
    world.machines.forEach(machine -> machine.disk.staySmall(16L * MIB, RESERVE));
    var via = world.settle().machines.getFirst();
    for (int i = 0; i < count; i++)
      world.publish(via, List.of(world.author.noise(world.any(world.topics), bytes)));
    world.runFor(ofSeconds(5));
  }

  /** Its file takes every byte that is free, or becomes so. */
  private void crowdFor(Duration time) {
    for (long millis = 0; millis < time.toMillis(); millis += 5) {
      for (var machine : world.machines)
        machine.disk.volume.capacityBytes = machine.disk.volume.usedBytes();
      world.runFor(ofMillis(5));
    }
  }

  private void crowdTwice() {
    homeWithEvents(50, 100_000, ofMinutes(4));
    crowdFor(ofSeconds(5));
    world.runFor(ofMinutes(3));
    crowdFor(ofSeconds(60));
  }

  private static int journalBytes(Machine machine) {
    var volume = machine.disk.volume;
    return volume.bytesOf("lanes/journal-a").length + volume.bytesOf("lanes/journal-b").length;
  }

  @Test
  void aProgramThatGoesOnWritingDoesNotGetAllOfTheReserve() {
    homeWithEvents(50, 100_000);
    crowdFor(ofSeconds(5));

    world.runFor(ofMinutes(5));

    for (var machine : world.machines) assertEquals(Room.PLENTY, machine.process.disk.room());
    world.settle();
  }

  @Test
  void aHomeIsSoonWellAfterAProgramHasWrittenForLong() {
    homeWithEvents(50, 100_000);
    long eventBytes = world.machines.getFirst().disk.volume.usedBytes();
    crowdFor(ofMinutes(8));

    world.runFor(ofMinutes(2));

    // The program keeps whatever it took, and that may be much of what one disk has freed.
    for (var machine : world.machines) {
      var volume = machine.disk.volume;
      assertTrue(volume.usedBytes() < eventBytes / 5, "it has freed its expired events");
      boolean hasLostRoom = volume.capacityBytes < eventBytes * 3 / 4;
      var room = machine.process.disk.room();
      assertTrue(room == Room.PLENTY || (hasLostRoom && room == Room.SHORT), room.name());
    }
    world.settle();
  }

  /** It writes only every 30 s, so a checkpoint gets its room, and the log is trimmed meanwhile. */
  @Test
  @KnownBug("crowded-disk-frees-late")
  void alsoIfTheProgramHasTakenTheRoomOfExpiredEvents() {
    homeWithEvents(50, 100_000);
    for (int round = 0; round < 8; round++) {
      crowdFor(ofSeconds(1));
      world.runFor(ofSeconds(29));
    }
    crowdFor(ofSeconds(1));

    world.runFor(ofMinutes(2));

    for (var machine : world.machines) assertEquals(Room.PLENTY, machine.process.disk.room());
  }

  /** Nothing has expired by the end of the pause, so that frees nothing. */
  @Test
  void norDoesOneThatPausesGetAllOfIt() {
    crowdTwice();

    for (var machine : world.machines) {
      assertTrue(machine.disk.volume.bytesOf("lanes/reserve").length >= RESERVE / 64);
    }
  }

  /** What is left of the reserve may be too little for the record that lets segments go. */
  @Test
  void andTheHomeIsSoonWellAfterIt() {
    crowdTwice();

    world.runFor(ofMinutes(3));

    for (var machine : world.machines) assertEquals(Room.PLENTY, machine.process.disk.room());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aFullHomeFreesItselfThoughNoOpEntriesHaveTakenTheLastOfItsRoom(int replicas) {
    world = new World(Settings.of(replicas).withRetention(ofMinutes(4), ofMinutes(30)), 1);
    world.machines.forEach(machine -> machine.disk.staySmall(2L * MIB, RESERVE / 8));
    var via = world.settle().machines.getFirst();
    for (int i = 0; i < 1000; i++) {
      world.publish(via, List.of(world.author.noise(world.any(world.topics), 2000)));
      world.runFor(ofMillis(20));
    }
    var log = via.process.lanes.getFirst().log();
    long wellByNanos = world.time.nowNanos() + ofSeconds(280).toNanos();
    world.runFor(ofMinutes(2)); // By then most of the reserve has gone the same way.
    awaitStall(log);
    assertEquals(0, via.process.lanes.getFirst().index().expiredThrough(), "nothing has expired");

    world.runFor(Duration.ofNanos(wellByNanos - world.time.nowNanos())).settle();
  }

  /** Runs until nothing has committed for 20 s. Each drop of the reserve may let an entry in. */
  private void awaitStall(LaneLog log) {
    for (int seconds = 0, stillSeconds = 0; stillSeconds < 20; seconds++) {
      assertTrue(seconds < 100, "nothing commits");
      long before = log.committedThrough();
      world.runFor(ofSeconds(1));
      stillSeconds = log.committedThrough() == before ? stillSeconds + 1 : 0;
    }
  }

  @Test
  void aRestartKeepsTheRoomOfTheWriteAheadLog() {
    homeWithEvents(100, 2000);
    crowdFor(ofMillis(500));
    var machine = world.machines.getFirst();
    int before = journalBytes(machine);

    machine.kill().start();
    crowdFor(ofSeconds(2));

    assertTrue(journalBytes(machine) >= before, journalBytes(machine) + " of " + before);
  }

  @Test
  void aReplicaWithNoRoomSendsItsViewersToANeighbourThatHasSome() {
    world = World.running(Settings.of(1, 3), 1).runFor(ofSeconds(3));
    var full = world.in(1).subList(0, 2);
    var well = world.in(1).getLast();
    full.forEach(machine -> machine.room = Room.FULL);
    world.runFor(ofSeconds(5));

    for (var machine : full) {
      assertTrue(String.valueOf(machine.process.report().notReady()).contains("disk is full"));
      assertTrue(machine.process.replica.dismissals().viewersPerSecond() > 0);
    }

    assertEquals(null, well.process.report().notReady());

    well.room = Room.FULL;
    world.runFor(ofSeconds(5));
    assertEquals(null, well.process.report().notReady(), "stale is better than none");
  }

  @Test
  void roomOnOneReplicaFeedsTheRegionThoughAnotherStoppedLater() {
    world = World.running(Settings.of(1, 3).withLanes(8), 1).runFor(ofSeconds(3));
    var freed = world.in(1).getFirst();
    world.in(1).subList(0, 2).forEach(machine -> machine.room = Room.FULL);
    world.runFor(ofSeconds(20));
    world.in(1).getLast().room = Room.FULL;
    world.runFor(ofSeconds(10));

    freed.room = Room.PLENTY;
    var viewer = world.view(world.topicsOf(world.topology.lanes().getFirst()), List.of(freed));
    world.runFor(ofSeconds(20));

    var process = freed.process;
    var standing = process.replica.standing(world.in(0).getFirst().region, process.nowNanos());
    assertTrue(process.nowNanos() - standing.asOfNanos().orElseThrow() < ofSeconds(1).toNanos());
    assertEquals(List.of(), viewer.resets);
  }
}
