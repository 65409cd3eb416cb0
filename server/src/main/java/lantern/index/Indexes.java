package lantern.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import lantern.batch.Unpacker;
import lantern.cluster.LaneId;
import lantern.cluster.Region;
import lantern.cluster.Topology;
import lantern.disk.Disk;
import lantern.disk.LaneReader;
import lantern.disk.SerialExecutor;
import lantern.disk.Volume;
import lantern.disk.Workers;
import lantern.log.LaneIndex;
import lantern.replay.Replayer;
import lantern.replay.View;
import lantern.topic.Cursor;
import lantern.topic.Topic;
import lantern.topic.Topics;

/** The index of every lane, and the {@link Topics} that they add up to. */
public final class Indexes implements AutoCloseable {
  private static final Duration TEND_EVERY = Duration.ofMillis(500);

  /** 15 million keys and those not yet swept out, or more where the heap shows a larger machine. */
  private static final long MAX_KEYS = Math.max(18_000_000, Runtime.getRuntime().maxMemory() / 64);

  /** Every replica keeps every topic's last number for ever, in about 30 bytes. */
  private static final long MAX_TOPICS =
      Math.max(25_000_000, Runtime.getRuntime().maxMemory() / 64);

  private final Topology topology;
  private final Map<LaneId, Indexer> lanes = new LinkedHashMap<>();
  private final List<Outbox> outboxes = new CopyOnWriteArrayList<>();
  private final Unpacker unpacker = new Unpacker();
  private final SerialExecutor background;
  private final Replayer replayer;
  private volatile boolean hasRoomForKeys = true;
  private volatile boolean hasRoomForTopics = true;

  /** Restores the lanes, but leaves their files alone until {@link #tend} is called. */
  Indexes(
      Volume folder,
      Workers workers,
      Function<LaneId, LaneReader> logs,
      Region ownRegion,
      Topology topology,
      Duration retention)
      throws IOException {
    this.topology = topology;
    this.background = workers.executor("index");
    this.replayer = new Replayer(workers, topology, this::view);
    var shared =
        new Indexer.Shared(
            unpacker,
            background,
            () -> hasRoomForKeys,
            () -> hasRoomForTopics,
            replayer::isBacklogged);
    for (var lane : topology.lanes()) {
      var laneFolder = folder.folder(lane.home() + "." + lane.number());
      var shelf =
          new Shelf(lane, laneFolder, logs.apply(lane), lane.home().equals(ownRegion), retention);
      lanes.put(lane, new Indexer(shelf, shared));
    }
    try {
      workers.forEachInParallel(List.copyOf(lanes.values()), Indexes::restore);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Restores each lane up to its log's committed position. Call it before the core starts. */
  public static Indexes open(Disk disk, Region ownRegion, Topology topology, Duration retention)
      throws IOException {
    var indexes =
        new Indexes(
            disk.folder("index"), disk.workers(), disk::reader, ownRegion, topology, retention);
    indexes.background.execute(indexes::tendForEver);
    return indexes;
  }

  public LaneIndex of(LaneId lane) {
    return Objects.requireNonNull(lanes.get(lane));
  }

  public Topics topics() {
    return new AllTopics();
  }

  /** Hands this turn's changes to the taps. The core calls it at the end of each turn. */
  public void flush() {
    outboxes.forEach(Outbox::flush);
  }

  /** Safe on any thread. */
  public IndexReport report() {
    long topics = 0;
    long keys = 0;
    long bytes = 0;
    for (var lane : lanes.values()) {
      var history = lane.history();
      topics += history.heads.size();
      bytes += history.heads.sizeBytes();
      if (history.keys == null) continue;
      keys += history.keys.size();
      bytes += history.keys.sizeBytes();
    }
    return new IndexReport(topics, keys, bytes, replayer.waitingReads(), replayer.bytesRead());
  }

  /** Call it once the core has stopped, and before the disk is closed. */
  @Override
  public void close() {
    replayer.close();
    background.close();
    lanes.values().forEach(Indexer::close);
    unpacker.close();
  }

  /** Waits for a round of the background work. */
  void tend() {
    CompletableFuture.runAsync(this::tendAll, background).join();
  }

  private void tendAll() {
    lanes.values().forEach(Indexer::tend);
    var held = report();
    hasRoomForKeys = held.keys() < MAX_KEYS;
    hasRoomForTopics = held.topics() < MAX_TOPICS;
  }

  private void tendForEver() {
    tendAll();
    background.schedule(this::tendForEver, TEND_EVERY);
  }

  private static void restore(Indexer lane) {
    try {
      lane.restore();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<Indexer> laneOf(Topic topic) {
    return Optional.ofNullable(lanes.get(topic.lane(topology)));
  }

  private Optional<View> view(Topic topic) {
    return laneOf(topic).flatMap(lane -> lane.view(topic));
  }

  private final class AllTopics implements Topics {
    @Override
    public Optional<Cursor> head(Topic topic) {
      return view(topic).map(View::head);
    }

    @Override
    public void read(Read read, Consumer<Page> answer) {
      replayer.read(read, answer);
    }

    @Override
    public Tap tap(Consumer<List<Change>> sink) {
      var outbox = new Outbox(sink);
      outboxes.add(outbox);
      return new Tap() {
        @Override
        public Optional<Cursor> watch(Topic topic) {
          return laneOf(topic).flatMap(lane -> lane.watch(topic, outbox));
        }

        @Override
        public void unwatch(Topic topic) {
          laneOf(topic).ifPresent(lane -> lane.unwatch(topic, outbox));
        }
      };
    }
  }
}
