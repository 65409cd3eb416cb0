package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.KnownBug;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.HardState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real folder's log goes back while its machine reboots, and nothing in the folder shows it. */
class OdometerTest {
  private static final ReplicaId SELF = new ReplicaId("lisbon-1");
  private static final Topology TOPOLOGY =
      new Topology(new LinkedHashMap<>(Map.of(Machine.HOME, List.of(SELF))), 1);
  private static final HardState JOINED = new HardState(3, 11, 5);
  private static final HardState VOTED = new HardState(4, 11, 5);

  @TempDir Path folder;
  private Path odometer;
  private final Map<Path, byte[]> snapshot = new HashMap<>();

  @BeforeEach
  void goOnFromASnapshot() throws IOException {
    assumeTrue(Files.isWritable(Disk.SYSTEM_DISK), "needs a place for the odometer");
    odometer = Marker.path(Disk.SYSTEM_DISK, folder, SELF);
    acknowledgeAnEntry();
    for (String name : WriteAheadLog.FILES) {
      Path file = folder.resolve("lanes").resolve(name);
      snapshot.put(file, Files.readAllBytes(file));
    }
    // A vote changes only the write-ahead log, so no segment can show that it is gone.
    try (Disk disk = Disk.open(folder, "", SELF, TOPOLOGY, () -> {})) {
      disk.log(Machine.FIRST).store(VOTED);
    }
  }

  @AfterEach
  void removeWhatLiesOutside() throws IOException {
    Files.deleteIfExists(Marker.path(Disk.MEMORY, folder, SELF));
    Files.deleteIfExists(Marker.path(Disk.SYSTEM_DISK, folder, SELF));
  }

  @Test
  void aLogThatWentBackIsSuspectUntilItJoins() throws IOException {
    for (var file : snapshot.entrySet()) Files.write(file.getKey(), file.getValue());

    assertEquals(JOINED.suspect(), hardStateAfterAReboot());
    acknowledgeAnEntry();
    assertEquals(JOINED.unproven(), hardStateAfterAReboot());
  }

  @Test
  void onlyTheOdometerShowsThat() throws IOException {
    for (var file : snapshot.entrySet()) Files.write(file.getKey(), file.getValue());
    Files.delete(odometer);

    assertEquals(JOINED.unproven(), hardStateAfterAReboot());
  }

  /** The last release keeps no odometer, so a folder that it made may find an earlier folder's. */
  @Test
  @KnownBug("stale-odometer")
  void anotherFoldersOdometerMakesNobodySuspect(@TempDir Path other) throws IOException {
    byte[] earlierFolders = Files.readAllBytes(odometer);
    removeWhatLiesOutside();
    folder = other;
    acknowledgeAnEntry();

    Files.write(Marker.path(Disk.SYSTEM_DISK, folder, SELF), earlierFolders);

    assertEquals(JOINED.unproven(), hardStateAfterAReboot());
  }

  @Test
  void anOdometerThatLagsOrIsDamagedMakesNobodySuspect() throws IOException {
    byte[] lagging = Files.readAllBytes(odometer);
    byte[] damaged = lagging.clone();
    damaged[Envelope.HEADER_BYTES] = Byte.MAX_VALUE;

    for (byte[] found : List.of(lagging, damaged, new byte[3])) {
      acknowledgeAnEntry();
      Files.write(odometer, found);
      assertEquals(JOINED.unproven(), hardStateAfterAReboot());
    }
  }

  @Test
  void aLinkInItsPlaceIsNotFollowed() throws IOException {
    Path other = Files.writeString(folder.resolve("other"), "another program's");
    Files.delete(odometer);
    Files.createSymbolicLink(odometer, other);

    assertEquals(VOTED.unproven(), hardStateAfterAReboot());
    assertEquals("another program's", Files.readString(other));
  }

  private void acknowledgeAnEntry() throws IOException {
    try (Disk disk = Disk.open(folder, "", SELF, TOPOLOGY, () -> {})) {
      disk.log(Machine.FIRST).store(JOINED);
      Entries.add(disk.log(Machine.FIRST), 1, 10);
    }
  }

  private HardState hardStateAfterAReboot() throws IOException {
    Files.deleteIfExists(Marker.path(Disk.MEMORY, folder, SELF));
    try (Disk disk = Disk.open(folder, "", SELF, TOPOLOGY, () -> {})) {
      return disk.log(Machine.FIRST).hardState();
    }
  }
}
