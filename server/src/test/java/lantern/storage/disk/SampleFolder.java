package lantern.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.HardState;
import lantern.base.log.Lane;
import lantern.base.serve.ServedTopics;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.storage.index.IndexLimits;
import lantern.storage.index.Indexes;

/**
 * What the sample folders of formats 1 and 2 hold, and an open copy of any sample. Later samples
 * come from {@code scripts/write-sample}.
 */
final class SampleFolder implements AutoCloseable {
  static final ReplicaId SELF = new ReplicaId("lisbon-1");
  static final Region HOME = new Region("lisbon");
  static final Topology TOPOLOGY = topology();
  static final Epoch EPOCH = new Epoch(0x5A3F1E);
  static final HardState HARD_STATE = new HardState(4, 77, 1);

  /** Their events have expired and been deleted, so only the index remembers their numbers. */
  static final List<Topic> EXPIRED = topics("lisbon/acme/old", "sydney/acme/old");

  static final List<Topic> RETAINED = topics("lisbon/acme/roadmap", "sydney/acme/roadmap");
  static final int EXPIRED_EVENTS = 3;

  /** From format 2 on, a publisher has reset it to this number. */
  static final Topic RESET = topics("lisbon/acme/reloaded").getFirst();

  static final long RESET_SEQ = 100;

  /** Enough for the later ones to be compressed with a dictionary. */
  static final int RETAINED_EVENTS = 5_000;

  /** So small that heads go to files of their own. */
  private static final IndexLimits LIMITS = new IndexLimits(1 << 20, 1, 1 << 20, 1 << 20, 1);

  final Disk disk;
  final Indexes indexes;
  private final Path folder;
  private final Map<LaneId, Lane> lanes = new HashMap<>();

  SampleFolder(Path folder) throws IOException {
    this.folder = folder;
    disk = Disks.open(folder, "sample", SELF, TOPOLOGY, () -> {});
    indexes = Indexes.open(disk, HOME, TOPOLOGY, Duration.ofMinutes(10), LIMITS, () -> {});
    for (LaneId id : TOPOLOGY.lanes()) lanes.put(id, new Lane(id, disk.log(id), indexes.of(id)));
  }

  static byte[] data(Topic topic, long seq) {
    String text = "{\"board\":\"%s\",\"card\":%d,\"column\":\"done\",\"by\":\"user-%d\"}";
    return text.formatted(topic, seq, seq % 13).getBytes(UTF_8);
  }

  static KeyDigest key(Topic topic, long seq) {
    return KeyDigest.of(topic, ("edit-" + seq).getBytes(UTF_8));
  }

  /** Opening changes a folder, so tests open a copy. */
  static Path copy(String name, Path into) throws IOException {
    Path sample = Path.of("src/test/samples", name);
    Path copy = into.resolve("data");
    try (var files = Files.walk(sample)) {
      for (Path file : files.toList()) Files.copy(file, copy.resolve(sample.relativize(file)));
    }
    return copy;
  }

  Topics.Page read(Topic topic, Cursor after) {
    var page = new CompletableFuture<Topics.Page>();
    new ServedTopics(System::nanoTime, indexes.topics())
        .read(new Topics.Read(topic, after, 1_000, 1 << 20, false), page::complete);
    return page.orTimeout(1, TimeUnit.MINUTES).join();
  }

  void assertHasEvents(Topic topic, Cursor through) {
    for (long seq = 0; seq < through.seq(); ) {
      var page =
          assertInstanceOf(Topics.Page.Events.class, read(topic, new Cursor(through.epoch(), seq)));
      assertFalse(page.events().isEmpty());
      for (var event : page.events()) {
        assertEquals(++seq, event.seq());
        assertArrayEquals(data(topic, seq), event.data());
      }
    }
  }

  Lane laneOf(Topic topic) {
    return lanes.get(topic.lane(TOPOLOGY));
  }

  @Override
  public void close() throws IOException {
    indexes.close();
    disk.close();
    Files.deleteIfExists(Marker.path(Disk.MEMORY, folder, SELF));
  }

  private static List<Topic> topics(String... names) {
    return List.of(names).stream().map(name -> Topic.parse(name).orElseThrow()).toList();
  }

  private static Topology topology() {
    var replicas = new LinkedHashMap<Region, List<ReplicaId>>();
    replicas.put(HOME, List.of(SELF));
    replicas.put(new Region("sydney"), List.of(new ReplicaId("sydney-1")));
    return new Topology(replicas, Topology.LANES_PER_HOME);
  }
}
