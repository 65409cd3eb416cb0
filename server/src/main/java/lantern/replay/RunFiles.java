package lantern.replay;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** One thread's means of reading run files. */
final class RunFiles implements AutoCloseable {
  /** These come out of the descriptors that the gateway keeps back from its clients. */
  private static final int MAX_OPEN_FILES = 48;

  private static final int BUFFER_BYTES = 192 << 10;

  private final LinkedHashMap<StoredRun, FileChannel> open = new LinkedHashMap<>(16, 0.75f, true);
  private final ByteBuffer buffer;
  private final @Nullable Mappings mappings;

  /** For a thread that reads all the time. */
  RunFiles(Mappings mappings) {
    this.mappings = mappings;
    this.buffer = ByteBuffer.allocateDirect(BUFFER_BYTES).order(LITTLE_ENDIAN);
  }

  /** For a moment's use. */
  RunFiles() {
    this.mappings = null;
    this.buffer = ByteBuffer.allocate(BUFFER_BYTES).order(LITTLE_ENDIAN);
  }

  /** The bytes are good until the next call. */
  ByteBuffer read(Path file, long offset, int length) throws IOException {
    try (var channel = FileChannel.open(file)) {
      return fill(channel, offset, length);
    }
  }

  /** Likewise, but the file is kept open. */
  ByteBuffer read(StoredRun run, long offset, int length) throws IOException {
    if (mappings != null && mappings.fileOf(run) instanceof ByteBuffer whole) {
      if (offset + length > whole.limit()) throw new EOFException();
      return whole.slice((int) offset, length);
    }
    var channel = open.get(run);
    if (channel == null) {
      if (open.size() == MAX_OPEN_FILES) open.pollFirstEntry().getValue().close();
      channel = FileChannel.open(run.file());
      open.put(run, channel);
    }
    return fill(channel, offset, length);
  }

  /** Closes the files, so that deleted ones give up their space. Reading opens them again. */
  @Override
  public void close() throws IOException {
    while (!open.isEmpty()) open.pollFirstEntry().getValue().close();
  }

  private ByteBuffer fill(FileChannel channel, long offset, int length) throws IOException {
    buffer.clear().limit(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) throw new EOFException();
    }
    return buffer.flip();
  }
}
