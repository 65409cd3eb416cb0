package lantern.storage.replay;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import lantern.storage.disk.Volume;
import org.jspecify.annotations.Nullable;

/** One thread's means of reading run files. */
final class RunFiles {
  private final @Nullable Mappings mappings;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  /** Some consecutive blocks of a run, checked. */
  record Blocks(StoredRun run, int first, int count, LongBuffer words) {
    boolean has(StoredRun of, int block) {
      return run.equals(of) && block >= first && block < first + count;
    }
  }

  /** What {@link #buffer} holds, since the next topic of a pass is likely to be there too. */
  @Nullable Blocks blocks;

  /** For a thread that reads all the time. */
  RunFiles(Mappings mappings) {
    this.mappings = mappings;
  }

  /** For a moment's use. */
  RunFiles() {
    this.mappings = null;
  }

  /** The bytes are good until the next call. */
  ByteBuffer read(Volume folder, String file, long offset, int length) throws IOException {
    folder.fill(file, offset, emptyBuffer(length));
    if (buffer.hasRemaining()) throw new EOFException();
    return buffer.flip();
  }

  /** Likewise, but from a mapping if the run has earned one. */
  ByteBuffer read(StoredRun run, long offset, int length) throws IOException {
    if (mappings != null && mappings.fileOf(run) instanceof ByteBuffer whole) {
      if (offset + length > whole.limit()) throw new EOFException();
      // If the file is cut short, a copy throws, where a checksum in place would crash the JVM.
      return emptyBuffer(length).put(whole.slice((int) offset, length)).flip();
    }
    return read(run.folder(), run.file(), offset, length);
  }

  void forgetBlocks() {
    blocks = null;
  }

  private ByteBuffer emptyBuffer(int length) {
    forgetBlocks();
    if (buffer.capacity() < length) buffer = ByteBuffer.allocate(length).order(LITTLE_ENDIAN);
    return buffer.clear().limit(length);
  }
}
