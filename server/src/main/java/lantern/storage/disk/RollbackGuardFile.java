package lantern.storage.disk;

import static java.lang.System.Logger.Level.DEBUG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import lantern.base.cluster.ReplicaId;
import lantern.base.topic.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * A rollback guard in files. Each path at which the replica has run has one, so that no two
 * processes write the same, and all are read, so that a volume may come back at any path. One
 * thread of its own writes and another syncs, so that a system disk which hangs stops no replica.
 * Where the file has no disk of its own to hang, whoever waits for a write makes it.
 */
final class RollbackGuardFile implements RollbackGuard {
  /** The file that this process writes. */
  interface Output extends Closeable {
    void write(ByteBuffer readings) throws IOException;

    void sync() throws IOException;
  }

  private record ChannelOutput(FileChannel channel) implements Output {
    @Override
    public void write(ByteBuffer readings) throws IOException {
      while (readings.hasRemaining()) channel.write(readings, readings.position());
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  /**
   * What the files of the replica's other paths say.
   *
   * @param isLater one that shares an epoch with this path's was written after it
   */
  record Elsewhere(Map<History, Reading> furthest, boolean isLater) {}

  private static final int BODY_BYTES = Integer.BYTES + 4 * Long.BYTES;
  private static final int READING_BYTES = Envelope.HEADER_BYTES + BODY_BYTES;

  /** Sixteen epochs of each lane. The oldest are forgotten. */
  private static final int KEPT = 128;

  /** With a tenth more, by which a sync may be late, a power cut takes under 10 s of readings. */
  private static final Duration SYNC_EVERY = Duration.ofSeconds(9);

  private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");

  private static final Duration CLOSE_WITHIN = Duration.ofSeconds(2);

  /** A write goes only to the kernel's cache, so it seldom takes a thousandth of this. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(100);

  /** Waits take at most one part in this many of the time, once a first allowance is spent. */
  private static final int WAITING_SHARE = 4;

  private final Output output;
  private final GuardState ofPlace;
  private final long syncEveryNanos;
  private final Elsewhere elsewhere;
  private final Thread writer;
  private final Thread syncer;
  private final Object oneWriteAtATime = new Object();

  /** How many readings have been set. Guarded by this, like the next three. */
  private long readingsSet;

  /** How many of them the writer has tried to write. */
  private long readingsTried;

  /** How many had been set when the last wait ended. */
  private long readingsAwaited;

  private long waitsPaidAtNanos = System.nanoTime();

  /** What the file holds. Null if it must be written again, as after a sync that failed. */
  private final AtomicReference<@Nullable ByteBuffer> written = new AtomicReference<>();

  /** Apart from the data folder's, which counts as full while anything in it fails. */
  private final DiskHealth health = new DiskHealth();

  /** Oldest first. Guarded by this. */
  private final SequencedMap<History, Reading> own;

  private volatile boolean isSyncDue;
  private volatile boolean isClosed;
  private volatile boolean isAllWritten;

  /** It takes the output over. */
  RollbackGuardFile(
      Output output,
      GuardState ofPlace,
      SequencedMap<History, Reading> own,
      Elsewhere elsewhere,
      Duration syncEvery) {
    this.output = output;
    this.ofPlace = ofPlace;
    this.own = own;
    this.elsewhere = elsewhere;
    this.syncEveryNanos = syncEvery.toNanos();
    ByteBuffer found = encode();
    written.set(found);
    writer = Thread.ofPlatform().name("disk-rollback-guard").daemon().start(this::keepWriting);
    syncer = Thread.ofPlatform().name("disk-guard-sync").daemon().start(() -> keepSyncing(found));
  }

  /**
   * @param ownFile one that this user made
   */
  static RollbackGuard open(Path place, Path folder, ReplicaId self, Path ownFile)
      throws IOException {
    Path path = path(place, folder, self);
    var channel = PrivateFile.open(path, ownFile);
    try {
      var own = read(channel);
      return new RollbackGuardFile(
          new ChannelOutput(channel),
          judge(place, folder),
          own,
          readOthers(path, own.keySet(), self, ownFile),
          SYNC_EVERY);
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  /** The file is of use only if it outlives a reboot, and does not go back with the data. */
  private static GuardState judge(Path place, Path folder) throws IOException {
    if (IN_MEMORY.contains(Files.getFileStore(place).type())) return GuardState.IN_MEMORY;
    return Files.getAttribute(place, "unix:dev").equals(Files.getAttribute(folder, "unix:dev"))
        ? GuardState.ON_DATA_VOLUME
        : GuardState.ON;
  }

  static Path path(Path place, Path folder, ReplicaId self) throws IOException {
    return place.resolve(prefix(self) + digest(folder.toRealPath().toString()));
  }

  private static String prefix(ReplicaId self) {
    return "lantern-" + digest(self.name()) + ".";
  }

  private static UUID digest(String name) {
    return UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
  }

  private static Elsewhere readOthers(Path path, Set<History> own, ReplicaId self, Path ownFile) {
    boolean isLater = false;
    var furthest = new HashMap<History, Reading>();
    try (var files = Files.newDirectoryStream(path.resolveSibling(""), prefix(self) + "*")) {
      for (Path file : files) {
        if (file.getFileName().equals(path.getFileName())) continue;
        try (var channel = PrivateFile.open(file, ownFile)) {
          var readings = read(channel);
          readings.forEach((history, it) -> furthest.merge(history, it, Reading::orFurther));
          isLater |= !Collections.disjoint(own, readings.keySet()) && wasWrittenAfter(file, path);
        } catch (IOException failure) {
          DiskHealth.LOG.log(DEBUG, "Cannot read the rollback guard {0}: {1}", file, failure);
        }
      }
    } catch (IOException | DirectoryIteratorException failure) {
      DiskHealth.LOG.log(DEBUG, "Cannot list the rollback guards: {0}", failure);
    }
    return new Elsewhere(furthest, isLater);
  }

  /** A time that is yet to come is a wrong clock's, and would outrank every later write. */
  private static boolean wasWrittenAfter(Path one, Path other) throws IOException {
    var time = Files.getLastModifiedTime(one);
    return time.compareTo(Files.getLastModifiedTime(other)) > 0
        && time.toMillis() <= System.currentTimeMillis();
  }

  private static SequencedMap<History, Reading> read(FileChannel channel) throws IOException {
    var file = ByteBuffer.allocate(KEPT * READING_BYTES);
    int length = channel.read(file, 0);
    var readings = new LinkedHashMap<History, Reading>();
    for (int at = 0; at + READING_BYTES <= length; at += READING_BYTES) {
      Envelope.open(file.slice(at, READING_BYTES))
          .filter(body -> body.remaining() == BODY_BYTES)
          .ifPresent(
              in ->
                  readings.putIfAbsent(
                      new History(in.getInt(), new Epoch(in.getLong())),
                      new Reading(in.getLong(), in.getLong(), in.getLong())));
    }
    return readings;
  }

  @Override
  public synchronized Reading reading(History history) {
    return own.getOrDefault(history, Reading.NONE)
        .orFurther(elsewhere.furthest.getOrDefault(history, Reading.NONE));
  }

  @Override
  public synchronized long furthestDistance() {
    return Stream.concat(own.values().stream(), elsewhere.furthest.values().stream())
        .mapToLong(Reading::distance)
        .max()
        .orElse(0);
  }

  @Override
  public boolean isSuperseded() {
    return elsewhere.isLater;
  }

  @Override
  public GuardState state() {
    return health.isFailing() ? GuardState.UNWRITABLE : ofPlace;
  }

  @Override
  public synchronized void set(History history, Reading reading) {
    own.put(history, reading);
    if (own.size() > KEPT) own.pollFirstEntry();
    readingsSet++;
    if (mayHangAlone()) LockSupport.unpark(writer);
  }

  @Override
  public void awaitWrite() {
    if (mayHangAlone()) awaitWriter();
    else write();
  }

  /** If not, it is in memory, or it hangs only when the write-ahead log does. */
  private boolean mayHangAlone() {
    return ofPlace == GuardState.ON;
  }

  private synchronized void awaitWriter() {
    long startNanos = System.nanoTime();
    long limitNanos = LONGEST_WAIT.toNanos();
    long debtNanos = Math.max(0, waitsPaidAtNanos - startNanos);
    boolean isStillStuck = readingsTried < readingsAwaited;
    if (isStillStuck || debtNanos > WAITING_SHARE * limitNanos) return;
    try {
      for (long leftNanos = limitNanos; readingsTried < readingsSet && leftNanos > 0; ) {
        NANOSECONDS.timedWait(this, leftNanos);
        leftNanos = startNanos + limitNanos - System.nanoTime();
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
    readingsAwaited = readingsSet;
    waitsPaidAtNanos = startNanos + debtNanos + WAITING_SHARE * (System.nanoTime() - startNanos);
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(writer);
    try {
      syncer.join(CLOSE_WITHIN);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized ByteBuffer encode() {
    var file = ByteBuffer.allocate(own.size() * READING_BYTES);
    own.forEach((history, reading) -> file.put(encode(history, reading)));
    return file.flip();
  }

  private static ByteBuffer encode(History history, Reading reading) {
    return Envelope.wrap(
        BODY_BYTES,
        out -> {
          out.putInt(history.lane()).putLong(history.epoch().value());
          out.putLong(reading.position()).putLong(reading.term()).putLong(reading.distance());
        });
  }

  /** The log may never sync again, so what failed is taken up unasked. */
  private void keepWriting() {
    while (!isClosed) {
      write();
      LockSupport.parkNanos(syncEveryNanos / 10);
    }
    write();
    isAllWritten = true;
    LockSupport.unpark(syncer);
  }

  private void write() {
    synchronized (oneWriteAtATime) {
      writeLatest();
    }
  }

  private void writeLatest() {
    long readings;
    ByteBuffer next;
    synchronized (this) {
      readings = readingsSet;
      next = encode();
    }
    var before = written.get();
    if (!Objects.equals(before, next)
        && health.attempt("write the rollback guard", () -> output.write(next.duplicate()))) {
      written.compareAndSet(before, next);
      if (isSyncDue) LockSupport.unpark(syncer);
    }
    synchronized (this) {
      readingsTried = readings;
      notifyAll();
    }
  }

  private void keepSyncing(ByteBuffer found) {
    try (output) {
      ByteBuffer synced = found;
      long syncAtNanos = System.nanoTime();
      for (boolean isLast = false; !isLast; ) {
        isLast = isAllWritten;
        isSyncDue = isLast || System.nanoTime() - syncAtNanos >= 0;
        if (isSyncDue && written.get() instanceof ByteBuffer next && !next.equals(synced)) {
          isSyncDue = false;
          if (health.attempt("sync the rollback guard", output::sync)) {
            synced = next;
            syncAtNanos = System.nanoTime() + syncEveryNanos;
          } else {
            written.set(null);
          }
        }
        if (!isLast) LockSupport.parkNanos(syncEveryNanos / 10);
      }
    } catch (IOException failure) {
      DiskHealth.LOG.log(DEBUG, "Cannot close the rollback guard", failure);
    }
  }
}
