package lantern.storage.disk;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.nio.ByteBuffer;
import lantern.base.cluster.Column;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;

/**
 * Keeps a replica in its column while the config file changes around it, so that adding or removing
 * a neighbour moves no lane. The file is empty and its name says all, so it cannot be torn. Losing
 * it costs at most a copy of the new column's lanes.
 */
final class ColumnFile {
  private static final String PREFIX = "column-";

  private ColumnFile() {}

  /** The folder's column. It takes one the first time that its region has several. */
  static Column claim(Volume volume, ReplicaId self, Topology topology) throws IOException {
    int count = topology.columns(topology.regionOf(self)).size();
    if (count == 1) return Column.ALL;
    var files = volume.list();
    for (int number = 0; number < Column.MAX_COUNT; number++) {
      if (files.contains(PREFIX + number)) return new Column(number % count, count);
    }
    try {
      String file = PREFIX + topology.columnForNewFolder(self);
      volume.write(file, 0, ByteBuffer.allocate(0));
      volume.sync(file);
      volume.release(file);
      volume.syncNames();
    } catch (IOException failure) {
      DiskHealth.LOG.log(WARNING, "Cannot record the column: {0}", failure);
    }
    return topology.presumedColumn(self);
  }
}
