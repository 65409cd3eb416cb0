package lantern.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.random.RandomGenerator;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;

/** A store with tiny limits on a faulty volume, whose rounds the test runs by hand. */
final class StoreRig {
  static final Region HOME = new Region("lisbon");
  static final LaneId FIRST = new LaneId(HOME, 0);
  static final LaneId SECOND = new LaneId(HOME, 1);
  static final LaneId REMOTE = new LaneId(new Region("sydney"), 0);
  static final List<LaneId> LANES = List.of(FIRST, SECOND, REMOTE);
  static final DiskLimits LIMITS = new DiskLimits(2_000, 6_000, 30_000, 4_000, 4_000, 4_096);

  final FaultyVolume volume;
  final MemoryMarker marker = new MemoryMarker();
  final MemoryRollbackGuard rollbackGuard = new MemoryRollbackGuard();
  Store store;

  /** What the folder's stamp would say at the next start. */
  boolean isCopy;

  private final RandomGenerator random;

  StoreRig(RandomGenerator random) {
    this.random = random;
    volume = new FaultyVolume(random);
    marker.onSet = () -> volume.onChange.run();
    start();
  }

  /** Starts a new process, as after kill -9. */
  void start() {
    var wakes = new Store.Wakes(() -> {}, () -> {}, () -> {}, () -> {}, () -> {}, () -> {});
    volume.closeFiles();
    try {
      store =
          new Store(
              volume,
              marker,
              rollbackGuard,
              new DiskHealth(),
              LIMITS,
              wakes,
              random,
              HOME,
              LANES,
              isCopy,
              _ -> false);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  void losePower() {
    volume.losePower();
    marker.token = Marker.NO_TOKEN;
  }

  /** A round of each maintainer, and all the erasing that follows. False if any of it failed. */
  boolean maintain() {
    boolean isHomeDone = store.maintainHome();
    boolean isRemoteDone = store.maintainRemote();
    while (store.hasMoreToErase()) if (!store.erase()) return false;
    return isHomeDone && isRemoteDone;
  }

  /** Lets every thread catch up. */
  void settle() {
    for (int round = 0; round < 2; round++) {
      store.drain();
      store.write();
      maintain();
      store.flush();
    }
  }
}
