package lantern.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Lets a thread read many small pieces of a file with no system call for each. */
final class PageCache {
  private static final int READ_BYTES = 256 << 10;

  /** Nobody looks at its contents, so all threads may share it. */
  private static final ByteBuffer DISCARD = ByteBuffer.allocateDirect(READ_BYTES);

  private static final int MADV_RANDOM = 1;
  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  /** A multiple of every page size. */
  private static final int ALIGNMENT = 64 << 10;

  private PageCache() {}

  /**
   * Maps a range, having read it in order if it was not in memory. A thread that waits for a page
   * fault holds up the collector and so all other threads, and one that waits in a read does not.
   * Keep the arena open for seconds at most, lest the pages be evicted again.
   */
  static MemorySegment map(Path file, long offset, long length, Arena arena) throws IOException {
    try (var channel = FileChannel.open(file)) {
      long slack = offset % ALIGNMENT;
      var whole = channel.map(FileChannel.MapMode.READ_ONLY, offset - slack, slack + length, arena);
      adviseRandom(whole);
      var mapped = whole.asSlice(slack);
      if (mapped.isLoaded()) return mapped;
      for (long at = 0; at < length; at += READ_BYTES) {
        channel.read(DISCARD.slice(0, (int) Math.min(READ_BYTES, length - at)), offset + at);
      }
      return mapped;
    }
  }

  /**
   * Linux then gives the pages no credit for being used. It would otherwise keep those of a storm's
   * earlier lanes, and evict those that were just read for the next.
   */
  private static void adviseRandom(MemorySegment mapped) {
    try {
      MADVISE.invoke(mapped.address(), mapped.byteSize(), MADV_RANDOM);
    } catch (Throwable e) {
      throw new AssertionError("a C function throws nothing", e);
    }
  }
}
