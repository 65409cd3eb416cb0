package lantern.storage.index;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import lantern.base.cluster.LaneId;
import lantern.storage.disk.Disk;
import lantern.storage.disk.Volume;

/**
 * The lanes' folders under {@code index/}. Those that no lane opens are of a region that was
 * removed. They hold its kept values, so they are emptied when its logs are deleted. Any thread.
 */
final class IndexFolders {
  private static final System.Logger LOG = System.getLogger(IndexFolders.class.getName());
  private static final Pattern NAME = Pattern.compile("[^.]+\\.[0-9]+");

  private final Volume root;
  private final long dueNanos;
  private final Set<String> opened = new HashSet<>();
  private boolean isDone;
  private boolean hasWarned;

  IndexFolders(Volume root, long nowNanos) {
    this.root = root;
    this.dueNanos = nowNanos + Disk.KEEP_UNLISTED.toNanos();
  }

  Volume open(LaneId lane) throws IOException {
    String name = lane.home() + "." + lane.number();
    synchronized (this) {
      opened.add(name);
    }
    return root.folder(name);
  }

  /** For one thread. On a disk that is failing, the next call tries again. */
  void emptyUnusedIfDue(long nowNanos) {
    if (isDone || nowNanos - dueNanos < 0) return;
    try {
      for (String name : root.folders()) {
        if (!NAME.matcher(name).matches() || isOpened(name)) continue;
        Volume folder = root.folder(name);
        emptyUnlessOpened(name, folder);
        folder.syncNames();
      }
      isDone = true;
    } catch (IOException e) {
      if (!hasWarned)
        LOG.log(WARNING, "Cannot delete the index of a removed region: {0}", e.toString());
      hasWarned = true;
    }
  }

  private synchronized boolean isOpened(String name) {
    return opened.contains(name);
  }

  private synchronized void emptyUnlessOpened(String name, Volume folder) throws IOException {
    if (isOpened(name)) return;
    for (String file : folder.list()) folder.delete(file);
  }
}
