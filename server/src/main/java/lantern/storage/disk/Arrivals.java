package lantern.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The frames that a folder's write-ahead log ended with, the last few times that it was opened with
 * no proof. A marker that names one of them was left behind by a move: the log has gone on from
 * that frame, and has not gone back. Losing this file only makes a folder suspect, so it is never
 * synced and its errors are ignored.
 */
final class Arrivals {
  static final String FILE = "arrivals";
  private static final int KEPT_TOKENS = 32;

  private Arrivals() {}

  /** Adds these frames' tokens, and returns those that were there before. */
  static List<Long> add(Path file, List<Long> tokens) {
    var earlier = new ArrayList<Long>();
    try {
      if (Files.exists(file)) {
        var in = ByteBuffer.wrap(Files.readAllBytes(file));
        while (in.remaining() >= Long.BYTES) earlier.add(in.getLong());
      }
      var out = ByteBuffer.allocate(KEPT_TOKENS * Long.BYTES);
      Stream.concat(tokens.stream(), earlier.stream())
          .distinct()
          .limit(KEPT_TOKENS)
          .forEach(out::putLong);
      Files.write(file, out.array());
    } catch (IOException failure) {
      DiskHealth.LOG.log(System.Logger.Level.DEBUG, "Cannot keep {0}: {1}", file, failure);
    }
    return earlier;
  }
}
