package lantern.lab.bench.report;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
import lantern.lab.bench.report.RunResult.Moment;
import lantern.lab.bench.report.RunResult.Stretch;

/** Every thread's tallies by the second of the leader's clock. Any thread may use it. */
public final class RunTimeline {
  private static final int WINDOW_SECONDS = 5;

  /** What the server's processes had used by the start of a second. */
  public record Usage(double cpuSeconds, long memoryBytes) {}

  private record Window(long fromSecond, long toSecond) {}

  // Kept packed: a long run has thousands of histograms for each pair of regions.
  private final NavigableMap<Long, List<Measurements.Packed>> seconds = new TreeMap<>();
  private final NavigableMap<Long, Usage> usage = new TreeMap<>();
  private final ReplicaLatencies replicaLatencies = new ReplicaLatencies();
  private final Map<String, RunTimeline> loadHosts = new TreeMap<>();

  public synchronized void add(long second, Measurements.Packed tally) {
    seconds.computeIfAbsent(second, _ -> new ArrayList<>()).add(tally);
    tally.replicaDeliveries().forEach((name, some) -> replicaLatencies.add(name, second, some));
  }

  /** What one of the host's processes measured in the phase that began then. It is in no sum. */
  public synchronized void addOwn(String host, long firstSecond, Measurements.Packed tally) {
    loadHosts.computeIfAbsent(host, _ -> new RunTimeline()).add(firstSecond, tally);
  }

  public synchronized void add(long second, Usage used) {
    usage.put(second, used);
  }

  /** Merges the second's tallies, once most have come, so that later sums have less to do. */
  public synchronized Measurements settle(long second) {
    Measurements sum = sum(second, second + 1);
    seconds.put(second, new ArrayList<>(List.of(sum.pack())));
    replicaLatencies.settle(second);
    return sum;
  }

  public synchronized void settleAll() {
    List.copyOf(seconds.keySet()).forEach(this::settle);
  }

  /** Over the whole run so far. Unlike a sum, it unpacks no histogram. */
  public synchronized long count(Count count) {
    return seconds.values().stream()
        .flatMap(List::stream)
        .mapToLong(packed -> packed.counts()[count.ordinal()])
        .sum();
  }

  public synchronized Measurements sum(long fromSecond, long toSecond) {
    var sum = new Measurements();
    for (var packs : seconds.subMap(fromSecond, toSecond).values()) {
      packs.forEach(packed -> sum.add(Measurements.unpack(packed)));
    }
    return sum;
  }

  public Moment moment(long second) {
    Measurements tally = sum(second, second + 1);
    return new Moment(
        tally.count(Count.ACKNOWLEDGED),
        tally.count(Count.DELIVERED),
        tally.allPairs().p50Ms(),
        tally.worstP99Ms(),
        tally.spread(Time.ACK).maxMs());
  }

  /** {@code touched} names the regions and pairs that the phase's fault is meant to affect. */
  public synchronized Stretch stretch(
      String name, long fromSecond, long toSecond, List<String> touched) {
    Measurements sum = sum(fromSecond, toSecond);
    var counts = new EnumMap<Count, Long>(Count.class);
    for (Count count : Count.values()) counts.put(count, sum.count(count));
    var times = new EnumMap<Time, Spread>(Time.class);
    for (Time time : Time.values()) times.put(time, sum.spread(time));
    var hosts = new TreeMap<String, LoadHostFigures>();
    loadHosts.forEach(
        (host, own) ->
            hosts.put(
                host, LoadHostFigures.of(own.sum(fromSecond, toSecond), toSecond - fromSecond)));
    List<Measurements> windows =
        windows(fromSecond, toSecond).map(it -> sum(it.fromSecond(), it.toSecond())).toList();
    double worstWindowMs = windows.stream().mapToDouble(Measurements::worstP99Ms).max().orElse(0);
    double busy = each(fromSecond, toSecond).mapToDouble(Measurements::busiest).average().orElse(0);
    FaultOutcome fault =
        touched.isEmpty()
            ? null
            : FaultOutcome.of(
                touched,
                sum,
                windows,
                each(seconds.firstKey(), fromSecond).map(Measurements::pairs).toList(),
                each(fromSecond, toSecond).map(Measurements::pairs).toList());
    var own = GeneratorDelay.of(sum, windows);
    double leastFigureMs =
        fault != null && fault.untouchedP99Ms() > 0 ? fault.untouchedP99Ms() : worstWindowMs;
    Usage before = usageAt(fromSecond);
    Usage after = usageAt(toSecond);
    return new Stretch(
        name,
        (int) (toSecond - fromSecond),
        counts,
        times,
        sum.allPairs(),
        sum.pairs(),
        sum.worstP99Ms(),
        worstWindowMs,
        busy,
        own.spoils(sum, leastFigureMs, busy),
        (after.cpuSeconds() - before.cpuSeconds()) / Math.max(1, toSecond - fromSecond),
        after.memoryBytes(),
        own,
        fault,
        replicas(sum, fromSecond, toSecond),
        hosts);
  }

  private Map<String, ReplicaFigures> replicas(Measurements sum, long fromSecond, long toSecond) {
    var figures = new TreeMap<String, ReplicaFigures>();
    var names = new TreeSet<>(replicaLatencies.names());
    names.addAll(sum.replicas().keySet());
    for (String name : names) {
      Spread delivery = replicaLatencies.spread(name, fromSecond, toSecond);
      if (delivery.count() == 0 && !sum.replicas().containsKey(name)) continue;
      double worstMs =
          windows(fromSecond, toSecond)
              .mapToDouble(
                  it -> replicaLatencies.spread(name, it.fromSecond(), it.toSecond()).p99Ms())
              .max()
              .orElse(0);
      figures.put(
          name,
          ReplicaFigures.of(
              sum.of(name),
              delivery,
              worstMs,
              replicaLatencies.levelAfter(name, fromSecond, toSecond)));
    }
    return figures;
  }

  private static Stream<Window> windows(long fromSecond, long toSecond) {
    return LongStream.rangeClosed(fromSecond, Math.max(fromSecond, toSecond - WINDOW_SECONDS))
        .mapToObj(from -> new Window(from, Math.min(from + WINDOW_SECONDS, toSecond)));
  }

  private Stream<Measurements> each(long fromSecond, long toSecond) {
    return LongStream.range(fromSecond, toSecond).mapToObj(second -> sum(second, second + 1));
  }

  private Usage usageAt(long second) {
    var entry = usage.floorEntry(second);
    return entry == null ? new Usage(0, 0) : entry.getValue();
  }
}
