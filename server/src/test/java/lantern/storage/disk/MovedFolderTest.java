package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.HardState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedFolderTest {
  private static final ReplicaId SELF = new ReplicaId("lisbon-1");
  private static final Topology TOPOLOGY =
      new Topology(new LinkedHashMap<>(Map.of(StoreRig.HOME, List.of(SELF))), 1);

  @Test
  void aFolderThatIsMovedAwayAndBackIsNoCopy(@TempDir Path temporary) throws IOException {
    Path folder = temporary.resolve("new");
    var markers = new ArrayList<Path>();
    Files.createDirectory(folder);
    try {
      for (String name : List.of("usual", "elsewhere", "usual")) {
        folder = Files.move(folder, temporary.resolve(name));
        markers.add(Marker.path(Disk.MEMORY, folder, SELF));
        try (Disk disk = Disks.open(folder, "", SELF, TOPOLOGY, () -> {})) {
          var log = disk.log(StoreRig.FIRST);
          assertFalse(markers.size() > 1 && log.hardState().isSuspect(), "suspect at " + name);
          log.store(new HardState(3, 11, 5));
          Entries.add(log, 1, 10);
        }
      }
    } finally {
      for (Path marker : markers) Files.deleteIfExists(marker);
    }
  }

  @Test
  void butOneWhoseLogGoesBackAfterTheMoveIsSuspect(@TempDir Path temporary) throws IOException {
    assumeTrue(Files.isDirectory(Disk.MEMORY), "needs memory-backed storage");
    Path folder = Files.createDirectory(temporary.resolve("data"));
    Path marker = Marker.path(Disk.MEMORY, folder, SELF);
    try {
      acknowledgeAnEntry(folder);
      var earlier = new HashMap<Path, byte[]>();
      for (String name : WriteAheadLog.FILES) {
        Path file = folder.resolve("lanes").resolve(name);
        earlier.put(file, Files.readAllBytes(file));
      }
      Files.delete(marker);
      acknowledgeAnEntry(folder);
      for (var file : earlier.entrySet()) Files.write(file.getKey(), file.getValue());

      try (Disk disk = Disks.open(folder, "", SELF, TOPOLOGY, () -> {})) {
        assertTrue(disk.log(StoreRig.FIRST).hardState().isSuspect());
      }
    } finally {
      Files.deleteIfExists(marker);
    }
  }

  private static void acknowledgeAnEntry(Path folder) throws IOException {
    try (Disk disk = Disks.open(folder, "", SELF, TOPOLOGY, () -> {})) {
      disk.log(StoreRig.FIRST).store(new HardState(3, 11, 5));
      Entries.add(disk.log(StoreRig.FIRST), 1, 10);
    }
  }
}
