package lantern.storage.disk;

import static lantern.storage.disk.StoreRig.FIRST;
import static lantern.storage.disk.StoreRig.REMOTE;
import static lantern.storage.disk.StoreRig.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import lantern.base.cluster.LaneId;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.base.log.LaneLog.Read;
import lantern.base.log.Room;
import org.junit.jupiter.api.Test;

class StoreTest {
  private static final HardState CONFIRMED = new HardState(3, 11, 5);
  private static final HardState SUSPECT = new HardState(3, 0, HardState.SUSPECT);
  private static final long MIB = 1 << 20;

  private final StoreRig machine = new StoreRig(new SplittableRandom(1));
  private final FaultyVolume volume = machine.volume;

  @Test
  void theHomesLanesShareOneFsyncAndOthersNeedNone() {
    int before = volume.syncs;
    for (LaneId lane : StoreRig.LANES) Entries.add(log(lane), 2, 100);
    assertEquals(0, log(FIRST).syncedThrough());
    machine.store.drain();
    machine.store.drain();
    assertEquals(before + 1, volume.syncs);
    assertEquals(2, log(FIRST).syncedThrough());
    assertEquals(2, log(SECOND).syncedThrough());
  }

  @Test
  void aKillKeepsTheCommittedPosition() {
    for (LaneId lane : StoreRig.LANES) log(lane).append(Entries.after(Entry.NONE, 100));
    machine.store.syncWal();
    for (LaneId lane : StoreRig.LANES) log(lane).commit(1);
    machine.store.write();
    machine.start();
    for (LaneId lane : StoreRig.LANES) assertEquals(1, log(lane).committedThrough());
  }

  @Test
  void anOldCopyIsNotProvenThenOrAfterAnotherKill() {
    log(FIRST).store(CONFIRMED);
    fill(FIRST, 3);
    Map<String, byte[]> backup = volume.copy();
    fill(FIRST, 1);
    machine.start();
    assertEquals(CONFIRMED, log(FIRST).hardState());

    volume.restore(backup);
    machine.start();
    assertEquals(SUSPECT, log(FIRST).hardState());
    machine.start();
    assertEquals(SUSPECT, log(FIRST).hardState());
  }

  @Test
  void framesLeftBehindDamageDoNotRejoinALapOfTheSameNumber() {
    log(FIRST).store(CONFIRMED);
    machine.store.syncWal();
    byte[] wal = volume.copy().get("journal-b");
    wal[30] ^= 1;
    volume.replace("journal-b", wal);
    machine.start();
    machine.start();
    assertEquals(HardState.NONE.suspect(), log(FIRST).hardState());
  }

  @Test
  void theCommittedEntriesOutliveBothWalFiles() {
    log(FIRST).store(CONFIRMED);
    List<Entry> entries = fill(FIRST, 40);
    WriteAheadLog.FILES.forEach(volume::unlink);
    machine.start();
    assertEquals(0, log(FIRST).hardState().incarnation());
    assertEquals(Entries.chains(entries), Entries.chains(readAll(FIRST)));
  }

  @Test
  void aFlippedBitInAnOldSegmentCostsOneEntryUntilItIsRepaired() {
    List<Entry> entries = fill(REMOTE, 60);
    byte[] segment = volume.copy().get("sydney.0.1.1.log");
    segment[Segment.CONFIGURATION_OFFSET + 2 * entries.getFirst().sizeBytes() + 99] ^= 1;
    volume.replace("sydney.0.1.1.log", segment);
    machine.start();

    assertEquals(2, Entries.of(log(REMOTE).readWaiting(1, 9_999)).size());
    assertInstanceOf(Read.Pending.class, log(REMOTE).readWaiting(3, 0));
    assertEquals(4, Entries.of(log(REMOTE).readWaiting(4, 0)).getFirst().position());
    assertEquals(OptionalLong.of(3), log(REMOTE).damagedPosition());

    repair(REMOTE, List.of(Entries.after(entries.get(1), 199)));
    assertEquals(OptionalLong.of(3), log(REMOTE).damagedPosition(), "another history is ignored");
    repair(REMOTE, entries);
    assertEquals(Entries.chains(entries), Entries.chains(readAll(REMOTE)));
    assertEquals(1, machine.store.report().repairs());
  }

  @Test
  void damageThatStartsAmongTrimmedEntriesIsRepairedWithoutThem() {
    List<Entry> entries = fill(REMOTE, 60);
    volume.replace("sydney.0.1.1.log", Arrays.copyOf(volume.copy().get("sydney.0.1.1.log"), 300));
    volume.unlink("sydney.0.1.1.map");
    machine.start();
    log(REMOTE).trimBefore(5);
    assertInstanceOf(Read.Pending.class, log(REMOTE).readWaiting(5, 0));
    assertEquals(OptionalLong.of(5), log(REMOTE).damagedPosition());

    repair(REMOTE, entries.subList(4, 60));
    machine.start();
    assertEquals(Entries.chains(entries.subList(4, 60)), Entries.chains(readAll(REMOTE)));
  }

  @Test
  void aLogStartsWhereItsConfigurationIsKnown() {
    fill(REMOTE, 12);
    Entry last = log(REMOTE).last();
    var stamp = new Entry.Stamp(last.epoch(), 1, last.clockMillis(), 12, 12, 0);
    log(REMOTE).append(last.next(Entry.Kind.CONFIGURATION, stamp, 0, new byte[200]));
    fill(REMOTE, 30);
    log(REMOTE).trimBefore(10);
    machine.settle();

    damageConfiguration("sydney.0.1.9");
    machine.start();

    assertTrue(log(REMOTE).configurationAt(log(REMOTE).firstPosition()).isPresent());
    assertEquals(43, readAll(REMOTE).getLast().position());
  }

  @Test
  void aLogWithNoConfigurationLeftIsDropped() {
    fill(FIRST, 30);
    log(FIRST).trimBefore(10);
    machine.settle();
    damageConfiguration("lisbon.0.1.9");
    machine.start();
    machine.settle();

    volume.list().stream()
        .filter(file -> !file.startsWith("lisbon.0.1.9."))
        .forEach(volume::unlink);
    machine.start();

    assertEquals(0, log(FIRST).last().position());
    assertFalse(volume.list().contains("lisbon.0.1.9.log"));
  }

  @Test
  void aPowerLossWhileSegmentsAreDeletedLeavesNoHole() {
    for (int seed = 0; seed < 40; seed++) {
      var other = new StoreRig(new SplittableRandom(seed));
      for (int i = 0; i < 6; i++) {
        Entries.add(other.store.lane(REMOTE), 10, 200);
        other.store.write();
        if (seed % 2 == 0) other.maintain();
      }
      other.store.lane(REMOTE).trimBefore(35);
      int[] callsLeft = {seed};
      other.volume.onChange =
          () -> {
            if (callsLeft[0]-- == 0) throw new FaultyVolume.Killed();
          };
      try {
        other.settle();
      } catch (FaultyVolume.Killed midCall) {
        other.losePower();
      }
      other.volume.onChange = () -> {};
      other.start();
      DiskLog log = other.store.lane(REMOTE);
      for (long at = log.firstPosition(); at <= log.committedThrough(); at++) {
        assertInstanceOf(Read.Entries.class, log.readWaiting(at, 0), "seed " + seed);
      }
    }
  }

  @Test
  void norDoesOneWhileUnsyncedSegmentsWaitForTheEraser() {
    for (int seed = 0; seed < 40; seed++) {
      var other = new StoreRig(new SplittableRandom(seed));
      Entries.add(other.store.lane(REMOTE), 10, 200);
      for (int i = 0; i < 5; i++) {
        other.store.write();
        Entries.add(other.store.lane(REMOTE), 10, 200);
      }
      other.store.lane(REMOTE).trimBefore(35);
      other.volume.syncFailureRate = seed % 2;
      other.store.maintainRemote();
      assertTrue(other.store.hasMoreToErase(), "even a disk that cannot sync frees itself");
      other.volume.syncFailureRate = 0;
      other.store.maintainRemote();

      other.losePower();
      other.start();

      DiskLog log = other.store.lane(REMOTE);
      for (long at = log.firstPosition(); at <= log.committedThrough(); at++) {
        assertInstanceOf(Read.Entries.class, log.readWaiting(at, 0), "seed " + seed);
      }
    }
  }

  @Test
  void aFullDiskAcknowledgesNothingMoreAndCarriesOnOnceThereIsRoom() {
    List<Entry> entries = fill(FIRST, 5);
    volume.capacityBytes = volume.usedBytes();
    machine.settle();
    assertEquals(Room.FULL, machine.store.room());
    log(FIRST).store(CONFIRMED);
    machine.settle();
    assertTrue(log(FIRST).isHardStateSynced(), "the reserve makes room for an election");

    while (log(FIRST).canAppend()) entries.addAll(fill(FIRST, 1));
    assertTrue(log(FIRST).syncedThrough() < entries.size());
    assertEquals(Entries.chains(entries), Entries.chains(readAll(FIRST)));

    volume.capacityBytes = 1L << 40;
    machine.settle();
    assertEquals(Room.PLENTY, machine.store.room());
    assertTrue(log(FIRST).canAppend());
    machine.losePower();
    machine.start();
    assertEquals(entries.getLast().chain(), log(FIRST).last().chain());
  }

  @Test
  void aFullDiskOpensAndServesReads() {
    List<Entry> entries = fill(FIRST, 20);
    volume.capacityBytes = 0;
    machine.start();
    assertEquals(Room.FULL, machine.store.room());
    assertEquals(Entries.chains(entries), Entries.chains(readAll(FIRST)));
  }

  @Test
  void aFailedFsyncIsNotAnAcknowledgement() {
    volume.syncFailureRate = 1;
    log(FIRST).store(CONFIRMED);
    fill(FIRST, 3);
    assertEquals(0, log(FIRST).syncedThrough());
    assertFalse(log(FIRST).isHardStateSynced());
    assertEquals(Room.FULL, machine.store.room());
  }

  @Test
  void entriesThatCannotCommitYetDoNotBlockTheOneThatWouldCommitThem() {
    for (int i = 0; i < 200; i++) log(FIRST).append(Entries.after(log(FIRST).last(), 200));
    assertFalse(log(FIRST).canAppend());
    machine.settle();
    assertTrue(log(FIRST).canAppend());
  }

  @Test
  void diskUseAndMemoryFollowTheWindow() {
    for (int i = 0; i < 100; i++) {
      for (LaneId lane : StoreRig.LANES) {
        fill(lane, 20);
        log(lane).trimBefore(log(lane).committedThrough() - 10);
      }
    }
    assertTrue(volume.usedBytes() < 60_000, "of 1.6 MB written: " + volume.usedBytes());
    assertTrue(volume.openFiles().size() <= StoreRig.LANES.size() + WriteAheadLog.FILES.size());
    assertTrue(log(REMOTE).evict(Long.MAX_VALUE) <= StoreRig.LIMITS.recentBytes());
  }

  @Test
  void entriesLoadedForAReaderThatHasGoneDoNotHoldUpOthers() {
    fill(REMOTE, 80);
    for (long position : List.of(1, 9, 17, 25)) log(REMOTE).read(position, 0);

    int rounds = 0;
    for (; log(REMOTE).read(41, 0) instanceof Read.Pending; rounds++) {
      machine.store.write();
      while (machine.store.load()) {}
    }

    assertTrue(rounds > 1 && rounds < 10, rounds + " rounds");
  }

  @Test
  void aQuietLanesExpiredEventsAreDeletedToo() {
    fill(REMOTE, 2);
    for (int i = 0; i < 2; i++) {
      log(REMOTE).trimBefore(log(REMOTE).committedThrough());
      Entries.add(log(REMOTE), 1, 0);
      machine.settle();
    }
    assertFalse(volume.list().contains("sydney.0.1.1.log"));
  }

  @Test
  void roomHasThresholdsThatSuitTheDiskAndDoNotFlap() {
    long small = 2048 * MIB;
    assertEquals(Room.PLENTY, FreeSpace.judge(Room.PLENTY, 250 * MIB, small, 16 * MIB));
    assertEquals(Room.SHORT, FreeSpace.judge(Room.SHORT, 250 * MIB, small, 16 * MIB));
    assertEquals(Room.SHORT, FreeSpace.judge(Room.PLENTY, 60 * MIB, small, 16 * MIB));
    assertEquals(Room.FULL, FreeSpace.judge(Room.FULL, 60 * MIB, small, 16 * MIB));
    long large = 250 * 1024 * MIB;
    assertEquals(Room.PLENTY, FreeSpace.judge(Room.FULL, 7_000 * MIB, large, 16 * MIB));
    assertEquals(Room.SHORT, FreeSpace.judge(Room.PLENTY, 4_000 * MIB, large, 16 * MIB));
    assertEquals(Room.FULL, FreeSpace.judge(Room.PLENTY, 1_000 * MIB, large, 16 * MIB));
  }

  private List<Entry> fill(LaneId lane, int count) {
    var entries = new ArrayList<Entry>();
    for (int i = 0; i < count; i++) {
      entries.addAll(Entries.add(log(lane), 1, 200));
      machine.settle();
    }
    return entries;
  }

  private void damageConfiguration(String segment) {
    byte[] bytes = volume.copy().get(segment + ".log");
    bytes[Segment.CONFIGURATION_OFFSET + 99] ^= 1;
    volume.replace(segment + ".log", bytes);
    volume.unlink(segment + ".map");
  }

  private void repair(LaneId lane, List<Entry> entries) {
    log(lane).repair(log(lane).last().epoch(), entries);
    machine.settle();
  }

  private List<Entry> readAll(LaneId lane) {
    var entries = new ArrayList<Entry>();
    long first = log(lane).firstPosition();
    while (first + entries.size() <= log(lane).committedThrough()) {
      entries.addAll(Entries.of(log(lane).readWaiting(first + entries.size(), 1_000)));
    }
    return entries;
  }

  private DiskLog log(LaneId lane) {
    return machine.store.lane(lane);
  }
}
