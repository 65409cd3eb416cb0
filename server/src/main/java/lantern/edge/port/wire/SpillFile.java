package lantern.edge.port.wire;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static javax.crypto.Cipher.DECRYPT_MODE;
import static javax.crypto.Cipher.ENCRYPT_MODE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import lantern.base.log.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Scratch space on disk that ends with the process. Any thread may call, and none waits. The work
 * is done in the order of the calls, on a thread that owns all the state.
 *
 * <p>A reader may stall for longer than its event may stay on disk. So each array is encrypted,
 * with a key that is only in memory, and only until the array is freed.
 */
public final class SpillFile implements Closeable, Scratch {
  private static final System.Logger LOG = System.getLogger(SpillFile.class.getName());
  private static final int BLOCK_BYTES = 16 * 1024;
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final int SEALED_BLOCK_BYTES = BLOCK_BYTES + TAG_BYTES;

  /** A disk that finishes no read or write in this time is not waited for. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(500);

  /** Time for those who were last given room to read their events and use it. */
  private static final long REST_MILLIS = 5;

  /** Writes and reads have their turn after so many blocks have been moved. */
  private static final int MOVES_AT_A_TIME = 16;

  private final Path path;
  private final BooleanSupplier diskHasRoom;
  private final ExecutorService thread;
  private final LongSupplier clock;
  private final Semaphore roomForUnwritten;
  private final int unwrittenMaxBytes;
  private final SecureRandom random = new SecureRandom();
  private final AtomicBoolean isDropDue = new AtomicBoolean();
  private final BitSet usedBlocks = new BitSet();

  /** Whose each of those blocks is. */
  private final Map<Integer, Extent> owners = new HashMap<>();

  private boolean isCompacting;
  private @Nullable FileChannel channel;
  private boolean isFailing;
  private volatile long takenBytes;
  private volatile long maxBytes = Long.MAX_VALUE;

  /** When the last read or write ended, or the first write came after a quiet spell. */
  private volatile long progressNanos;

  /**
   * The file is made when it is first needed.
   *
   * @param unwrittenMaxBytes past this an array is not kept. Past a quarter of it the disk is
   *     behind, and callers should wait for it while it makes progress
   */
  public SpillFile(
      Path path, long unwrittenMaxBytes, BooleanSupplier diskHasRoom, LongSupplier nanoTime) {
    this(
        path,
        unwrittenMaxBytes,
        diskHasRoom,
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("spill").daemon().factory()),
        nanoTime);
  }

  SpillFile(
      Path path,
      long unwrittenMaxBytes,
      BooleanSupplier diskHasRoom,
      ExecutorService thread,
      LongSupplier nanoTime) {
    this.thread = thread;
    this.clock = nanoTime;
    this.unwrittenMaxBytes = Math.toIntExact(unwrittenMaxBytes);
    this.roomForUnwritten = new Semaphore(this.unwrittenMaxBytes);
    this.path = path;
    this.diskHasRoom = diskHasRoom;
  }

  /** Where one array lies. */
  final class Extent {
    private final int length;
    private final int[] blocks;
    private final byte[] key = new byte[KEY_BYTES];
    private int storedBlocks;
    private volatile boolean isLost;
    private volatile boolean isStored;

    private Extent(int length) {
      this.length = length;
      this.blocks = new int[Math.ceilDiv(length, BLOCK_BYTES)];
    }

    /** It has been written, or probably will be. */
    boolean isSound() {
      return isStored || (!isLost && clock.getAsLong() - progressNanos < PATIENCE_NANOS);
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
      thread.execute(this::drop);
    }

    private void drop() {
      isLost = true;
      isStored = false;
      while (storedBlocks > 0) vacate(blocks[--storedBlocks]);
      compactSoon();
    }

    private void store(byte[] array) {
      try {
        if (!diskHasRoom.getAsBoolean() || !fits(blocks.length))
          throw new IOException("the disk is full");
        random.nextBytes(key);
        for (int i = 0; i < blocks.length; i++) {
          place(i, cipher(ENCRYPT_MODE, i).doFinal(array, i * BLOCK_BYTES, lengthOf(i)));
          storedBlocks++;
        }
        isStored = true;
        isFailing = false;
      } catch (IOException | GeneralSecurityException e) {
        isLost = true;
        warn(e);
      }
    }

    private Optional<ByteBuffer> load(int i) {
      if (i >= storedBlocks) return Optional.empty();
      try {
        return Optional.of(ByteBuffer.wrap(cipher(DECRYPT_MODE, i).doFinal(sealed(i))));
      } catch (IOException | GeneralSecurityException e) {
        warn(e);
        return Optional.empty();
      }
    }

    private byte[] sealed(int i) throws IOException {
      var bytes = ByteBuffer.allocate(lengthOf(i) + TAG_BYTES);
      while (bytes.hasRemaining()) {
        if (file().read(bytes, startOf(blocks[i]) + bytes.position()) < 0) throw new EOFException();
      }
      progressNanos = clock.getAsLong();
      return bytes.array();
    }

    /** Writes one of its blocks at the file's first free place. */
    private void place(int i, byte[] sealed) throws IOException {
      int block = usedBlocks.nextClearBit(0);
      var bytes = ByteBuffer.wrap(sealed);
      while (bytes.hasRemaining()) file().write(bytes, startOf(block) + bytes.position());
      blocks[i] = block;
      usedBlocks.set(block);
      owners.put(block, this);
      takenBytes = sizeBytes();
    }

    private void moveDown(int block) throws IOException {
      int i = 0;
      while (blocks[i] != block) i++;
      place(i, sealed(i));
      vacate(block);
    }

    private Cipher cipher(int mode, int i) throws GeneralSecurityException {
      byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putInt(i).array();
      // Several times quicker than AES-GCM, until the second compiler has got to that.
      var cipher = Cipher.getInstance("ChaCha20-Poly1305");
      cipher.init(mode, new SecretKeySpec(key, "ChaCha20"), new IvParameterSpec(nonce));
      return cipher;
    }

    private int lengthOf(int i) {
      return Math.min(BLOCK_BYTES, length - i * BLOCK_BYTES);
    }
  }

  /** The array must not change. A write that fails shows when its bytes are read. */
  Extent write(byte[] array) {
    var extent = new Extent(array.length);
    if (unwrittenBytes() == 0) progressNanos = clock.getAsLong();
    if (!roomForUnwritten.tryAcquire(array.length)) {
      extent.isLost = true;
      return extent;
    }
    thread.execute(
        () -> {
          extent.store(array);
          progressNanos = clock.getAsLong();
          roomForUnwritten.release(array.length);
        });
    return extent;
  }

  /** Whether it is worth waiting before the next write. A disk that hangs is not waited for. */
  boolean isBehind() {
    return unwrittenBytes() > unwrittenMaxBytes / 4
        && clock.getAsLong() - progressNanos < PATIENCE_NANOS;
  }

  /** Runs an action, on any thread, when it is worth asking {@link #isBehind} again. */
  void afterWrites(Runnable action) {
    var _ =
        CompletableFuture.runAsync(() -> {}, thread)
            .completeOnTimeout(null, PATIENCE_NANOS, NANOSECONDS)
            .thenRunAsync(action, CompletableFuture.delayedExecutor(REST_MILLIS, MILLISECONDS));
  }

  @Override
  public long takenBytes() {
    return takenBytes;
  }

  @Override
  public void limitTo(long bytes) {
    maxBytes = bytes;
    if (takenBytes > bytes && !isDropDue.getAndSet(true)) unlessClosing(this::dropExcess);
  }

  @Override
  public void close() {
    thread.close();
    usedBlocks.clear();
    shrink();
  }

  /** Only on its own thread. */
  long sizeBytes() {
    return startOf(usedBlocks.length());
  }

  private int unwrittenBytes() {
    return unwrittenMaxBytes - roomForUnwritten.availablePermits();
  }

  private FileChannel file() throws IOException {
    if (channel == null) channel = FileChannel.open(path, CREATE, READ, WRITE, DELETE_ON_CLOSE);
    return channel;
  }

  private static long startOf(int block) {
    return (long) block * SEALED_BLOCK_BYTES;
  }

  private void vacate(int block) {
    usedBlocks.clear(block);
    owners.remove(block);
  }

  private boolean fits(int moreBlocks) {
    return startOf(owners.size() + moreBlocks) <= maxBytes;
  }

  private void dropExcess() {
    isDropDue.set(false);
    while (!fits(0)) {
      requireNonNull(owners.get(usedBlocks.length() - 1)).drop();
      warn(new IOException("the disk is full"));
    }
  }

  private boolean hasHoles() {
    return owners.size() < usedBlocks.length();
  }

  /** After the work that waits, which may fill the holes or free what would be moved. */
  private void compactSoon() {
    if (isCompacting) return;
    isCompacting = true;
    unlessClosing(this::compact);
  }

  private void unlessClosing(Runnable work) {
    try {
      thread.execute(work);
    } catch (RejectedExecutionException closing) {
      // The whole file is about to go.
    }
  }

  /** Only a file's end can be given back, so its last blocks move into its holes. */
  private void compact() {
    isCompacting = false;
    try {
      for (int i = 0; i < MOVES_AT_A_TIME && hasHoles(); i++) {
        int last = usedBlocks.length() - 1;
        requireNonNull(owners.get(last)).moveDown(last);
      }
      if (hasHoles()) compactSoon();
    } catch (IOException e) {
      warn(e);
    }
    shrink();
  }

  /** Gives back the space after the last block that is in use. */
  private void shrink() {
    FileChannel open = channel;
    if (open == null) return;
    if (usedBlocks.isEmpty()) channel = null;
    try {
      if (channel == null) open.close();
      else open.truncate(sizeBytes());
      takenBytes = sizeBytes();
    } catch (IOException e) {
      warn(e);
    }
  }

  private void warn(Exception failure) {
    if (!isFailing) {
      LOG.log(
          Level.WARNING, "Cannot use {0}, so stalled readers must reconnect: {1}", path, failure);
    }
    isFailing = true;
  }
}
