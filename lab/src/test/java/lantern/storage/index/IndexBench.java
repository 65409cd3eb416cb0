package lantern.storage.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lantern.base.cluster.Invariants.check;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lantern.base.batch.Batch;
import lantern.base.batch.Dictionary;
import lantern.base.batch.Packer;
import lantern.base.batch.Unpacker;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.Payloads;
import lantern.lab.bench.workload.Stamp;
import lantern.lab.bench.workload.Workload;
import lantern.lab.bench.workload.WorkloadFile;
import lantern.storage.disk.Disk;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Times one replica's disk and index alone, on a workload's topics and payloads, with no sockets.
 * Each command first restores the folder, and says how long that took.
 *
 * <pre>
 * IndexBench FOLDER WORKLOAD fill SECONDS            that much of the feed, as fast as it goes
 * IndexBench FOLDER WORKLOAD storm CLIENTS SECONDS…  clients return after each of these absences
 * IndexBench FOLDER WORKLOAD packed CLIENTS SECONDS… the same through a gateway, unchecked
 * </pre>
 */
public final class IndexBench {
  private static final List<String> REGIONS = List.of("a", "b", "c", "d", "e");
  private static final int BATCH_MILLIS = 10;
  private static final Epoch EPOCH = new Epoch(1);

  private final Workload workload;
  private final Catalog catalog;
  private final Topology topology;
  private final Disk disk;
  private final Indexes indexes;

  private IndexBench(Path folder, Workload workload) throws IOException {
    this.workload = workload;
    catalog = new Catalog(workload, REGIONS, "boards");
    var replicas = new LinkedHashMap<Region, List<ReplicaId>>();
    REGIONS.forEach(name -> replicas.put(new Region(name), List.of(new ReplicaId(name))));
    topology = new Topology(replicas, Topology.LANES_PER_HOME);
    long startNanos = System.nanoTime();
    disk = Disk.open(folder, "", new ReplicaId("a"), topology, () -> {}, () -> {});
    indexes =
        Indexes.open(
            disk,
            new Region("a"),
            topology,
            Duration.ofMinutes(10),
            IndexLimits.ofThisMachine(),
            () -> {});
    System.out.printf("restored in %.2f s: %s%n", since(startNanos), indexes.report());
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    var workload = WorkloadFile.parse(Files.readString(Path.of(args[1])), List.of());
    var bench = new IndexBench(Path.of(args[0]), workload);
    int[] numbers = Arrays.stream(args).skip(3).mapToInt(Integer::parseInt).toArray();
    switch (args[2]) {
      case "fill" -> bench.fill(numbers[0]);
      case "storm", "packed" -> {
        for (int i = 1; i < numbers.length; i++) {
          bench.storm(numbers[0], numbers[i], args[2].equals("packed"));
        }
      }

      default -> throw new IllegalArgumentException(args[2]);
    }
    bench.indexes.close();
    bench.disk.close();
  }

  private void fill(int seconds) {
    var lanes =
        topology.lanes().stream().map(id -> new Lane(id, disk.log(id), indexes.of(id))).toList();
    var laneOf =
        IntStream.range(0, workload.topics()).mapToObj(i -> topic(i).lane(topology)).toList();
    var sources = topology.lanes().stream().map(id -> new Source(id, laneOf)).toList();
    var micros = new Histogram(2);
    long applyNanos = 0;
    for (int second = 0; second < seconds; second++) {
      var entries = sources.parallelStream().map(Source::nextSecond).toList();
      for (int batch = 0; batch < 1000 / BATCH_MILLIS; batch++) {
        for (int i = 0; i < lanes.size(); i++) {
          for (; !lanes.get(i).log().canAppend(); disk.flush()) LockSupport.parkNanos(1_000_000);
          lanes.get(i).adopt(entries.get(i).get(batch));
        }
        long before = System.nanoTime();
        while (lanes.stream().anyMatch(IndexBench::isBehind)) {
          lanes.forEach(Lane::apply);
          indexes.flush();
          LockSupport.parkNanos(20_000);
        }
        long nanos = System.nanoTime() - before;
        applyNanos += nanos;
        if (second > 10) micros.recordValue(nanos / 1000);
        disk.flush();
      }
    }
    indexes.tick();
    System.out.printf(
        "applying takes %.3f of the time; a batch of every lane: p50 %d, p99.9 %d, max %d us; %s%n",
        applyNanos / 1e9 / seconds,
        micros.getValueAtPercentile(50),
        micros.getValueAtPercentile(99.9),
        micros.getMaxValue(),
        indexes.report());
  }

  private static boolean isBehind(Lane lane) {
    return lane.index().appliedThrough() < lane.log().committedThrough();
  }

  private record Answer(Topics.Read read, Topics.Answer page) {}

  /** Pages through every cursor as the gateway does, and checks each event. */
  private void storm(int clients, int awaySeconds, boolean isPacked) throws InterruptedException {
    var random = new SplittableRandom();
    var reads = new ArrayList<Topics.Read>();
    for (int client = 0; client < clients; client++) {
      for (int number : catalog.topicsOf(client, random)) {
        var topic = topic(number);
        long missed = (long) (catalog.rate(number) * awaySeconds + random.nextDouble());
        long seq = Math.max(0, indexes.topics().head(topic).orElseThrow().seq() - missed);
        reads.add(new Topics.Read(topic, new Cursor(EPOCH, seq), 1000, 32 << 10, false));
      }
    }
    var answers = new LinkedBlockingQueue<Answer>();
    var gateway = indexes.packedReader(16 << 20);
    Consumer<Topics.Read> ask =
        isPacked
            ? read -> gateway.read(read, page -> answers.add(new Answer(read, page)))
            : read -> indexes.topics().read(read, page -> answers.add(new Answer(read, page)));
    long startNanos = System.nanoTime();
    double cpuBefore = replayCpuSeconds();
    reads.forEach(ask);
    long events = 0;
    long pages = 0;
    for (int behind = reads.size(); behind > 0; pages++) {
      while (answers.isEmpty()) Thread.sleep(1); // As busy event loops do, take many at a time.
      var answer = answers.take();
      long seq = lastSeqOf(answer);
      if (isPacked) gateway.release(answer.page);
      events += seq - answer.read.after().seq();
      int maxBytes = Math.min(128 << 10, 2 * answer.read.maxBytes());
      if (seq == indexes.topics().head(answer.read.topic()).orElseThrow().seq()) behind--;
      else
        ask.accept(
            new Topics.Read(answer.read.topic(), new Cursor(EPOCH, seq), 1000, maxBytes, true));
    }
    System.out.printf(
        "%d clients, %d s away: %d events in %d pages, in %.2f s, with %.2f s of replay CPU%n",
        clients, awaySeconds, events, pages, since(startNanos), replayCpuSeconds() - cpuBefore);
  }

  private static long lastSeqOf(Answer answer) {
    if (answer.page instanceof Topics.Page.Packed(long firstSeq, var parts, _, _)) {
      return firstSeq - 1 + parts.stream().mapToLong(Topics.Page.Part::count).sum();
    }
    long seq = answer.read.after().seq();
    int number = Catalog.number(answer.read.topic().name());
    for (var event : ((Topics.Page.Events) answer.page).events()) {
      var stamp = Stamp.read(event.data(), 0, event.data().length);
      check(stamp != null && stamp.topic() == number && stamp.serial() == ++seq, "the next event");
    }
    return seq;
  }

  private Topic topic(int number) {
    return Topic.parse(catalog.name(number)).orElseThrow();
  }

  private static double replayCpuSeconds() {
    var cpu = ManagementFactory.getThreadMXBean();
    var threads =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith("replay"));
    return threads.mapToLong(thread -> cpu.getThreadCpuTime(thread.threadId())).sum() / 1e9;
  }

  private static double since(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** Stands in for a lane's leader. */
  private final class Source {
    private final SplittableRandom random = new SplittableRandom();
    private final Payloads payloads = new Payloads(workload, random);
    private final Packer packer = new Packer(Runnable::run);
    private final Unpacker unpacker = new Unpacker();
    private final int[] numbers;
    private final int[] heads;
    private final double[] ratesThrough;
    private Entry last = Entry.NONE;
    private @Nullable Dictionary dictionary;

    Source(LaneId lane, List<LaneId> laneOf) {
      numbers = IntStream.range(0, laneOf.size()).filter(i -> laneOf.get(i).equals(lane)).toArray();
      heads = new int[numbers.length];
      ratesThrough = Arrays.stream(numbers).mapToDouble(catalog::rate).toArray();
      Arrays.parallelPrefix(ratesThrough, Double::sum);
    }

    List<Entry> nextSecond() {
      return IntStream.range(0, 1000 / BATCH_MILLIS).mapToObj(_ -> nextBatch()).toList();
    }

    private Entry nextBatch() {
      double rate = ratesThrough[numbers.length - 1];
      var events = new ArrayList<Numbered>();
      for (int n = (int) (rate * BATCH_MILLIS / 1000 + random.nextDouble()); n > 0; n--) {
        int i = Math.abs(Arrays.binarySearch(ratesThrough, random.nextDouble(rate)) + 1);
        var stamp = new Stamp(numbers[i], ++heads[i], last.clockMillis() * 1000);
        var payload = payloads.next(stamp);
        byte[] data = new byte[payload.remaining()];
        payload.get(data);
        var topic = topic(numbers[i]);
        events.add(
            new Numbered(topic, heads[i], KeyDigest.of(topic, stamp.key().getBytes(UTF_8)), data));
      }
      var stamp =
          new Entry.Stamp(EPOCH, 1, last.clockMillis() + BATCH_MILLIS, last.position(), 0, 0);
      last =
          last.next(Entry.Kind.BATCH, stamp, events.size(), packer.pack(events, dictionary, last));
      if (Batch.ofCommitted(last).carriesDictionary()) dictionary = unpacker.dictionaryIn(last);
      return last;
    }
  }
}
