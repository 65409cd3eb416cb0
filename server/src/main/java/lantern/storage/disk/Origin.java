package lantern.storage.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Tells a folder from a copy of it. The folder holds a stamp: an empty file whose name states its
 * own {@link Volume#birth}, which no tool that copies files can keep. The stamp is replaced every
 * few seconds, so that a backup which is written over the folder brings back one that is gone.
 */
final class Origin {
  /** An operator creates this file to say what nothing else shows, as after a block snapshot. */
  static final String RESTORED = "restored";

  private static final String PREFIX = "origin-";
  private static final String UNNAMED = "origin.new";
  private static final int FIRST_FORMAT_WITH_STAMPS = 2;
  private static final long RENEW_NANOS = SECONDS.toNanos(10);

  private final Volume volume;
  private final boolean isCopy;
  private List<String> outdated;
  private long renewAtNanos;

  /**
   * @param format the one that the folder was found in
   */
  Origin(Volume volume, int format, long nowNanos) throws IOException {
    this.volume = volume;
    this.renewAtNanos = nowNanos;
    this.outdated =
        volume.list().stream().filter(file -> isStamp(file) || file.equals(RESTORED)).toList();
    boolean isCopy = outdated.isEmpty() == (format >= FIRST_FORMAT_WITH_STAMPS);
    for (String file : outdated) isCopy |= !file.equals(stampOf(file));
    this.isCopy = isCopy;
    // An older folder is stamped at once, so that a crash during the upgrade makes no copy of it.
    if (!isCopy && outdated.isEmpty()) renewIfDue(nowNanos);
  }

  /** A new folder counts as one too. */
  boolean isCopy() {
    return isCopy;
  }

  /** Whether a copy was written over a folder of another time, whose stamp is still there. */
  static boolean isOverlaid(Volume volume) throws IOException {
    return volume.list().stream().filter(Origin::isStamp).count() > 1;
  }

  /** This removes the signs of a copy, so the write-ahead log must have recorded them first. */
  void renewIfDue(long nowNanos) throws IOException {
    if (nowNanos < renewAtNanos) return;
    volume.delete(UNNAMED);
    volume.write(UNNAMED, 0, ByteBuffer.allocate(0));
    volume.sync(UNNAMED);
    String stamp = stampOf(UNNAMED);
    volume.rename(UNNAMED, stamp);
    volume.syncNames();
    for (String file : volume.list()) {
      if (!file.equals(stamp) && (isStamp(file) || outdated.contains(file))) volume.delete(file);
    }
    volume.syncNames();
    outdated = List.of();
    renewAtNanos = nowNanos + RENEW_NANOS;
  }

  /** A region's name may start as a stamp's does, but the name of each segment has dots. */
  private static boolean isStamp(String file) {
    return file.startsWith(PREFIX) && !file.contains(".");
  }

  private String stampOf(String file) throws IOException {
    return PREFIX + volume.birth(file);
  }
}
