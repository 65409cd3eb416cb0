package lantern.storage.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.cluster.Invariants.check;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import org.HdrHistogram.Histogram;

/**
 * Times one replica's disk alone, with 5 homes of 8 lanes.
 *
 * <pre>
 * DiskBench FOLDER feed SECONDS ENTRY_BYTES EVERY_MILLIS   each lane on a schedule
 * DiskBench FOLDER fill GIGABYTES                          as fast as the disk takes it
 * DiskBench FOLDER read                                    open, then read at random and in order
 * </pre>
 */
public final class DiskBench {
  private static final int HOME_LANES = Topology.LANES_PER_HOME;

  private final Disk disk;
  private final Topology topology;
  private final List<LaneLog> logs;

  private DiskBench(Path folder) throws IOException {
    var replicas = new LinkedHashMap<Region, List<ReplicaId>>();
    for (String name : List.of("a", "b", "c", "d", "e")) {
      replicas.put(new Region(name), List.of(new ReplicaId(name)));
    }
    topology = new Topology(replicas, HOME_LANES);
    Thread core = Thread.currentThread();
    long startNanos = System.nanoTime();
    disk = Disks.open(folder, "", new ReplicaId("a"), topology, () -> LockSupport.unpark(core));
    System.out.printf(
        "opened %.1f GB in %.0f ms%n", disk.report().usedBytes() / 1e9, since(startNanos) * 1e3);
    logs = topology.lanes().stream().map(disk::log).toList();
  }

  public static void main(String[] args) throws IOException {
    var bench = new DiskBench(Path.of(args[0]));
    switch (args[1]) {
      case "feed" -> {
        int bytes = Integer.parseInt(args[3]) - Entry.HEADER_BYTES;
        bench.feed(Integer.parseInt(args[2]), bytes, Integer.parseInt(args[4]));
      }
      case "fill" -> bench.fill(Double.parseDouble(args[2]) * 1e9);
      case "read" -> bench.read();
      default -> throw new IllegalArgumentException(args[1]);
    }
    bench.disk.close();
  }

  /** Latency runs from an entry's scheduled time until it shows as synced. It keeps 10 s. */
  private void feed(int seconds, int bodyBytes, int everyMillis) {
    long everyNanos = MILLISECONDS.toNanos(everyMillis);
    long startNanos = System.nanoTime();
    long[] base = logs.stream().mapToLong(log -> log.last().position()).toArray();
    long[] synced = base.clone();
    var micros = new Histogram(3);
    for (long step = 0; step < SECONDS.toNanos(seconds) / everyNanos * HOME_LANES; ) {
      long dueNanos = startNanos + step * everyNanos / HOME_LANES;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      if (System.nanoTime() >= dueNanos) {
        for (int lane = (int) (step++ % HOME_LANES); lane < logs.size(); lane += HOME_LANES) {
          LaneLog log = logs.get(lane);
          Entries.add(log, 1, bodyBytes, everyMillis);
          log.trimBefore(Math.max(0, log.committedThrough() - 10_000 / everyMillis));
        }
      }
      for (int lane = 0; lane < HOME_LANES; lane++) {
        for (; synced[lane] < logs.get(lane).syncedThrough(); synced[lane]++) {
          long steps = (synced[lane] - base[lane]) * HOME_LANES + lane;
          micros.recordValue(
              (System.nanoTime() - startNanos - steps * everyNanos / HOME_LANES) / 1_000);
        }
      }
      disk.flush();
    }
    System.out.printf(
        "synced after p50 %d, p99 %d, p99.9 %d, max %d us; %d fsyncs/s; disk threads %.3f cores%n",
        micros.getValueAtPercentile(50),
        micros.getValueAtPercentile(99),
        micros.getValueAtPercentile(99.9),
        micros.getMaxValue(),
        disk.report().fsyncs().count() / seconds,
        diskCpuSeconds() / seconds);
  }

  private void fill(double bytes) {
    long startNanos = System.nanoTime();
    for (long written = 0; written < bytes; disk.flush()) {
      if (logs.stream().allMatch(LaneLog::canAppend)) {
        for (LaneLog log : logs) written += Entries.add(log, 1, 6_000, 10).getFirst().sizeBytes();
      } else {
        LockSupport.park();
      }
    }
    System.out.printf("wrote %.0f MB/s%n", bytes / 1e6 / since(startNanos));
  }

  private void read() {
    List<LaneReader> readers = topology.lanes().stream().map(disk::reader).toList();
    var random = new SplittableRandom(1);
    long startNanos = System.nanoTime();
    int reads = 20_000;
    for (int i = 0; i < reads; i++) {
      LaneReader reader = readers.get(random.nextInt(readers.size()));
      long position = random.nextLong(reader.firstPosition(), reader.committedThrough());
      check(Entries.of(reader.read(position, 0)).getFirst().position() == position, "it is found");
    }
    System.out.printf("one entry at random: %.0f us%n", since(startNanos) * 1e6 / reads);

    startNanos = System.nanoTime();
    var part = ByteBuffer.allocateDirect(200);
    for (int i = 0; i < reads * 10; i++) {
      LaneReader reader = readers.get(random.nextInt(readers.size()));
      long position = reader.committedThrough() - random.nextInt(2_000);
      check(reader.readPart(position, random.nextInt(5_000), part.clear()), "it is found");
    }
    System.out.printf("200 bytes of the last 20 s: %.1f us%n", since(startNanos) * 1e5 / reads);

    startNanos = System.nanoTime();
    long bytes = 0;
    for (LaneReader reader : readers.subList(0, 4)) {
      for (long next = reader.firstPosition(); next <= reader.committedThrough(); ) {
        List<Entry> entries = Entries.of(reader.read(next, 1 << 20));
        bytes += Envelope.sizeBytes(entries);
        next += entries.size();
      }
    }
    System.out.printf("in order: %.0f MB/s%n", bytes / 1e6 / since(startNanos));
  }

  private static double diskCpuSeconds() {
    var threads = ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("disk-"))
        .mapToDouble(thread -> threads.getThreadCpuTime(thread.threadId()) / 1e9)
        .sum();
  }

  private static double since(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
