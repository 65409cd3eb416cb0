package lantern.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The position at which a snapshot of another home's lane began. A log that still starts there has
 * lost nothing here, though its home may have. The file is empty, and its name says all.
 */
final class CopiedStart {
  private CopiedStart() {}

  static void store(LaneFiles laneFiles, long position) throws IOException {
    var folder = laneFiles.folder();
    folder.write(name(position), 0, ByteBuffer.allocate(0));
    folder.sync(name(position));
    folder.release(name(position));
    folder.syncNames();
  }

  static boolean isWhereTheLogStarts(LaneFiles laneFiles) throws IOException {
    return laneFiles.folder().list().contains(name(laneFiles.log().firstPosition()));
  }

  private static String name(long position) {
    return "copied-from-" + position;
  }
}
