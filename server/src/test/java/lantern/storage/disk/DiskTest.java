package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.base.log.LaneLog;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real files and real threads. */
class DiskTest {
  private static final ReplicaId SELF = new ReplicaId("lisbon-1");
  private static final Topology TOPOLOGY = topology("lisbon-1", "lisbon-2", "sydney-1");
  private static final HardState CONFIRMED = new HardState(3, 11, 5);

  @TempDir Path folder;
  private final Semaphore wakes = new Semaphore(0);

  @AfterEach
  void reboot() throws IOException {
    Files.deleteIfExists(Marker.path(Disk.MEMORY, folder, SELF));
  }

  @Test
  void everyThreadSeesEveryEntryBeforeAndAfterARestart() throws Exception {
    List<LaneId> lanes = List.of(StoreRig.FIRST, StoreRig.REMOTE);
    try (Disk disk = open()) {
      var scans =
          lanes.stream()
              .map(lane -> CompletableFuture.runAsync(() -> scan(disk.reader(lane), 600)))
              .toList();
      for (int i = 0; i < 600; i++) {
        for (LaneId lane : lanes) {
          await(disk, disk.log(lane)::canAppend);
          Entries.add(disk.log(lane), 1, 40_000);
        }
      }
      await(disk, () -> disk.log(StoreRig.FIRST).syncedThrough() == 600);
      for (var scan : scans) scan.get(1, TimeUnit.MINUTES);
    }
    try (Disk disk = open()) {
      for (LaneId lane : lanes) {
        scan(disk.reader(lane), 600);
        try (var arena = Arena.ofConfined()) {
          EntryParts mapped = disk.reader(lane).map(100, 500, arena);
          for (long i = 99; i <= 501; i++) {
            var part = ByteBuffer.allocate(Long.BYTES);
            assertEquals(i >= 100 && i <= 500, mapped.readPart(i, Long.BYTES, part));
            assertEquals(part.hasRemaining() ? 0 : i, part.getLong(0));
          }
        }
        var position = ByteBuffer.allocateDirect(Long.BYTES);
        assertTrue(disk.reader(lane).readPart(300, Long.BYTES, position));
        assertEquals(300, position.getLong(0));
        LaneLog log = disk.log(lane);
        await(disk, () -> log.read(7, 0) instanceof LaneLog.Read.Entries);
        assertEquals(7, Entries.of(log.read(7, 0)).getFirst().position());
      }
      assertTrue(disk.report().usedBytes() > 2 * 600 * 40_000);
    }
  }

  @Test
  void aSegmentThatIsDeletedWhileItIsWrittenIsRepaired() throws Exception {
    try (Disk disk = open()) {
      LaneLog log = disk.log(StoreRig.REMOTE);
      List<Entry> entries = Entries.add(log, 60, 100);
      for (; log.recent(1).isPresent(); disk.flush()) LockSupport.parkNanos(1_000_000);

      Files.delete(folder.resolve("lanes/sydney.0.1.1.log"));
      assertInstanceOf(LaneLog.Read.Pending.class, disk.reader(StoreRig.REMOTE).read(1, 0));
      while (log.damagedPosition().isPresent()) {
        log.repair(log.last().epoch(), entries);
        LockSupport.parkNanos(1_000_000);
      }

      assertEquals(1, Entries.of(disk.reader(StoreRig.REMOTE).read(1, 0)).getFirst().position());
    }
  }

  @Test
  void aRestartKeepsTheIncarnationAndARebootDoesNot() throws Exception {
    assumeTrue(Files.isDirectory(Disk.MEMORY), "needs memory-backed storage");
    try (Disk disk = open()) {
      disk.log(StoreRig.FIRST).store(CONFIRMED);
      await(disk, disk.log(StoreRig.FIRST)::isHardStateSynced);
    }
    try (Disk disk = open()) {
      assertEquals(CONFIRMED, disk.log(StoreRig.FIRST).hardState());
    }
    reboot();
    try (Disk disk = open()) {
      assertEquals(new HardState(3, 0, 0), disk.log(StoreRig.FIRST).hardState());
    }
  }

  @Test
  void refusesAFolderThatIsInUse() throws IOException {
    try (Disk _ = open()) {
      assertRefused("in use by another process", "", SELF, TOPOLOGY);
    }
    open().close();
  }

  @Test
  void refusesTheFolderOfAnotherReplicaOrCluster() throws IOException {
    open().close();
    assertRefused("belongs to replica lisbon-1", "", new ReplicaId("lisbon-2"), TOPOLOGY);
    Disks.open(folder, "staging", SELF, TOPOLOGY, () -> {}).close();
    assertRefused("belongs to cluster \"staging\"", "production", SELF, TOPOLOGY);
  }

  @Test
  void followsAClusterThatChangesBitByBit() throws IOException {
    open().close();
    Disks.open(folder, "", SELF, topology("lisbon-1", "lisbon-2", "mumbai-1"), () -> {}).close();
    try (Disk disk = Disks.open(folder, "", SELF, topology("lisbon-1", "mumbai-1"), () -> {})) {
      assertEquals(0, disk.log(new LaneId(new Region("mumbai"), 0)).committedThrough());
    }
  }

  @Test
  void refusesAnotherCountOfLanesOnlyForHomesThatItHolds() throws Exception {
    var sydney = StoreRig.REMOTE.home();
    var entry =
        Entry.NONE.next(
            Entry.Kind.BATCH, new Entry.Stamp(new Epoch(1), 1, 0, 0, 0, 0), 0, new byte[1]);
    try (Disk disk = open()) {
      disk.log(new LaneId(StoreRig.HOME, 1)).append(entry);
      disk.flush();
    }
    assertRefused(
        "`lanes` for lisbon is 2, and the config file's is 4", "", SELF, with(StoreRig.HOME, 4));

    try (Disk disk = Disks.open(folder, "", SELF, with(sydney, 1), wakes::release)) {
      disk.log(StoreRig.REMOTE).append(entry);
      disk.log(StoreRig.REMOTE).commit(1);
      disk.flush();
    }

    assertRefused("`lanes` for sydney is 1, and the config file's is 2", "", SELF, TOPOLOGY);
    Disks.open(folder, "", SELF, with(sydney, 1), () -> {}).close();
  }

  private static Topology with(Region home, int lanes) {
    var replicas = new LinkedHashMap<Region, List<ReplicaId>>();
    TOPOLOGY.regions().forEach(region -> replicas.put(region, TOPOLOGY.replicas(region)));
    return new Topology(replicas, new LaneCounts(2, Map.of(home, lanes)), TOPOLOGY.layout());
  }

  @Test
  void refusesANewerFormat() throws IOException {
    open().close();
    var newer = new Identity(Identity.FORMAT + 1, "", "lisbon", "lisbon-1", LaneCounts.each(2));
    Files.write(identityFile(1), newer.encode().array());
    assertRefused("Run a newer Lantern", "", SELF, TOPOLOGY);
  }

  @Test
  void mendsEitherCopyOfTheIdentityFromTheOther() throws IOException {
    open().close();
    byte[] whole = Files.readAllBytes(identityFile(0));
    for (int copy : List.of(0, 1, 0)) {
      byte[] flipped = whole.clone();
      flipped[11] ^= 2;
      Files.write(identityFile(copy), flipped);
      open().close();
    }
    for (int copy : List.of(0, 1)) Files.delete(identityFile(copy));
    assertRefused("identity files are missing", "", SELF, TOPOLOGY);
  }

  private static void scan(LaneReader reader, int count) {
    for (Entry last = Entry.NONE; last.position() < count; LockSupport.parkNanos(100_000)) {
      for (Entry entry : Entries.of(reader.read(last.position() + 1, 1 << 20))) {
        assertTrue(entry.follows(last));
        last = entry;
      }
    }
  }

  /** Plays the core, which takes a turn only when it is woken. */
  private void await(Disk disk, BooleanSupplier isDone) throws InterruptedException {
    for (disk.flush(); !isDone.getAsBoolean(); disk.flush()) {
      assertTrue(wakes.tryAcquire(1, TimeUnit.MINUTES), "the core is woken");
    }
  }

  private void assertRefused(String reason, String cluster, ReplicaId self, Topology topology) {
    var refusal =
        assertThrows(
            IOException.class, () -> Disks.open(folder, cluster, self, topology, () -> {}));
    assertTrue(refusal.getMessage().contains(reason), refusal.getMessage());
  }

  private Path identityFile(int copy) {
    return folder.resolve("lanes").resolve(Identity.FILES.get(copy));
  }

  private Disk open() throws IOException {
    return Disks.open(folder, "", SELF, TOPOLOGY, wakes::release);
  }

  private static Topology topology(String... ids) {
    var replicas = new LinkedHashMap<Region, List<ReplicaId>>();
    for (String id : ids) {
      String region = id.substring(0, id.indexOf('-'));
      replicas.put(
          new Region(region),
          Arrays.stream(ids).filter(it -> it.startsWith(region)).map(ReplicaId::new).toList());
    }
    return new Topology(replicas, 2);
  }
}
