package lantern.lab.bench.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import lantern.base.config.ConfigException;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final Path WORKLOADS = Path.of("../bench/workloads");

  private final SplittableRandom random = new SplittableRandom(1);

  private static Workload workload(String... changes) {
    return WorkloadFile.parse("", List.of(changes));
  }

  private static byte[] bytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }

  @Test
  void readsEveryCommittedWorkload() throws IOException {
    try (var files = Files.list(WORKLOADS)) {
      for (Path file : files.filter(it -> !it.toString().endsWith(".faults")).toList()) {
        assertTrue(WorkloadFile.parse(Files.readString(file), List.of()).schedule().size() > 1);
      }
    }
  }

  @Test
  void changesOneSettingAndKeepsItsNeighbours() {
    Workload changed = WorkloadFile.parse("publish: {array: 7}", List.of("publish.rate=50"));
    assertEquals(new Workload.Publish(50, 0.6, true, 7, 0, 64, 0, 5), changed.publish());
  }

  @Test
  void refusesMistakes() {
    for (String change :
        List.of(
            "publish.rat=1",
            "topics=0",
            "topics",
            "phases=[{name: x}]",
            "viewers.count=",
            "topics=1.5",
            "viewers={count: 1, count: 2}")) {
      assertThrows(ConfigException.class, () -> workload(change), change);
    }
  }

  @Test
  void ordinaryPayloadsCompressNoBetterThanThreeToOne() {
    var payloads = new Payloads(workload(), random);
    var all = new ByteArrayOutputStream();
    for (int i = 1; i <= 5000; i++) {
      all.writeBytes(bytes(payloads.next(new Stamp(random.nextInt(5000), i / 500, 33L * i))));
    }
    double ratio = (double) all.size() / Zstd.compress(all.toByteArray(), 3).length;
    assertEquals(400, all.size() / 5000.0, 5);
    assertTrue(ratio > 2.7 && ratio <= 3, "ratio " + ratio);
  }

  @Test
  void payloadsAreJsonAndAnyChangedByteIsNoticed() throws IOException {
    for (String sort :
        List.of("edit, bytes: 100", "edit, bytes: 300", "text, bytes: 900", "blob, bytes: 150")) {
      var payloads = new Payloads(workload("payloads=[{weight: 1, kind: " + sort + "}]"), random);
      for (int serial = 1; serial < 50; serial++) {
        var stamp = new Stamp(12, serial, 1_800_000_000_000_000L);
        byte[] json = bytes(payloads.next(stamp));
        assertTrue(new JsonMapper().readTree(json, 0, json.length).isObject());
        assertEquals(stamp, Stamp.read(json, 0, json.length));
        json[random.nextInt(json.length)] ^= 1;
        assertNull(Stamp.read(json, 0, json.length));
      }
    }
  }

  @Test
  void schedulesTheRateEvenlyWhateverTheTicks() {
    var catalog = new Catalog(workload(), List.of("lisbon"), "run");
    var source = new EventSchedule(catalog, IntStream.range(0, 1000).toArray(), random);
    var times = new ArrayList<Long>();
    source.emit(0, 700, 1, stamp -> times.add(stamp.scheduledMicros()));
    source.emit(700, 1_000_000, 1, stamp -> times.add(stamp.scheduledMicros()));
    assertEquals(1000, times.size());
    for (int i = 1; i < times.size(); i++)
      assertTrue(Math.abs(times.get(i) - times.get(i - 1) - 1000) <= 1);
  }

  @Test
  void unwatchedTopicsAndAFloodAddTheirRatesInProjectsOfTheirOwn() {
    var workload =
        workload("projects=10", "unwatched={topics: 500, rate: 250}", "flood={rate: 70, home: b}");
    var catalog = new Catalog(workload, List.of("a", "b"), "run");
    assertEquals(1250, IntStream.range(0, catalog.size()).mapToDouble(catalog::rate).sum(), 0.01);
    var flood = IntStream.range(catalog.size(), catalog.endOfFlood());
    assertEquals(70, flood.mapToDouble(catalog::rate).sum(), 0.01);
    assertEquals("b/run-3/1013", catalog.name(1013));
    assertEquals("b/run-flood/" + catalog.size(), catalog.name(catalog.size()));
  }

  @Test
  void theFullLoadDeliversWhatItClaims() throws IOException {
    Workload full = WorkloadFile.parse(Files.readString(WORKLOADS.resolve("full.yaml")), List.of());
    var catalog = new Catalog(full, List.of("a", "b", "c", "d", "e"), "run");
    double deliveries =
        IntStream.range(0, full.viewers().count() / 10)
            .flatMap(viewer -> IntStream.of(catalog.topicsOf(viewer, random)))
            .mapToDouble(catalog::rate)
            .sum();
    assertEquals(3e6, 10 * deliveries, 0.2e6);
  }
}
