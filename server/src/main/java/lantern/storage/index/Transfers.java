package lantern.storage.index;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import lantern.base.log.LaneIndex;
import lantern.base.meter.Usage;
import org.jspecify.annotations.Nullable;

/** The copies of one lane's heads that are on their way to or from other replicas. */
final class Transfers implements AutoCloseable {
  /** Nobody says when a copy is given up. It counts as that after a minute of background rounds. */
  private static final int MAX_IDLE_ROUNDS = 120;

  /** Takes a finished import. It is empty if some of it is missing. */
  interface Installer {
    void install(Optional<HeadsReader.Copy> copy, long firstPosition, long wholeAtPosition);
  }

  private final Executor reader;
  private final Runnable wakeCore;
  private final Supplier<Usage> topicsInMemory;
  private final List<Outgoing> exports = new CopyOnWriteArrayList<>();
  private final List<Incoming> imports = new CopyOnWriteArrayList<>();

  Transfers(Executor reader, Runnable wakeCore, Supplier<Usage> topicsInMemory) {
    this.reader = reader;
    this.wakeCore = wakeCore;
    this.topicsInMemory = topicsInMemory;
  }

  LaneIndex.Export export(HeadsWriter writer) {
    var export = new Outgoing(writer);
    exports.add(export);
    return export;
  }

  LaneIndex.Import startImport(Installer installer) {
    var incoming = new Incoming(installer);
    imports.add(incoming);
    return incoming;
  }

  /** The exports are of no use without the entries from this position on. */
  long oldestNeededPosition() {
    return exports.stream()
        .mapToLong(it -> it.writer.fromPosition() + 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Heads are listed here until after they have been installed. */
  List<TopicHeads> beingImported() {
    return imports.stream().map(incoming -> incoming.pieces.heads).toList();
  }

  long topicsInMemory() {
    long count = 0;
    for (var incoming : imports) count += incoming.pieces.heads.recent.size();
    return count;
  }

  /** Call it in each background round. */
  void forgetAbandoned() {
    exports.removeIf(export -> export.idleRounds.incrementAndGet() > MAX_IDLE_ROUNDS);
    imports.forEach(Incoming::abandonIfIdle);
  }

  @Override
  public void close() {
    imports.forEach(Incoming::abandon);
  }

  private final class Outgoing implements LaneIndex.Export {
    final HeadsWriter writer;
    final AtomicInteger idleRounds = new AtomicInteger();
    private @Nullable CompletableFuture<Optional<byte[]>> ahead;

    Outgoing(HeadsWriter writer) {
      this.writer = writer;
    }

    @Override
    public boolean isReady() {
      if (ahead == null) {
        var piece = new CompletableFuture<Optional<byte[]>>();
        ahead = piece;
        reader.execute(
            () -> {
              piece.complete(writer.next());
              wakeCore.run();
            });
      }
      return ahead.isDone();
    }

    @Override
    public Optional<byte[]> next() {
      var piece = ahead == null ? writer.next() : ahead.join();
      ahead = null;
      idleRounds.set(0);
      if (piece.isEmpty()) exports.remove(this);
      return piece;
    }
  }

  private final class Incoming implements LaneIndex.Import {
    final HeadsReader pieces = new HeadsReader(0);
    final AtomicInteger idleRounds = new AtomicInteger();
    private final Installer installer;

    Incoming(Installer installer) {
      this.installer = installer;
    }

    @Override
    public boolean hasRoom() {
      var usage = topicsInMemory.get();
      return usage.used() <= usage.max() * 3 / 4;
    }

    @Override
    public boolean add(byte[] piece) {
      idleRounds.set(0);
      var usage = topicsInMemory.get();
      return usage.used() < 2 * usage.max() && pieces.add(piece);
    }

    @Override
    public synchronized boolean renew() {
      idleRounds.set(0);
      return imports.contains(this);
    }

    @Override
    public synchronized void finish(long firstPosition, long wholeAtPosition) {
      installer.install(pieces.finish(), firstPosition, wholeAtPosition);
      imports.remove(this);
    }

    synchronized void abandonIfIdle() {
      if (idleRounds.incrementAndGet() > MAX_IDLE_ROUNDS) abandon();
    }

    synchronized void abandon() {
      if (imports.remove(this)) pieces.heads.close();
    }
  }
}
