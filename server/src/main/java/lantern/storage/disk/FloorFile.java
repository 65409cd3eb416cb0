package lantern.storage.disk;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.LaneCounts;
import lantern.base.cluster.Levels;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;

/** Keeps a folder's floor as the format in its {@link Identity}, which every release checks. */
final class FloorFile implements Levels.Folder {
  private final Volume volume;
  private Identity identity;
  private List<Region> listed;
  private final Runnable wakeWriter;
  private volatile FeatureLevel stored;
  private volatile FeatureLevel wanted;

  FloorFile(
      Volume volume, Identity identity, int foundFormat, List<Region> listed, Runnable wakeWriter) {
    this.listed = listed;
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
    listed = topology.regions();
    var lanes = withoutGoneHomes();
    for (var home : topology.regions()) lanes = lanes.with(home, topology.laneCounts().of(home));
    store(lanes);
  }

  /** Release 0.5.0 refuses a folder that gives any home a count of its own. */
  synchronized void forgetGoneHomes() throws IOException {
    store(withoutGoneHomes());
  }

  private LaneCounts withoutGoneHomes() throws IOException {
    var lanes = identity.lanes();
    if (FeatureLevel.BASE.isBelow(stored) || listed.containsAll(lanes.exceptions().keySet()))
      return lanes;
    var held = SegmentName.homesIn(volume.list());
    var exceptions = new HashMap<>(lanes.exceptions());
    exceptions.keySet().removeIf(home -> !listed.contains(home) && !held.contains(home));
    return new LaneCounts(lanes.usual(), exceptions, lanes.order());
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
