package lantern.storage.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import lantern.base.batch.AppliedLane;
import lantern.base.batch.Unpacker;
import lantern.base.cluster.Column;
import lantern.base.cluster.CopyOnWriteMap;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.log.LaneIndex;
import lantern.base.meter.Usage;
import lantern.base.serve.TapQueues;
import lantern.base.serve.TopicSource;
import lantern.base.topic.Topics;
import lantern.storage.disk.Disk;
import lantern.storage.disk.LaneReader;
import lantern.storage.disk.SerialExecutor;
import lantern.storage.disk.Volume;
import lantern.storage.disk.Workers;
import lantern.storage.replay.Replayer;

/** The index of every lane, and the {@link TopicSource} that they add up to. */
public final class Indexes implements AutoCloseable {
  private static final Duration TICK_EVERY = Duration.ofMillis(500);

  /** That read idle topics' heads. They mostly wait for the disk. */
  private static final int READ_THREADS = 4;

  private final IndexLimits limits;
  private final Map<LaneId, Indexer> lanes = new CopyOnWriteMap<>();
  private final Map<LaneId, AppliedLane> applied = new CopyOnWriteMap<>();
  private final List<Runnable> applyListeners = new CopyOnWriteArrayList<>();
  private final TapQueues taps;
  private final List<Indexer.Threads> threads = new ArrayList<>();
  private final List<SerialExecutor> readers = new ArrayList<>();
  private final SerialExecutor background;
  private final Replayer replayer;
  private final IndexSource topics;
  private final IndexFolders folders;
  private final Workers workers;
  private final Function<LaneId, LaneReader> logs;
  private final Region ownRegion;
  private final Column column;
  private final HeadFetcher fetcher;
  private final Indexer.Shared shared;
  private final AtomicLong filterBytesLeft;

  /** Those that are restored, and so may be tended. */
  private final Set<Indexer> restored = ConcurrentHashMap.newKeySet();

  /** Those that have a tick of their own in line. */
  private final Set<LaneId> hurried = ConcurrentHashMap.newKeySet();

  private volatile boolean isTicking;
  private volatile LaneFiles.Sizing sizing;

  /** Restores the lanes, but leaves their files alone until {@link #tick} is called. */
  Indexes(
      Volume folder,
      Workers workers,
      Function<LaneId, LaneReader> logs,
      Region ownRegion,
      Column column,
      Topology topology,
      Duration retention,
      IndexLimits limits,
      Runnable wakeCore)
      throws IOException {
    this.limits = limits;
    this.folders = new IndexFolders(folder, workers.nanoTime());
    this.workers = workers;
    this.logs = logs;
    this.ownRegion = ownRegion;
    this.column = column;
    this.taps = new TapQueues(limits.tapBytes());
    this.background = workers.executor("index");
    for (int i = 0; i < READ_THREADS; i++) readers.add(workers.executor("heads-read"));
    for (int i = 0; i < limits.threads(); i++) {
      var apply = new LaneThread(workers.executor("apply"), this::flushTaps, wakeCore);
      var append = new LaneThread(workers.executor("append"), () -> {}, wakeCore);
      threads.add(new Indexer.Threads(apply, new Unpacker(), append));
    }
    this.replayer =
        new Replayer(
            workers,
            topology,
            topic -> IndexSource.view(lanes.get(topic.lane(topology)), topic),
            limits.threads(),
            limits.replay());
    this.fetcher = new HeadFetcher(readers, limits.headReadsBytes());
    this.topics =
        new IndexSource(topology, lanes, replayer, fetcher, taps, limits.replay().keptBytes());
    this.shared =
        new Indexer.Shared(
            background,
            wakeCore,
            limits.threads(),
            limits.dictionaryReachBytes(),
            this::keys,
            this::topicsInMemory,
            replayer::isBacklogged);
    this.filterBytesLeft = new AtomicLong(limits.filterBytes());
    this.sizing = sizing(topology, retention);
    adopt(topology, retention);
  }

  private LaneFiles.Sizing sizing(Topology topology, Duration retention) {
    long keptLanes =
        topology.lanes().stream()
            .filter(
                lane ->
                    lane.home().equals(ownRegion)
                        || column.keeps(topology.columnIndex(ownRegion, lane)))
            .count();
    return new LaneFiles.Sizing(retention, limits.runsBytes() / keptLanes);
  }

  /** Restores the lanes that it lacks, whose logs must be open. It waits for the disk. */
  public void adopt(Topology topology, Duration retention) throws IOException {
    sizing = sizing(topology, retention);
    for (var lane : topology.lanes()) {
      if (lanes.containsKey(lane)) continue;
      var files = folders.open(lane);
      var store = new HeadsStore(files, filterBytesLeft);
      boolean isHome = lane.home().equals(ownRegion);
      var laneFiles =
          new LaneFiles(
              lane,
              files,
              store,
              logs.apply(lane),
              isHome,
              () -> sizing,
              new AtomicReference<>(Duration.ZERO),
              workers::nanoTime,
              () -> hurry(lane));
      var reader = readers.get(lanes.size() % READ_THREADS);
      var transfers = new Transfers(reader, shared.wakeCore(), this::topicsInMemory);
      var indexer =
          new Indexer(
              laneFiles,
              shared,
              threads.get(lanes.size() % threads.size()),
              transfers,
              lanes.get(new LaneId(lane.home(), 0)));
      lanes.put(lane, indexer);
      applied.put(lane, new AppliedLog(indexer::history, laneFiles.log(), fetcher, reader));
    }
    try {
      workers.forEachInParallel(
          lanes.values().stream().filter(it -> !restored.contains(it)).toList(), this::restore);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Restores each lane up to its log's committed position. Call it before the core starts.
   *
   * @param wakeCore called from any thread when the core should have a turn
   */
  public static Indexes open(
      Disk disk,
      Region ownRegion,
      Topology topology,
      Duration retention,
      IndexLimits limits,
      Runnable wakeCore)
      throws IOException {
    var indexes =
        new Indexes(
            disk.folder("index"),
            disk.workers(),
            disk::reader,
            ownRegion,
            disk.column(),
            topology,
            retention,
            limits,
            wakeCore);
    indexes.background.execute(indexes::tickForEver);
    return indexes;
  }

  public LaneIndex of(LaneId lane) {
    return Objects.requireNonNull(lanes.get(lane));
  }

  public TopicSource topics() {
    return topics;
  }

  public AppliedLane applied(LaneId lane) {
    return Objects.requireNonNull(applied.get(lane));
  }

  /** {@code listener} runs on an apply thread after each of its rounds, and must not block. */
  public void whenApplied(Runnable listener) {
    applyListeners.add(listener);
  }

  /** For one gateway, whose reads wait while it has that many bytes of pages unreleased. */
  public Topics.Reader packedReader(LongSupplier budgetBytes) {
    return topics.packedReader(budgetBytes);
  }

  /** The same with a budget that never changes. */
  public Topics.Reader packedReader(long budgetBytes) {
    return packedReader(() -> budgetBytes);
  }

  /**
   * Starts the work that was asked for in this turn. The core calls it at the end of each.
   *
   * @param awaitsApplying if not, the core is left to find out by itself what has been applied
   */
  public void flush(boolean awaitsApplying) {
    for (var pair : threads) {
      pair.append().flush(true);
      pair.apply().flush(awaitsApplying);
    }
  }

  /** The same, for a core that takes no turn unless it is woken. */
  public void flush() {
    flush(true);
  }

  /** Includes those that have lapsed and are not yet swept out. Safe on any thread. */
  public Usage keys() {
    long count = 0;
    for (var lane : lanes.values())
      if (lane.history().keys instanceof IdempotencyKeys keys) count += keys.size();
    return new Usage("keys", count, limits.keys());
  }

  /** Safe on any thread. */
  public Usage topicsInMemory() {
    long count = 0;
    for (var lane : lanes.values()) count += lane.topicsInMemory();
    return new Usage("topics_in_memory", count, limits.topicsInMemory());
  }

  /** Safe on any thread. */
  public IndexReport report() {
    long heads = 0;
    long keys = 0;
    long keptBytes = 0;
    long bytes = 0;
    for (var lane : lanes.values()) {
      var history = lane.history();
      heads += history.heads.size() - history.epochMarks.ofLane();
      bytes += history.heads.recent.sizeBytes();
      keptBytes += history.heads.kept.costBytes();
      if (history.keys == null) continue;
      keys += history.keys.size();
      bytes += history.keys.sizeBytes();
    }
    return new IndexReport(
        heads, keys, bytes, keptBytes, replayer.waitingReads(), replayer.bytesRead());
  }

  /** Call it once the core has stopped, and before the disk is closed. */
  @Override
  public void close() {
    replayer.close();
    for (var pair : threads) {
      pair.append().close();
      pair.apply().close();
      pair.unpacker().close();
    }
    readers.forEach(SerialExecutor::close);
    background.close();
    lanes.values().forEach(Indexer::close);
  }

  /** Waits for a round of the background work. */
  void tick() {
    CompletableFuture.runAsync(this::tickAll, background).join();
  }

  private void tickAll() {
    folders.emptyUnusedIfDue(workers.nanoTime());
    boolean maySpill = true;
    for (var lane : lanes.values()) {
      if (!restored.contains(lane)) continue;
      // A round may be long, and the tables fill meanwhile.
      while (maySpill && topicsInMemory().used() > limits.topicsInMemory() * 2 / 3) {
        maySpill = spillLargest();
      }
      lane.tick();
    }
  }

  private boolean spillLargest() {
    var lane =
        lanes.values().stream()
            .filter(restored::contains)
            .max(Comparator.comparingLong(Indexer::topicsInMemory))
            .orElseThrow();
    return lane.spill();
  }

  private void flushTaps() {
    taps.flush();
    applyListeners.forEach(Runnable::run);
  }

  /** A busy lane fills more runs between two rounds than memory may hold. */
  private void hurry(LaneId lane) {
    if (!isTicking || !hurried.add(lane)) return;
    background.execute(
        () -> {
          hurried.remove(lane);
          if (lanes.get(lane) instanceof Indexer it && restored.contains(it)) it.tick();
        });
  }

  private void tickForEver() {
    isTicking = true;
    tickAll();
    background.schedule(this::tickForEver, TICK_EVERY);
  }

  private void restore(Indexer lane) {
    try {
      lane.restore();
      restored.add(lane);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
