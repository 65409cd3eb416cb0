package lantern.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.HardState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of a folder, a marker or a whole machine never passes for the original. */
class CopiesTest {
  private static final ReplicaId SELF = new ReplicaId("lisbon-1");
  private static final Topology TOPOLOGY =
      new Topology(new LinkedHashMap<>(Map.of(StoreRig.HOME, List.of(SELF))), 1);
  private static final HardState JOINED = new HardState(3, 11, 5);

  @TempDir Path temporary;
  private Path folder;
  private Path backup;
  private Instant now = Instant.EPOCH;
  private Boot boot = new Boot(1, 1_000, Duration.ofHours(1));

  @BeforeEach
  void joinAndBackUp() throws IOException {
    folder = temporary.resolve("data");
    backup = temporary.resolve("backup");
    acknowledgeAnEntry();
    copy(folder, backup);
  }

  @AfterEach
  void reboot() throws IOException {
    Files.deleteIfExists(Marker.path(Disk.MEMORY, folder, SELF));
  }

  @Test
  void aRestoredFolderIsSuspectThroughRebootsUntilItJoins() throws IOException {
    delete(folder);
    copy(backup, folder);
    for (int reboots = 0; reboots < 2; reboots++) {
      reboot();
      assertEquals(JOINED.suspect(), hardStateOnOpening());
    }
    acknowledgeAnEntry();
    reboot();
    assertEquals(JOINED.unproven(), hardStateOnOpening());
  }

  @Test
  void soIsOneThatWasWrittenOverTheOriginalsFiles() throws IOException {
    acknowledgeAnEntry();
    copy(backup, folder);
    reboot();
    assertEquals(JOINED.suspect(), hardStateOnOpening());
  }

  @Test
  void soIsOneThatCameBackWithItsMarker() throws IOException {
    assumeTrue(Files.isDirectory(Disk.MEMORY), "needs memory-backed storage");
    Path marker = Marker.path(Disk.MEMORY, folder, SELF);
    byte[] marked = Files.readAllBytes(marker);
    acknowledgeAnEntry();
    delete(folder);
    copy(backup, folder);
    Files.write(marker, marked);
    assertEquals(JOINED.suspect(), hardStateOnOpening());
  }

  @Test
  void soIsOneThatAnOperatorCallsRestored() throws IOException {
    Path note = Files.createFile(folder.resolve("lanes").resolve(Origin.RESTORED));
    assertEquals(JOINED.suspect(), hardStateOnOpening());
    assertFalse(Files.exists(note));
  }

  @Test
  void aRenamedFolderIsNoCopy() throws IOException {
    reboot();
    folder = Files.move(folder, temporary.resolve("elsewhere"));
    assertEquals(JOINED.unproven(), hardStateOnOpening());
  }

  @Test
  void aRunningReplicaOutdatesItsBackups() throws IOException {
    var volume = new FaultyVolume(new SplittableRandom(1));
    var origin = new Origin(volume, Identity.FORMAT, 0);
    origin.renewIfDue(0);
    var hotBackup = volume.copy();
    origin.renewIfDue(Duration.ofSeconds(10).toNanos());
    volume.losePower();
    assertFalse(new Origin(volume, Identity.FORMAT, 0).isCopy());
    hotBackup.forEach(volume::replace);
    assertTrue(new Origin(volume, Identity.FORMAT, 0).isCopy());
  }

  @Test
  void aMarkerProvesNothingAsACopyOrAfterAReboot() throws IOException {
    Path original = temporary.resolve("marker");
    try (var marker = marker(original)) {
      marker.set(7);
    }
    try (var copy = marker(Files.copy(original, temporary.resolve("copy")));
        var same = marker(original)) {
      assertEquals(List.of(Marker.NO_TOKEN, 7L), List.of(copy.token(), same.token()));
    }
    boot = new Boot(2, 1_000, Duration.ofHours(1));
    try (var marker = marker(original)) {
      assertEquals(Marker.NO_TOKEN, marker.token());
    }
  }

  @Test
  void norDoesOneThatABackupWasWrittenOver() throws Exception {
    Path path = temporary.resolve("marker");
    byte[] backedUp;
    try (var marker = marker(path)) {
      marker.set(7);
      backedUp = Files.readAllBytes(path);
      marker.set(9);
    }
    var before = Files.getAttribute(path, "unix:ctime");
    do Files.write(path, backedUp);
    while (Files.getAttribute(path, "unix:ctime").equals(before));

    try (var marker = marker(path)) {
      assertEquals(Marker.NO_TOKEN, marker.token());
    }
  }

  @Test
  void oneThatIsEmptiedWhileInUseIsWrittenAgain() throws IOException {
    Path path = temporary.resolve("marker");
    try (var marker = marker(path)) {
      Files.write(path, new byte[0]);
      marker.set(7);
    }

    try (var marker = marker(path)) {
      assertEquals(7, marker.token());
    }
  }

  @Test
  void theLastReleasesMarkerStillProves() throws IOException {
    Path path = Files.createFile(temporary.resolve("marker"));
    long inode = (long) Files.getAttribute(path, "unix:ino");
    var old = ByteBuffer.allocate(32).putLong(7).putLong(inode).putLong(boot.id());
    Files.write(path, old.putLong(boot.atSeconds()).array());

    try (var marker = marker(path)) {
      assertEquals(7, marker.token());
    }
  }

  @Test
  void aLeapOfTheWallClockOverUptimeShowsARevert() throws IOException {
    Path path = temporary.resolve("marker");
    try (var marker = marker(path)) {
      assertFalse(marker.noticesRevert());
      for (long seconds : List.of(5L, -3_600L, 60L)) {
        stepWallClock(seconds);
        assertEquals(seconds == 60, marker.noticesRevert());
      }
      assertFalse(marker.noticesRevert());
    }
    stepWallClock(7_200);
    try (var marker = marker(path)) {
      assertTrue(marker.noticesRevert(), "also while no process ran");
    }
  }

  @Test
  void soDoesALeapOfTheHardwareClockWhileTheWallClockIsOnlySlewed() throws IOException {
    Path root = temporary.resolve("root");
    String hardwareClock = "sys/class/rtc/rtc0/since_epoch";
    write(root, "proc/sys/kernel/random/boot_id", UUID.randomUUID() + "\n");
    write(root, "proc/stat", "cpu 1 2 3\nbtime 1000\n");
    write(root, "proc/uptime", "3600.25 7000.50\n");
    Path path = temporary.resolve("marker");
    try (var marker = MarkerFile.open(path, temporary, () -> now, () -> Boot.read(root))) {
      assertFalse(marker.noticesRevert(), "with no hardware clock");
      // It is slow, then set right, and then shows that the machine has missed a minute.
      for (long aheadSeconds : List.of(-900L, 0L, 60L)) {
        write(root, hardwareClock, (4_600 + aheadSeconds) + "\n");
        now = now.plusSeconds(1);
        assertEquals(aheadSeconds > 0, marker.noticesRevert());
      }
    }
  }

  private static void write(Path root, String file, String text) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), text);
  }

  @Test
  void aClockThatIsSetJustAfterBootingShowsNone() throws IOException {
    boot = new Boot(1, 0, Duration.ofSeconds(20));
    try (var marker = marker(temporary.resolve("marker"))) {
      stepWallClock(1_000_000);
      assertFalse(marker.noticesRevert());
    }
  }

  @Test
  void aRevertedMachineAcknowledgesNothingMoreAsTheVoterThatItWas() {
    var machine = new StoreRig(new SplittableRandom(1));
    var log = machine.store.lane(StoreRig.FIRST);
    log.store(JOINED);
    machine.settle();
    machine.marker.hasClockLeapt = true;
    Entries.add(log, 1, 10);
    machine.store.syncWal();
    assertEquals(0, log.syncedThrough());
    machine.settle();
    assertEquals(JOINED.suspect(), log.hardState());
    assertEquals(1, log.syncedThrough());
  }

  private void stepWallClock(long seconds) {
    now = now.plusSeconds(seconds);
    boot = new Boot(boot.id(), boot.atSeconds() + seconds, boot.uptime());
  }

  private Marker marker(Path path) throws IOException {
    return MarkerFile.open(path, temporary, () -> now, () -> boot);
  }

  private void acknowledgeAnEntry() throws IOException {
    try (Disk disk = Disks.open(folder, "", SELF, TOPOLOGY, () -> {})) {
      disk.log(StoreRig.FIRST).store(JOINED);
      Entries.add(disk.log(StoreRig.FIRST), 1, 10);
    }
  }

  private HardState hardStateOnOpening() throws IOException {
    try (Disk disk = Disks.open(folder, "", SELF, TOPOLOGY, () -> {})) {
      assertTrue(disk.log(StoreRig.FIRST).last().position() > 0, "it keeps its entries");
      return disk.log(StoreRig.FIRST).hardState();
    }
  }

  /** As cp does: a file that exists keeps its inode. */
  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Path target = to.resolve(from.relativize(path));
        if (Files.isDirectory(path)) Files.createDirectories(target);
        else Files.write(target, Files.readAllBytes(path), CREATE, TRUNCATE_EXISTING);
      }
    }
  }

  private static void delete(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) Files.delete(path);
    }
  }
}
