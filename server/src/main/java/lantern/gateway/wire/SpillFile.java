package lantern.gateway.wire;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lantern.log.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * Scratch space on disk, in checksummed blocks, that ends with the process. Any thread may call,
 * and none waits. The work is done in the order of the calls, on a thread that owns all the state.
 */
public final class SpillFile implements Closeable {
  private static final System.Logger LOG = System.getLogger(SpillFile.class.getName());
  private static final int BLOCK_BYTES = 16 * 1024;

  /** Past this the disk is behind, and callers should wait for it while it makes progress. */
  static final int BEHIND_BYTES = 4 << 20;

  /** Past this an array is not kept. */
  private static final int UNWRITTEN_MAX_BYTES = 16 << 20;

  /** A disk that finishes no write in this time is not waited for. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(500);

  private final Path path;
  private final BooleanSupplier diskHasRoom;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("spill").daemon().factory());
  private final Semaphore roomForUnwritten = new Semaphore(UNWRITTEN_MAX_BYTES);
  private final BitSet usedBlocks = new BitSet();
  private @Nullable FileChannel channel;
  private boolean isFailing;

  /** When the last write ended, or the first came after a quiet spell. */
  private volatile long progressNanos;

  /** The file is made when it is first needed. */
  public SpillFile(Path path, BooleanSupplier diskHasRoom) {
    this.path = path;
    this.diskHasRoom = diskHasRoom;
  }

  /** Where one array lies. */
  final class Extent {
    private final int length;
    private final int[] blocks;
    private final int[] checksums;
    private int storedBlocks;

    private Extent(int length) {
      this.length = length;
      this.blocks = new int[Math.ceilDiv(length, BLOCK_BYTES)];
      this.checksums = new int[blocks.length];
    }

    /** Gives some bytes from an offset on, or nothing if they were lost. */
    void read(int offset, int maxBytes, Consumer<Optional<ByteBuffer>> answer) {
      int at = offset % BLOCK_BYTES;
      thread.execute(
          () ->
              answer.accept(
                  load(offset / BLOCK_BYTES)
                      .map(block -> block.slice(at, Math.min(maxBytes, block.limit() - at)))));
    }

    void free() {
      thread.execute(
          () -> {
            for (int i = 0; i < storedBlocks; i++) usedBlocks.clear(blocks[i]);
            shrink();
          });
    }

    private void store(byte[] array) {
      try {
        if (!diskHasRoom.getAsBoolean()) throw new IOException("the disk is full");
        for (int i = 0; i < blocks.length; i++) {
          blocks[i] = usedBlocks.nextClearBit(0);
          var bytes = ByteBuffer.wrap(array).slice(i * BLOCK_BYTES, lengthOf(i));
          checksums[i] = Checksum.of(bytes.duplicate());
          while (bytes.hasRemaining()) file().write(bytes, startOf(i) + bytes.position());
          usedBlocks.set(blocks[storedBlocks++]);
        }
        isFailing = false;
      } catch (IOException e) {
        warn(e);
      }
    }

    private Optional<ByteBuffer> load(int i) {
      if (i >= storedBlocks) return Optional.empty();
      var bytes = ByteBuffer.allocate(lengthOf(i));
      try {
        while (bytes.hasRemaining()) {
          if (file().read(bytes, startOf(i) + bytes.position()) < 0) throw new EOFException();
        }
        if (Checksum.of(bytes.flip()) != checksums[i]) throw new IOException("a block is damaged");
        return Optional.of(bytes);
      } catch (IOException e) {
        warn(e);
        return Optional.empty();
      }
    }

    private long startOf(int i) {
      return (long) blocks[i] * BLOCK_BYTES;
    }

    private int lengthOf(int i) {
      return Math.min(BLOCK_BYTES, length - i * BLOCK_BYTES);
    }
  }

  /** The array must not change. A write that fails shows when its bytes are read. */
  Extent write(byte[] array) {
    var extent = new Extent(array.length);
    if (unwrittenBytes() == 0) progressNanos = System.nanoTime();
    if (!roomForUnwritten.tryAcquire(array.length)) return extent;
    thread.execute(
        () -> {
          extent.store(array);
          progressNanos = System.nanoTime();
          roomForUnwritten.release(array.length);
        });
    return extent;
  }

  /** Whether it is worth waiting before the next write. A disk that hangs is not waited for. */
  boolean isBehind() {
    return unwrittenBytes() > BEHIND_BYTES && System.nanoTime() - progressNanos < PATIENCE_NANOS;
  }

  /** Runs an action, on any thread, when it is worth asking {@link #isBehind} again. */
  void afterWrites(Runnable action) {
    var _ =
        CompletableFuture.runAsync(() -> {}, thread)
            .completeOnTimeout(null, PATIENCE_NANOS, NANOSECONDS)
            .thenRun(action);
  }

  @Override
  public void close() {
    thread.close();
    usedBlocks.clear();
    shrink();
  }

  private int unwrittenBytes() {
    return UNWRITTEN_MAX_BYTES - roomForUnwritten.availablePermits();
  }

  private FileChannel file() throws IOException {
    if (channel == null) channel = FileChannel.open(path, CREATE, READ, WRITE, DELETE_ON_CLOSE);
    return channel;
  }

  /** Gives back the space after the last block that is in use. */
  private void shrink() {
    FileChannel open = channel;
    if (open == null) return;
    if (usedBlocks.isEmpty()) channel = null;
    try {
      if (channel == null) open.close();
      else open.truncate((long) usedBlocks.length() * BLOCK_BYTES);
    } catch (IOException e) {
      warn(e);
    }
  }

  private void warn(IOException failure) {
    if (!isFailing) {
      LOG.log(
          Level.WARNING, "Cannot use {0}, so stalled readers must reconnect: {1}", path, failure);
    }
    isFailing = true;
  }
}
