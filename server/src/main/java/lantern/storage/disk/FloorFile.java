package lantern.storage.disk;

import java.io.IOException;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Levels;
import lantern.base.cluster.Topology;

/** Keeps a folder's floor as the format in its {@link Identity}, which every release checks. */
final class FloorFile implements Levels.Folder {
  private final Volume volume;
  private Identity identity;
  private final Runnable wakeWriter;
  private volatile FeatureLevel stored;
  private volatile FeatureLevel wanted;

  FloorFile(Volume volume, Identity identity, int foundFormat, Runnable wakeWriter) {
    this.volume = volume;
    this.identity = identity;
    this.wakeWriter = wakeWriter;
    stored = wanted = Identity.floorOf(foundFormat);
  }

  @Override
  public FeatureLevel floor() {
    return stored;
  }

  @Override
  public void raiseFloor(FeatureLevel level) {
    wanted = wanted.max(level);
    wakeWriter.run();
  }

  boolean isDue() {
    return stored.isBelow(wanted);
  }

  /** A new home's count of lanes must be on disk before any of its logs. */
  synchronized void storeLanes(Topology topology) throws IOException {
    var lanes = identity.lanes();
    for (var home : topology.regions()) lanes = lanes.with(home, topology.laneCounts().of(home));
    store(lanes);
  }

  private void store(LaneCounts lanes) throws IOException {
    if (lanes.equals(identity.lanes())) return;
    var next =
        new Identity(
            Identity.formatOf(stored),
            identity.cluster(),
            identity.region(),
            identity.replica(),
            lanes);
    next.store(volume);
    identity = next;
  }

  synchronized void store() throws IOException {
    var level = wanted;
    identity.inFormat(Identity.formatOf(level)).store(volume);
    stored = level;
  }
}
