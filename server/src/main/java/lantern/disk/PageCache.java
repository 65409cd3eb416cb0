package lantern.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Lets a thread read many small pieces of a file with no system call for each. */
public final class PageCache {
  private static final int READ_BYTES = 256 << 10;

  /** Nobody looks at its contents, so all threads may share it. */
  private static final ByteBuffer DISCARD = ByteBuffer.allocateDirect(READ_BYTES);

  private PageCache() {}

  /**
   * Maps a range, having read it in order if it was not in memory. A thread that waits for a page
   * fault holds up the collector and so all other threads, and one that waits in a read does not.
   * Keep the arena open for seconds at most, lest the pages be evicted again.
   */
  public static MemorySegment map(Path file, long offset, long length, Arena arena)
      throws IOException {
    try (var channel = FileChannel.open(file)) {
      var mapped = channel.map(FileChannel.MapMode.READ_ONLY, offset, length, arena);
      if (mapped.isLoaded()) return mapped;
      for (long at = 0; at < length; at += READ_BYTES) {
        channel.read(DISCARD.slice(0, (int) Math.min(READ_BYTES, length - at)), offset + at);
      }
      return mapped;
    }
  }
}
