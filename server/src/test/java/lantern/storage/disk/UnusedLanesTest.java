package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Layout;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder is given a count of lanes for a home, and never stores an entry of that home. */
class UnusedLanesTest {
  private static final Region OWN = new Region("lisbon");
  private static final ReplicaId SELF = new ReplicaId("lisbon-1");

  @TempDir private Path folder;

  @Test
  void aFolderWithNoEntryTakesTheMendedCount() throws IOException {
    open(listing(LaneCounts.each(2), OWN)).close();
    assertDoesNotThrow(() -> open(listing(LaneCounts.UNSTATED, OWN)).close());
  }

  private Disk open(Topology topology) throws IOException {
    return Disks.open(folder, "boards", SELF, topology, () -> {});
  }

  private static Topology listing(LaneCounts lanes, Region... regions) {
    var replicas = new LinkedHashMap<Region, List<ReplicaId>>();
    for (var it : regions) replicas.put(it, List.of(new ReplicaId(it + "-1")));
    return new Topology(replicas, lanes, Layout.DEFAULT);
  }
}
