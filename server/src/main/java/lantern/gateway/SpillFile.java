package lantern.gateway;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import lantern.log.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * Scratch space on disk, in checksummed blocks, that ends with the process. Any thread may call.
 * The work is done in the order of the calls, on a thread that owns all the state.
 */
final class SpillFile implements Closeable {
  private static final System.Logger LOG = System.getLogger(SpillFile.class.getName());
  private static final int BLOCK_BYTES = 16 * 1024;

  /** Past this, a caller waits for the disk. */
  private static final int UNWRITTEN_MAX_BYTES = 16 << 20;

  private final Path path;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("spill").daemon().factory());
  private final Semaphore roomForUnwritten = new Semaphore(UNWRITTEN_MAX_BYTES);
  private final BitSet usedBlocks = new BitSet();
  private @Nullable FileChannel channel;
  private boolean isFailing;

  /** The file is made when it is first needed. */
  SpillFile(Path path) {
    this.path = path;
  }

  /** Where one array lies. */
  final class Extent {
    private final int length;
    private final int[] blocks;
    private final int[] checksums;

    private Extent(int length) {
      this.length = length;
      this.blocks = new int[Math.ceilDiv(length, BLOCK_BYTES)];
      this.checksums = new int[blocks.length];
    }

    /** Gives the bytes from an offset to the end of its block, or nothing if they were lost. */
    void read(int offset, Consumer<Optional<ByteBuffer>> answer) {
      thread.execute(
          () ->
              answer.accept(
                  load(offset / BLOCK_BYTES).map(it -> it.position(offset % BLOCK_BYTES))));
    }

    void free() {
      thread.execute(
          () -> {
            for (int block : blocks) usedBlocks.clear(block);
            if (usedBlocks.isEmpty()) closeFile();
          });
    }

    private void store(byte[] array) {
      for (int i = 0; i < blocks.length; i++) {
        blocks[i] = usedBlocks.nextClearBit(0);
        usedBlocks.set(blocks[i]);
        checksums[i] = Checksum.of(array, i * BLOCK_BYTES, lengthOf(i));
      }
      try {
        for (int i = 0; i < blocks.length; i++) {
          var bytes = ByteBuffer.wrap(array).slice(i * BLOCK_BYTES, lengthOf(i));
          while (bytes.hasRemaining()) file().write(bytes, startOf(i) + bytes.position());
        }
        isFailing = false;
      } catch (IOException e) {
        warn(e);
      }
    }

    private Optional<ByteBuffer> load(int i) {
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
    roomForUnwritten.acquireUninterruptibly(array.length);
    thread.execute(
        () -> {
          extent.store(array);
          roomForUnwritten.release(array.length);
        });
    return extent;
  }

  @Override
  public void close() {
    thread.close();
    closeFile();
  }

  private FileChannel file() throws IOException {
    if (channel == null) channel = FileChannel.open(path, CREATE, READ, WRITE, DELETE_ON_CLOSE);
    return channel;
  }

  /** Gives the space back. */
  private void closeFile() {
    try {
      if (channel != null) channel.close();
    } catch (IOException e) {
      warn(e);
    }
    channel = null;
  }

  private void warn(IOException failure) {
    if (!isFailing) {
      LOG.log(
          Level.WARNING, "Cannot use {0}, so stalled readers must reconnect: {1}", path, failure);
    }
    isFailing = true;
  }
}
