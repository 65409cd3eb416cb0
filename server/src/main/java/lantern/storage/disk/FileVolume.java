package lantern.storage.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/** A real folder. */
public final class FileVolume implements Volume, Closeable {
  /** The JDK keeps, for each thread, a native buffer as large as its largest call. */
  private static final int CALL_MAX_BYTES = 512 << 10;

  private static final int MAX_OPEN_FOR_READING = 448;

  private final Path folder;
  private final FileStore store;
  private final LongConsumer countFsyncNanos;
  private final Map<Path, FileChannel> written;

  /** The least recently used come first. Guarded by itself. */
  private final SequencedMap<Path, FileChannel> reading;

  /** Creates the folder if need be. Closing it also closes the files of the folders inside. */
  public FileVolume(Path folder, LongConsumer countFsyncNanos) throws IOException {
    createDurably(folder);
    this.folder = folder;
    this.store = Files.getFileStore(folder);
    this.countFsyncNanos = countFsyncNanos;
    this.written = new ConcurrentHashMap<>();
    this.reading = new LinkedHashMap<>(16, 0.75f, true);
  }

  private FileVolume(Path folder, FileVolume parent) throws IOException {
    createDurably(folder);
    this.folder = folder;
    this.store = Files.getFileStore(folder);
    this.countFsyncNanos = parent.countFsyncNanos;
    this.written = parent.written;
    this.reading = parent.reading;
  }

  /** Creates a folder and its missing parents, so that they survive a power loss. */
  private static void createDurably(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (Files.isDirectory(folder) || parent == null) return;
    createDurably(parent);
    Files.createDirectories(folder);
    syncNames(parent);
  }

  @Override
  public Volume folder(String name) throws IOException {
    return new FileVolume(folder.resolve(name), this);
  }

  @Override
  public long size(String file) throws IOException {
    return Files.size(folder.resolve(file));
  }

  @Override
  public List<String> list() throws IOException {
    try (var files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public List<String> folders() throws IOException {
    return list().stream().filter(name -> Files.isDirectory(folder.resolve(name))).toList();
  }

  /** Inodes are used again, and not every file system keeps a birth time, so it takes both. */
  @Override
  public String birth(String file) throws IOException {
    Path path = folder.resolve(file);
    var created = (FileTime) Files.getAttribute(path, "creationTime");
    return created.to(NANOSECONDS) + "-" + Files.getAttribute(path, "unix:ino");
  }

  @Override
  public ByteBuffer read(String file, long offset, int maxBytes) throws IOException {
    try (var channel = FileChannel.open(folder.resolve(file))) {
      int wanted =
          maxBytes <= CALL_MAX_BYTES ? maxBytes : Math.clamp(channel.size() - offset, 0, maxBytes);
      var bytes = ByteBuffer.allocate(wanted);
      fill(channel, offset, bytes);
      return bytes.flip();
    } catch (NoSuchFileException absent) {
      return ByteBuffer.allocate(0);
    }
  }

  @Override
  public void fill(String file, long offset, ByteBuffer into) throws IOException {
    int start = into.position();
    while (true) {
      try {
        fill(reader(file), offset, into.position(start));
        return;
      } catch (ClosedChannelException closed) {
        // Another thread evicted the channel, or was interrupted while using it.
        if (Thread.currentThread().isInterrupted()) throw closed;
      }
    }
  }

  @Override
  public ByteBuffer map(String file, long offset, int length, Arena arena) throws IOException {
    return PageCache.map(folder.resolve(file), offset, length, arena).asByteBuffer();
  }

  @Override
  public void write(String file, long offset, ByteBuffer bytes) throws IOException {
    FileChannel channel = channel(file);
    for (int done = 0; done < bytes.remaining(); ) {
      int length = Math.min(CALL_MAX_BYTES, bytes.remaining() - done);
      done += channel.write(bytes.slice(bytes.position() + done, length), offset + done);
    }
  }

  @Override
  public void sync(String file) throws IOException {
    long startNanos = System.nanoTime();
    channel(file).force(false);
    countFsyncNanos.accept(System.nanoTime() - startNanos);
  }

  @Override
  public void truncate(String file, long sizeBytes) throws IOException {
    channel(file).truncate(sizeBytes);
  }

  @Override
  public boolean rename(String from, String to) throws IOException {
    release(from);
    try {
      Files.move(folder.resolve(from), folder.resolve(to), ATOMIC_MOVE);
    } catch (NoSuchFileException absent) {
      return false;
    }
    release(to);
    return true;
  }

  @Override
  public void syncNames() throws IOException {
    syncNames(folder);
  }

  @Override
  public void release(String file) throws IOException {
    FileChannel channel = written.remove(folder.resolve(file));
    if (channel != null) channel.close();
    closeReader(file);
  }

  @Override
  public void delete(String file) throws IOException {
    release(file);
    Files.deleteIfExists(folder.resolve(file));
    // After the deletion, so that nobody can open it again and keep its space.
    closeReader(file);
  }

  @Override
  public long freeBytes() throws IOException {
    return store.getUsableSpace();
  }

  @Override
  public long totalBytes() throws IOException {
    return store.getTotalSpace();
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : written.values()) channel.close();
    written.clear();
    synchronized (reading) {
      while (!reading.isEmpty()) reading.pollFirstEntry().getValue().close();
    }
  }

  @Override
  public String toString() {
    return folder.toString();
  }

  private FileChannel reader(String name) throws IOException {
    Path file = folder.resolve(name);
    synchronized (reading) {
      FileChannel channel = reading.get(file);
      if (channel != null && channel.isOpen()) return channel;
      channel = FileChannel.open(file);
      reading.put(file, channel);
      if (reading.size() > MAX_OPEN_FOR_READING) reading.pollFirstEntry().getValue().close();
      return channel;
    }
  }

  private void closeReader(String file) throws IOException {
    FileChannel reader;
    synchronized (reading) {
      reader = reading.remove(folder.resolve(file));
    }
    if (reader != null) reader.close();
  }

  private static void fill(FileChannel channel, long offset, ByteBuffer into) throws IOException {
    while (into.hasRemaining()) {
      int length = Math.min(CALL_MAX_BYTES, into.remaining());
      int read = channel.read(into.slice(into.position(), length), offset);
      if (read < 0) return;
      into.position(into.position() + read);
      offset += read;
    }
  }

  private FileChannel channel(String name) throws IOException {
    Path file = folder.resolve(name);
    FileChannel held = written.get(file);
    if (held != null) return held;
    var opened = FileChannel.open(file, CREATE, WRITE);
    FileChannel rival = written.putIfAbsent(file, opened);
    if (rival == null) return opened;
    opened.close();
    return rival;
  }

  private static void syncNames(Path folder) throws IOException {
    try (var channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }
}
