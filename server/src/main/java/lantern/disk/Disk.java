package lantern.disk;

import static java.lang.System.Logger.Level.INFO;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static lantern.disk.Worker.Next.AFTER_A_PAUSE;
import static lantern.disk.Worker.Next.AT_ONCE;
import static lantern.disk.Worker.Next.WHEN_WOKEN;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import lantern.cluster.LaneId;
import lantern.cluster.ReplicaId;
import lantern.cluster.Topology;
import lantern.log.LaneLog;
import lantern.log.Room;
import org.jspecify.annotations.Nullable;

/** A replica's data folder, and the threads that serve the lanes' logs in it. */
public final class Disk implements AutoCloseable {
  static final Path MEMORY = Path.of("/dev/shm");

  /**
   * A process loses its lock when it closes any descriptor of the file, so it must not try twice.
   */
  private static final Set<Path> OPEN_HERE = ConcurrentHashMap.newKeySet();

  private final Worker journal = new Worker("disk-journal", Duration.ofSeconds(1));
  private final Worker writer = new Worker("disk-writer", Duration.ofMillis(50));
  private final Worker keeper = new Worker("disk-keeper", Duration.ofMillis(500));
  private final Worker loader = new Worker("disk-loader", Duration.ofMinutes(1));
  private final Deque<Closeable> held;
  private final Store store;
  private volatile @Nullable Throwable bug;

  private Disk(
      Path folder,
      String cluster,
      ReplicaId self,
      Topology topology,
      Runnable wakeCore,
      Deque<Closeable> held)
      throws IOException {
    this.held = held;
    Path lanes = folder.resolve("lanes");
    FileVolume.createDurably(lanes);
    Path lockFile = lock(folder);
    var health = new Health();
    FileVolume volume = hold(new FileVolume(lanes, health));
    Identity.of(cluster, self, topology).claim(volume);
    store =
        new Store(
            volume,
            hold(marker(Marker.path(MEMORY, folder, self), lockFile)),
            health,
            Limits.forHeap(Runtime.getRuntime().maxMemory()),
            new Store.Wakes(wakeCore, journal::wake, keeper::wake, loader::wake),
            new SplittableRandom(UUID.randomUUID().getLeastSignificantBits()),
            topology.regionOf(self),
            topology.lanes());

    Thread.UncaughtExceptionHandler onBug =
        (thread, thrown) -> {
          bug = thrown;
          wakeCore.run();
        };
    journal.start(() -> store.syncJournal() ? WHEN_WOKEN : AFTER_A_PAUSE, onBug);
    writer.start(() -> store.write() ? AT_ONCE : WHEN_WOKEN, onBug);
    keeper.start(() -> store.keep() ? WHEN_WOKEN : AFTER_A_PAUSE, onBug);
    loader.start(() -> store.load() ? AT_ONCE : WHEN_WOKEN, onBug);
  }

  /**
   * Opens a folder, creating it if need be.
   *
   * @param cluster the cluster's name, or empty. A folder keeps the first name that it is given.
   * @param wakeCore called from any thread, this one too, when the core should have a turn
   * @throws IOException with a message for the operator
   */
  public static Disk open(
      Path folder, String cluster, ReplicaId self, Topology topology, Runnable wakeCore)
      throws IOException {
    var held = new ArrayDeque<Closeable>();
    try {
      return new Disk(folder, cluster, self, topology, wakeCore, held);
    } catch (IOException failure) {
      release(held);
      // The JDK's own messages are often just a path, with the reason in the exception's name.
      String reason =
          failure instanceof FileSystemException
              ? failure.getClass().getSimpleName() + ": " + failure.getMessage()
              : failure.getMessage();
      throw new IOException("cannot use the data folder " + folder + ": " + reason, failure);
    }
  }

  /** For the core thread. */
  public LaneLog log(LaneId lane) {
    return store.lane(lane);
  }

  public LaneReader reader(LaneId lane) {
    return new Reader(store.lane(lane));
  }

  public Room room() {
    return store.room();
  }

  /** Hands the turn's changes to the disk threads. The core calls it at the end of each turn. */
  public void flush() {
    if (bug != null) throw new IllegalStateException("a disk thread died", bug);
    store.flush();
  }

  public DiskReport report() {
    return store.report();
  }

  /** Writes what is left. The core must have stopped. */
  @Override
  public void close() {
    if (held.isEmpty()) return;
    try {
      for (Worker worker : List.of(journal, writer, keeper, loader)) worker.stop();
      if (bug == null) store.drain();
      release(held);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Path lock(Path folder) throws IOException {
    Path file = folder.toRealPath().resolve("lock");
    if (OPEN_HERE.add(file)) {
      held.push(() -> OPEN_HERE.remove(file));
      if (hold(FileChannel.open(file, CREATE, WRITE)).tryLock() != null) return file;
    }
    throw new IOException("it is in use by another process. Stop that one, or use another folder");
  }

  private static Marker marker(Path path, Path ownFile) {
    try {
      if (!Files.getFileStore(MEMORY).type().equals("tmpfs")) {
        throw new IOException(MEMORY + " is not in memory");
      }
      return Marker.open(path, ownFile);
    } catch (IOException absent) {
      Health.LOG.log(INFO, "No marker in memory, so every restart counts as a reboot: {0}", absent);
      return Marker.ABSENT;
    }
  }

  private <T extends Closeable> T hold(T resource) {
    held.push(resource);
    return resource;
  }

  private static void release(Deque<Closeable> held) throws IOException {
    while (!held.isEmpty()) held.pop().close();
  }

  private record Reader(StoredLane lane) implements LaneReader {
    @Override
    public long firstPosition() {
      return lane.firstPosition();
    }

    @Override
    public long committedThrough() {
      return lane.committedThrough();
    }

    @Override
    public LaneLog.Read read(long fromPosition, int maxBytes) {
      return lane.readWaiting(fromPosition, maxBytes);
    }

    @Override
    public boolean readPart(long position, int offset, ByteBuffer into) {
      return lane.readPart(position, offset, into);
    }

    @Override
    public EntryParts map(long fromPosition, long throughPosition, Arena arena) {
      return lane.archive().map(fromPosition, throughPosition, arena);
    }
  }
}
