package lantern.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;

/**
 * Opens real folders with no rollback guard, which would take all tests' one epoch for one history.
 */
final class Disks {
  private Disks() {}

  static Disk open(
      Path folder, String cluster, ReplicaId self, Topology topology, Runnable wakeCore)
      throws IOException {
    return Disk.open(folder, folder.resolve("no system disk"), cluster, self, topology, wakeCore);
  }
}
