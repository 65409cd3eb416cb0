package lantern.storage.disk;

import java.io.IOException;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Levels;

/** Keeps a folder's floor as the format in its {@link Identity}, which every release checks. */
final class FloorFile implements Levels.Folder {
  private final Volume volume;
  private final Identity identity;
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

  /** Call it on one thread only. */
  void store() throws IOException {
    var level = wanted;
    identity.inFormat(Identity.formatOf(level)).store(volume);
    stored = level;
  }
}
