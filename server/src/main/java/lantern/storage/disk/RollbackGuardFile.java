package lantern.storage.disk;

import static java.lang.System.Logger.Level.DEBUG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import lantern.base.cluster.ReplicaId;
import lantern.base.topic.Epoch;

/**
 * A rollback guard in files. Each path at which the replica has run has one, so that no two
 * processes write the same, and all are read, so that a volume may come back at any path. A thread
 * of its own writes, so that a slow or failing system disk holds up no acknowledgement.
 */
final class RollbackGuardFile implements RollbackGuard {
  /** The file that this process writes. */
  interface Output extends Closeable {
    void write(ByteBuffer readings, boolean sync) throws IOException;
  }

  private record ChannelOutput(FileChannel channel) implements Output {
    @Override
    public void write(ByteBuffer readings, boolean sync) throws IOException {
      while (readings.hasRemaining()) channel.write(readings, readings.position());
      if (sync) channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  private static final int BODY_BYTES = Integer.BYTES + 4 * Long.BYTES;
  private static final int READING_BYTES = Envelope.HEADER_BYTES + BODY_BYTES;

  /** Sixteen epochs of each lane. The oldest are forgotten. */
  private static final int KEPT = 128;

  /** With a tenth more, by which a sync may be late, a power cut takes under 10 s of readings. */
  private static final Duration SYNC_EVERY = Duration.ofSeconds(9);

  private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");

  private static final Duration CLOSE_WITHIN = Duration.ofSeconds(2);

  private final Output output;
  private final GuardState ofPlace;
  private final long syncEveryNanos;
  private final Map<History, Reading> elsewhere;
  private final Thread writer;

  /** Apart from the data folder's, which counts as full while anything in it fails. */
  private final DiskHealth health = new DiskHealth();

  /** Oldest first. Guarded by this. */
  private final SequencedMap<History, Reading> own;

  private volatile boolean isClosed;

  /** It takes the output over. */
  RollbackGuardFile(
      Output output,
      GuardState ofPlace,
      SequencedMap<History, Reading> own,
      Map<History, Reading> elsewhere,
      Duration syncEvery) {
    this.output = output;
    this.ofPlace = ofPlace;
    this.own = own;
    this.elsewhere = elsewhere;
    this.syncEveryNanos = syncEvery.toNanos();
    ByteBuffer found = encode();
    writer = Thread.ofPlatform().name("disk-rollback-guard").daemon().start(() -> follow(found));
  }

  /**
   * @param ownFile one that this user made
   */
  static RollbackGuard open(Path place, Path folder, ReplicaId self, Path ownFile)
      throws IOException {
    Path path = path(place, folder, self);
    var channel = PrivateFile.open(path, ownFile);
    try {
      return new RollbackGuardFile(
          new ChannelOutput(channel),
          judge(place, folder),
          read(channel),
          readOthers(path, self, ownFile),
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

  private static Map<History, Reading> readOthers(Path path, ReplicaId self, Path ownFile) {
    var furthest = new HashMap<History, Reading>();
    try (var files = Files.newDirectoryStream(path.resolveSibling(""), prefix(self) + "*")) {
      for (Path file : files) {
        if (file.getFileName().equals(path.getFileName())) continue;
        try (var channel = PrivateFile.open(file, ownFile)) {
          read(channel).forEach((history, it) -> furthest.merge(history, it, Reading::orFurther));
        } catch (IOException failure) {
          DiskHealth.LOG.log(DEBUG, "Cannot read the rollback guard {0}: {1}", file, failure);
        }
      }
    } catch (IOException | DirectoryIteratorException failure) {
      DiskHealth.LOG.log(DEBUG, "Cannot list the rollback guards: {0}", failure);
    }
    return furthest;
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
        .orFurther(elsewhere.getOrDefault(history, Reading.NONE));
  }

  @Override
  public synchronized long furthestDistance() {
    return Stream.concat(own.values().stream(), elsewhere.values().stream())
        .mapToLong(Reading::distance)
        .max()
        .orElse(0);
  }

  @Override
  public GuardState state() {
    return health.isFailing() ? GuardState.UNWRITABLE : ofPlace;
  }

  @Override
  public synchronized void set(History history, Reading reading) {
    own.put(history, reading);
    if (own.size() > KEPT) own.pollFirstEntry();
    LockSupport.unpark(writer);
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(writer);
    try {
      writer.join(CLOSE_WITHIN);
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

  /** The log may never sync again, so what failed or is not yet synced is taken up unasked. */
  private void follow(ByteBuffer found) {
    try (output) {
      ByteBuffer written = found;
      ByteBuffer synced = found;
      long syncAtNanos = System.nanoTime();
      for (boolean isLast = false; !isLast; ) {
        isLast = isClosed;
        ByteBuffer next = encode();
        boolean sync = isLast || System.nanoTime() - syncAtNanos >= 0;
        if (!next.equals(sync ? synced : written)
            && health.attempt(
                "write the rollback guard", () -> output.write(next.duplicate(), sync))) {
          written = next;
          if (sync) {
            synced = next;
            syncAtNanos = System.nanoTime() + syncEveryNanos;
          }
        }
        if (!isLast) LockSupport.parkNanos(syncEveryNanos / 10);
      }
    } catch (IOException failure) {
      DiskHealth.LOG.log(DEBUG, "Cannot close the rollback guard", failure);
    }
  }
}
