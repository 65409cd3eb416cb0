package lantern.storage.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lantern.base.cluster.Column;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneIndex;
import lantern.base.log.LaneLog;
import lantern.base.log.MemoryLog;
import lantern.base.serve.ServedTopics;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.storage.disk.FaultyVolume;
import lantern.storage.disk.FileVolume;
import lantern.storage.disk.LaneReader;
import lantern.storage.disk.SerialExecutor;
import lantern.storage.disk.Workers;
import org.jspecify.annotations.Nullable;

/** A replica with one lane: a log in memory, and a real index on real or simulated files. */
final class IndexRig implements AutoCloseable {
  static final Region HOME = new Region("home");
  static final LaneId LANE = new LaneId(HOME, 0);
  static final Duration RETENTION = Duration.ofMinutes(10);
  private static final Topology TOPOLOGY =
      new Topology(
          new LinkedHashMap<>(
              Map.of(HOME, List.of(new ReplicaId("home-1"), new ReplicaId("home-2")))),
          1);

  static final int TAP_BYTES = 1 << 20;

  final Path folder;
  private final @Nullable FaultyVolume simulated;
  private final Workers workers;
  IndexLimits limits;
  MemoryLog log = new MemoryLog();
  volatile boolean isDiskHalfFull;
  FileVolume volume;
  Indexes indexes;
  Lane lane;
  private Topics topics;

  /** The log gives no entry at this position, as if it were damaged. */
  volatile long damagedPosition = -1;

  /** Runs when the index has read the log. */
  volatile Runnable afterRead = () -> {};

  // What the next entry is stamped with.
  Epoch epoch = new Epoch(7);
  long clockMillis;
  long expiredThrough;

  IndexRig(Path folder) {
    this(folder, IndexLimits.ofThisMachine().topicsInMemory());
  }

  IndexRig(Path folder, long topicsInMemory) {
    this(folder, topicsInMemory, new InlineApply());
  }

  IndexRig(Path folder, long topicsInMemory, Workers workers) {
    this(folder, null, topicsInMemory, workers);
  }

  IndexRig(FaultyVolume simulated) {
    this(null, simulated, IndexLimits.ofThisMachine().topicsInMemory(), new InlineApply());
  }

  private IndexRig(
      Path folder, @Nullable FaultyVolume simulated, long topicsInMemory, Workers workers) {
    this.simulated = simulated;
    this.workers = workers;
    this.limits = new IndexLimits(1 << 20, topicsInMemory, 1 << 20, TAP_BYTES, 1);
    this.folder = folder;
    start();
  }

  static Topic topic(Object name) {
    return Topic.parse("home/" + name).orElseThrow();
  }

  LaneIndex index() {
    return lane.index();
  }

  Topics topics() {
    return topics;
  }

  void start() {
    try {
      if (simulated == null) volume = new FileVolume(folder, _ -> {});
      indexes =
          new Indexes(
              simulated == null ? volume : simulated,
              workers,
              _ -> new Reader(),
              HOME,
              Column.ALL,
              TOPOLOGY,
              RETENTION,
              limits,
              () -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    topics = new ServedTopics(workers::nanoTime, indexes.topics());
    lane = new Lane(LANE, log, indexes.of(LANE));
  }

  void restart() {
    close();
    start();
  }

  /** An event that has no number yet. */
  record Draft(Topic topic, @Nullable String key, String data) {}

  List<LaneIndex.Numbered> number(List<Draft> drafts) {
    var heads = new HashMap<Topic, Long>();
    var events = new ArrayList<LaneIndex.Numbered>();
    for (var draft : drafts) {
      heads.computeIfAbsent(draft.topic, index()::lastSeq);
      var key = draft.key == null ? null : KeyDigest.of(draft.topic, draft.key.getBytes(UTF_8));
      long seq = heads.merge(draft.topic, 1L, Long::sum);
      events.add(new LaneIndex.Numbered(draft.topic, seq, key, draft.data.getBytes(UTF_8)));
    }
    return events;
  }

  /** Leads the lane: commits a batch, or a no-op entry if there is no event. */
  Entry commit(List<LaneIndex.Numbered> events) {
    var stamp = new Entry.Stamp(epoch, 1, clockMillis, log.committedThrough(), 0, expiredThrough);
    var entry =
        events.isEmpty()
            ? log.last().next(Entry.Kind.NO_OP, stamp, 0, new byte[0])
            : log.last().next(Entry.Kind.BATCH, stamp, events.size(), index().encode(events));
    take(entry);
    return entry;
  }

  Entry publish(Topic topic, String data) {
    return commit(number(List.of(new Draft(topic, null, data))));
  }

  void noOpAfter(Duration time) {
    clockMillis += time.toMillis();
    commit(List.of());
  }

  /** Expires every event so far, and waits until the log has trimmed them. */
  void expireAll() {
    expiredThrough = log.committedThrough();
    for (int i = 0; i < 4; i++) {
      noOpAfter(Duration.ofMinutes(1));
      indexes.tick();
    }
  }

  void take(Entry entry) {
    locked(() -> lane.adopt(entry));
    applyAll();
  }

  void applyAll() {
    locked(
        () -> {
          for (lane.apply(); index().isApplying(); lane.apply()) indexes.flush();
        });
  }

  /** The index's own threads read the log, which is not safe for that by itself. */
  synchronized void locked(Runnable change) {
    change.run();
  }

  CompletableFuture<Topics.Page> ask(Topics.Read read) {
    var page = new CompletableFuture<Topics.Page>();
    topics().read(read, page::complete);
    return page.orTimeout(1, TimeUnit.MINUTES);
  }

  Topics.Page read(Topic topic, long afterSeq) {
    return ask(new Topics.Read(topic, new Cursor(epoch, afterSeq), 1000, 1 << 20, false)).join();
  }

  List<Path> files(String suffix) throws IOException {
    try (var files = Files.walk(folder)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  @Override
  public void close() {
    indexes.close();
    try {
      if (simulated == null) volume.close();
      else simulated.closeFiles();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Real threads, but {@link Indexes#flush} applies and prepares before it returns. */
  private static final class InlineApply implements Workers {
    private final Workers threads = Workers.threads();

    @Override
    public SerialExecutor executor(String name) {
      if (!name.equals("apply") && !name.equals("append")) return threads.executor(name);
      return new SerialExecutor() {
        @Override
        public void schedule(Runnable task, Duration delay) {
          task.run();
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public long nanoTime() {
      return threads.nanoTime();
    }
  }

  private final class Reader implements LaneReader {
    @Override
    public long reachedAsOf(long clockMillis) {
      synchronized (IndexRig.this) {
        return log.reachedAsOf(clockMillis);
      }
    }

    @Override
    public boolean isDiskHalfFull() {
      return isDiskHalfFull;
    }

    @Override
    public long firstPosition() {
      synchronized (IndexRig.this) {
        return log.firstPosition();
      }
    }

    @Override
    public long committedThrough() {
      synchronized (IndexRig.this) {
        return log.committedThrough();
      }
    }

    @Override
    public LaneLog.Read read(long fromPosition, int maxBytes) {
      synchronized (IndexRig.this) {
        if (fromPosition == damagedPosition) return new LaneLog.Read.Pending();
        var read = log.read(fromPosition, fromPosition < damagedPosition ? 0 : maxBytes);
        afterRead.run();
        return read;
      }
    }
  }
}
