package lantern.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import lantern.storage.disk.Volume;

/**
 * How far a lane has expired, as another replica said while this one had no room for the entries
 * that say so. It is stored before anything is trimmed on its word, or a restart would take the
 * log's start for lost. The file is empty and its name says all, so it needs no room.
 */
record HeardExpiry(Epoch epoch, long throughPosition) {
  static final HeardExpiry NONE = new HeardExpiry(Epoch.NONE, 0);

  private static final Pattern NAME = Pattern.compile("expired-([0-9a-f]{1,16})-([0-9]{1,18})");

  /** The furthest that is stored for an epoch. */
  static HeardExpiry read(Volume folder, Epoch epoch) throws IOException {
    long through = 0;
    for (String file : folder.list()) {
      var name = NAME.matcher(file);
      if (name.matches() && Long.parseUnsignedLong(name.group(1), 16) == epoch.value()) {
        through = Math.max(through, Long.parseLong(name.group(2)));
      }
    }
    return new HeardExpiry(epoch, through);
  }

  /** What it says of the log that ends with this entry. Another epoch may reuse its positions. */
  long throughPositionIn(Entry newest) {
    return epoch.equals(newest.epoch()) ? Math.min(throughPosition, newest.position()) : 0;
  }

  void store(Volume folder) throws IOException {
    String name = "expired-" + Long.toHexString(epoch.value()) + "-" + throughPosition;
    List<String> others = folder.list();
    folder.write(name, 0, ByteBuffer.allocate(0));
    folder.sync(name);
    folder.release(name);
    folder.syncNames();
    for (String file : others) {
      if (NAME.matcher(file).matches() && !file.equals(name)) folder.delete(file);
    }
  }
}
