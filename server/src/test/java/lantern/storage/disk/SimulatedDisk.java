package lantern.storage.disk;

import java.io.IOException;
import java.util.random.RandomGenerator;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.config.HeapPlan;

/** A machine's data folder and its marker, on which the simulator opens a real {@link Disk}. */
public final class SimulatedDisk {
  private static final int KIB = 1 << 10;

  /** A few entries fill a segment, and a few dozen the backlog. */
  private static final DiskLimits TINY = new DiskLimits(2_000, 6_000, 30_000, 4_000, 4_000, KIB);

  private static final DiskLimits ROOMY =
      new DiskLimits(64 * KIB, 128 * KIB, 8_192 * KIB, 8_192 * KIB, 4_096 * KIB, KIB);

  public final FaultyVolume volume;
  public final MemoryMarker marker = new MemoryMarker();
  public final MemoryRollbackGuard rollbackGuard = new MemoryRollbackGuard();

  private final RandomGenerator random;
  private DiskLimits limits;
  private long sizeBytes = 1L << 40;

  public SimulatedDisk(RandomGenerator random, boolean isTiny) {
    this.random = random;
    this.volume = new FaultyVolume(random);
    this.limits = isTiny ? TINY : ROOMY;
  }

  public Disk open(
      Workers workers, ReplicaId self, Topology topology, Runnable wakeCore, Runnable noteCopy)
      throws IOException {
    var host =
        new Disk.Host(volume, marker, rollbackGuard, workers, new DiskHealth(), limits, random);
    return new Disk(host, volume::closeFiles, "", self, topology, wakeCore, noteCopy);
  }

  /** From its next opening, its files grow as large as a real replica's. */
  public void useRealSizes() {
    limits = DiskLimits.of(HeapPlan.ofReplica(3L << 30, 2));
  }

  /**
   * From its next opening it has this size for good. Its other sizes are to the reserve as a real
   * one's are. Messages do not shrink, so with a small reserve a single one may pass a floor.
   */
  public void staySmall(long capacityBytes, int reserve) {
    limits = new DiskLimits(reserve / 2, reserve / 4, reserve, reserve, reserve / 2, reserve);
    sizeBytes = volume.capacityBytes = capacityBytes;
  }

  /** From its next start on. */
  public void setReserve(int bytes) {
    limits =
        new DiskLimits(
            limits.segmentBytes(),
            limits.checkpointBytes(),
            limits.backlogBytes(),
            limits.recentBytes(),
            limits.loadedBytes(),
            bytes);
  }

  /** Its capacity when no fault has taken some of that. */
  public long sizeBytes() {
    return sizeBytes;
  }

  public void losePower() {
    volume.losePower();
    marker.token = Marker.NO_TOKEN;
  }
}
