package lantern.storage.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import lantern.base.cluster.Column;
import lantern.base.cluster.Layout;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnFileTest {
  private static final ReplicaId SELF = new ReplicaId("sydney-3");

  @TempDir Path folder;

  @Test
  void aFolderStaysInItsColumnWhenItsPlaceInTheConfigChanges() throws IOException {
    assertEquals(new Column(3, 4), columnAmong(0, 40));
    assertEquals(new Column(3, 4), columnAmong(1, 40));
  }

  @Test
  void aRegionThatGrowsOnlyEverNarrowsWhatAFolderKeeps() throws IOException {
    assertEquals(Column.ALL, columnAmong(0, 15));
    assertEquals(new Column(1, 2), columnAmong(0, 16));
    assertEquals(new Column(3, 4), columnAmong(1, 33));
  }

  private Column columnAmong(int first, int end) throws IOException {
    var regions = new LinkedHashMap<Region, List<ReplicaId>>();
    regions.put(new Region("lisbon"), List.of(new ReplicaId("lisbon-1")));
    regions.put(
        new Region("sydney"),
        IntStream.range(first, end).mapToObj(i -> new ReplicaId("sydney-" + i)).toList());
    var topology = new Topology(regions, 4, new Layout(16, 32, 3, 16, 6));
    try (var disk = Disks.open(folder, "", SELF, topology, () -> {})) {
      return disk.column();
    }
  }
}
