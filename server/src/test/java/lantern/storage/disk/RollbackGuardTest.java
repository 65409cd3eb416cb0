package lantern.storage.disk;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lantern.OutsideFaultModel;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.base.log.HardState;
import lantern.base.log.LaneLog;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real folder's log goes back while its machine reboots, and nothing in the folder shows it. */
class RollbackGuardTest {
  private static final ReplicaId SELF = new ReplicaId("lisbon-1");
  private static final Topology TOPOLOGY =
      new Topology(new LinkedHashMap<>(Map.of(StoreRig.HOME, List.of(SELF))), 1);
  private static final HardState JOINED = new HardState(3, 11, 5);

  @TempDir Path systemDisk;
  @TempDir Path mounts;
  private Path folder;
  private Path rollbackGuard;
  private byte[] rollbackGuardAtSnapshot;
  private final Map<Path, byte[]> snapshot = new HashMap<>();

  @BeforeEach
  void acknowledgeAnEntryAfterASnapshot() throws IOException {
    folder = mounts.resolve("data");
    acknowledgeAnEntry();
    rollbackGuard = RollbackGuardFile.path(systemDisk, folder, SELF);
    rollbackGuardAtSnapshot = Files.readAllBytes(rollbackGuard);
    try (var files = Files.list(folder.resolve("lanes"))) {
      for (Path file : files.filter(RollbackGuardTest::holdsEntries).toList()) {
        snapshot.put(file, Files.readAllBytes(file));
      }
    }
    acknowledgeAnEntry();
  }

  @Test
  void aLogThatLacksAnAcknowledgedEntryIsSuspectUntilItJoins() throws IOException {
    goBack();

    assertEquals(JOINED.suspect(), hardStateAfterAReboot());
    acknowledgeAnEntry();
    assertEquals(JOINED.unproven(), hardStateAfterAReboot());
  }

  /** As when the power fails before it is synced, so that only a witness can tell. */
  @Test
  @OutsideFaultModel("known-1-rollback-unseen")
  void aDiskThatWentBackIsSuspectThoughItsRollbackGuardStoppedAtTheSnapshot() throws IOException {
    goBack();
    Files.write(rollbackGuard, rollbackGuardAtSnapshot);

    assertEquals(JOINED.suspect(), hardStateAfterAReboot());
  }

  @Test
  void suchADiskIsNeverTakenForProven() throws IOException {
    goBack();
    Files.write(rollbackGuard, rollbackGuardAtSnapshot);

    var found = hardStateAfterAReboot();

    assertEquals(found.isSuspect() ? JOINED.suspect() : JOINED.unproven(), found);
  }

  @Test
  void onlyTheRollbackGuardShowsThat() throws IOException {
    goBack();
    Files.delete(rollbackGuard);

    assertEquals(JOINED.unproven(), hardStateAfterAReboot());
  }

  @Test
  void itShowsThatEachTimeTheSnapshotComesBack() throws IOException {
    goBack();
    hardStateAfterAReboot();
    goBack();

    assertEquals(JOINED.suspect(), hardStateAfterAReboot());
  }

  @Test
  void andAtAnotherPath() throws IOException {
    goBack();
    folder = Files.move(folder, mounts.resolve("restored"));

    assertEquals(JOINED.suspect(), hardStateAfterAReboot());
  }

  @Test
  void whereASoundLogIsNotSuspect() throws IOException {
    folder = Files.move(folder, mounts.resolve("moved"));

    assertEquals(JOINED.unproven(), hardStateAfterAReboot());
  }

  @Test
  void aFolderIsNotProvenOnceItsReplicaHasWorkedOnAnotherCopy() throws IOException {
    assertEquals(JOINED.unproven(), hardStateBeside(rollbackGuardAtSnapshot, ofSeconds(5)));
  }

  @Test
  void butItIsBesideAnEarlierCopyOrAnotherClustersFolderOrAWrongClocksFile() throws IOException {
    assertEquals(JOINED, hardStateBeside(rollbackGuardAtSnapshot, ofSeconds(-5)));
    assertEquals(JOINED, hardStateBeside(new byte[0], ofSeconds(5)));
    assertEquals(JOINED, hardStateBeside(rollbackGuardAtSnapshot, Duration.ofDays(9)));
  }

  /** After a restart with no reboot, beside another path's file that was written so much later. */
  private HardState hardStateBeside(byte[] readings, Duration later) throws IOException {
    try (Disk disk = Disk.open(folder, systemDisk, "", SELF, TOPOLOGY, () -> {}, () -> {})) {
      disk.log(StoreRig.FIRST).store(JOINED);
    }
    Path drill = Files.createDirectories(mounts.resolve("drill"));
    Path other = Files.write(RollbackGuardFile.path(systemDisk, drill, SELF), readings);
    Files.setPosixFilePermissions(other, Files.getPosixFilePermissions(rollbackGuard));
    var stopped = Instant.now().minusSeconds(60);
    Files.setLastModifiedTime(rollbackGuard, FileTime.from(stopped));
    Files.setLastModifiedTime(other, FileTime.from(stopped.plus(later)));
    var found = new HardState[1];
    run(log -> found[0] = log.hardState());
    return found[0];
  }

  /**
   * The last release keeps no rollback guard, so a folder that it made may find an earlier
   * folder's.
   */
  @Test
  void anotherFoldersRollbackGuardMakesNobodySuspect() throws IOException {
    byte[] earlierFolders = Files.readAllBytes(rollbackGuard);
    Files.move(folder, mounts.resolve("earlier"));
    run(
        log -> {
          var stamp = new Entry.Stamp(new Epoch(8), 1, 0, 0, 0, 0);
          log.store(JOINED);
          log.append(Entry.NONE.next(Entry.Kind.CONFIGURATION, stamp, 0, new byte[10]));
        });

    Files.write(rollbackGuard, earlierFolders);

    assertEquals(JOINED.unproven(), hardStateAfterAReboot());
  }

  @Test
  void anRollbackGuardThatLagsOrIsDamagedMakesNobodySuspect() throws IOException {
    byte[] lagging = Files.readAllBytes(rollbackGuard);
    byte[] damaged = lagging.clone();
    Arrays.fill(damaged, damaged.length - 3 * Long.BYTES, damaged.length, Byte.MAX_VALUE);

    for (byte[] found : List.of(lagging, damaged, new byte[3])) {
      acknowledgeAnEntry();
      Files.write(rollbackGuard, found);
      assertEquals(JOINED.unproven(), hardStateAfterAReboot());
    }
  }

  @Test
  void itForgetsTheOldestEpochsAndSoStaysSmall() throws IOException {
    try (var many = RollbackGuardFile.open(systemDisk, folder, SELF, rollbackGuard)) {
      for (int epoch = 1; epoch <= 1_000; epoch++) {
        many.set(
            new RollbackGuard.History(0, new Epoch(epoch)), new RollbackGuard.Reading(epoch, 1, 1));
      }
    }

    assertTrue(Files.size(rollbackGuard) <= 8_192);
    try (var many = RollbackGuardFile.open(systemDisk, folder, SELF, rollbackGuard)) {
      assertEquals(1_000, many.reading(new RollbackGuard.History(0, new Epoch(1_000))).position());
    }
  }

  @Test
  void aLinkInItsPlaceIsNotFollowed() throws IOException {
    Path other = Files.writeString(folder.resolve("other"), "another program's");
    Files.delete(rollbackGuard);
    Files.createSymbolicLink(rollbackGuard, other);

    assertEquals(JOINED.unproven(), hardStateAfterAReboot());
    assertEquals("another program's", Files.readString(other));
  }

  private static boolean holdsEntries(Path file) {
    String name = file.getFileName().toString();
    return WriteAheadLog.FILES.contains(name) || name.endsWith(".log") || name.endsWith(".map");
  }

  private void goBack() throws IOException {
    try (var files = Files.list(folder.resolve("lanes"))) {
      for (Path file : files.filter(RollbackGuardTest::holdsEntries).toList()) Files.delete(file);
    }
    for (var file : snapshot.entrySet()) Files.write(file.getKey(), file.getValue());
  }

  private void acknowledgeAnEntry() throws IOException {
    run(
        log -> {
          log.store(JOINED);
          Entries.add(log, 1, 10);
        });
  }

  private HardState hardStateAfterAReboot() throws IOException {
    var found = new HardState[1];
    run(log -> found[0] = log.hardState());
    return found[0];
  }

  /** From a start to the next reboot. */
  private void run(Consumer<LaneLog> work) throws IOException {
    try (Disk disk = Disk.open(folder, systemDisk, "", SELF, TOPOLOGY, () -> {}, () -> {})) {
      work.accept(disk.log(StoreRig.FIRST));
    } finally {
      Files.deleteIfExists(Marker.path(Disk.MEMORY, folder, SELF));
    }
  }
}
