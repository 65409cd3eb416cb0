package lantern.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import lantern.base.cluster.Region;
import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import lantern.storage.disk.Volume;

/**
 * A position in a lane that this replica has heard of, and that its log does not record. It is
 * stored as an empty file, {@code SUBJECT-EPOCH-POSITION}, which needs no room.
 */
record NamedPosition(Epoch epoch, long throughPosition) {
  static final NamedPosition NONE = new NamedPosition(Epoch.NONE, 0);

  /**
   * How far the lane has expired, as another replica said while this one had no room for the
   * entries that say so. It is stored before anything is trimmed on its word, or a restart would
   * take the log's start for lost.
   */
  static final String EXPIRED = "expired";

  private static final Pattern NAME = Pattern.compile("(.+)-([0-9a-f]{1,16})-([0-9]{1,18})");

  /**
   * The subject for how far a region had the lane, when it was back with no leader to record it.
   */
  static String returned(Region region) {
    return "returned-" + region.name();
  }

  /** For each subject, the furthest that is stored for an epoch. */
  static Map<String, NamedPosition> read(Volume folder, Epoch epoch) throws IOException {
    var found = new HashMap<String, NamedPosition>();
    for (String file : folder.list()) {
      var name = NAME.matcher(file);
      if (!name.matches() || Long.parseUnsignedLong(name.group(2), 16) != epoch.value()) continue;
      var next = new NamedPosition(epoch, Long.parseLong(name.group(3)));
      found.merge(name.group(1), next, (a, b) -> a.throughPosition > b.throughPosition ? a : b);
    }
    return found;
  }

  /** What it says of the log that ends with this entry. Another epoch may reuse its positions. */
  long throughPositionIn(Entry newest) {
    return epoch.equals(newest.epoch()) ? Math.min(throughPosition, newest.position()) : 0;
  }

  /** In place of the subject's others. */
  void store(String subject, Volume folder) throws IOException {
    String name = subject + "-" + Long.toHexString(epoch.value()) + "-" + throughPosition;
    List<String> others = folder.list();
    folder.write(name, 0, ByteBuffer.allocate(0));
    folder.sync(name);
    folder.release(name);
    folder.syncNames();
    for (String file : others) {
      var other = NAME.matcher(file);
      if (other.matches() && other.group(1).equals(subject) && !file.equals(name))
        folder.delete(file);
    }
  }
}
