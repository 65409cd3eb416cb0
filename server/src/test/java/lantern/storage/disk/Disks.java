package lantern.storage.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;

/**
 * Opens real folders with no rollback guard, which would take all tests' one epoch for one history.
 */
public final class Disks {
  private Disks() {}

  static Disk open(
      Path folder, String cluster, ReplicaId self, Topology topology, Runnable wakeCore)
      throws IOException {
    return Disk.open(
        folder, folder.resolve("no system disk"), cluster, self, topology, wakeCore, () -> {});
  }

  /** Writes the identity that 0.5.0 does: cluster, region, replica, and the other replicas. */
  public static void claimAsFirstRelease(Path folder, String... names) throws IOException {
    byte[] text = String.join("\n", names).getBytes(StandardCharsets.UTF_8);
    var identity = Envelope.wrap(8 + text.length, out -> out.putInt(2).putInt(8).put(text));
    byte[] bytes = new byte[identity.remaining()];
    identity.get(bytes);
    for (String file : Identity.FILES) Files.write(folder.resolve("lanes").resolve(file), bytes);
  }
}
