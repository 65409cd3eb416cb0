package lantern.lab.bench.report;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
import lantern.lab.bench.report.RunResult.Moment;
import lantern.lab.bench.report.RunResult.Stretch;

/** Every thread's tallies by the second of the leader's clock. Any thread may use it. */
public final class RunTimeline {
  private static final double BOUND_ABOVE_BUSY = 0.9;
  private static final double BOUND_ABOVE_SHARE_OF_P99 = 0.5;
  private static final double BOUND_ABOVE_LATE_MS = 10;

  /** What the server's processes had used by the start of a second. */
  public record Usage(double cpuSeconds, long memoryBytes) {}

  // Kept packed: a long run has thousands of histograms for each pair of regions.
  private final NavigableMap<Long, List<Measurements.Packed>> seconds = new TreeMap<>();
  private final NavigableMap<Long, Usage> usage = new TreeMap<>();

  public synchronized void add(long second, Measurements.Packed tally) {
    seconds.computeIfAbsent(second, _ -> new ArrayList<>()).add(tally);
  }

  public synchronized void add(long second, Usage used) {
    usage.put(second, used);
  }

  /** Merges the second's tallies, once most have come, so that later sums have less to do. */
  public synchronized Measurements settle(long second) {
    Measurements sum = sum(second, second + 1);
    seconds.put(second, new ArrayList<>(List.of(sum.pack())));
    return sum;
  }

  public synchronized Measurements sum(long fromSecond, long toSecond) {
    var sum = new Measurements();
    seconds.subMap(fromSecond, toSecond).values().forEach(all -> all.forEach(sum::add));
    return sum;
  }

  public Moment moment(long second) {
    Measurements tally = settle(second);
    return new Moment(
        tally.count(Count.ACKNOWLEDGED),
        tally.count(Count.DELIVERED),
        tally.allPairs().p50Ms(),
        tally.worstP99Ms(),
        tally.spread(Time.ACK).maxMs());
  }

  public synchronized Stretch stretch(String name, long fromSecond, long toSecond) {
    Measurements sum = sum(fromSecond, toSecond);
    var counts = new EnumMap<Count, Long>(Count.class);
    for (Count count : Count.values()) counts.put(count, sum.count(count));
    var times = new EnumMap<Time, Spread>(Time.class);
    for (Time time : Time.values()) times.put(time, sum.spread(time));
    double worstWindowMs = 0;
    double busy = 0;
    for (long second = fromSecond; second < toSecond; second++) {
      long windowStart = Math.max(fromSecond, Math.min(second, toSecond - 5));
      Measurements window = sum(windowStart, Math.min(windowStart + 5, toSecond));
      worstWindowMs = Math.max(worstWindowMs, window.worstP99Ms());
      busy += sum(second, second + 1).busiest() / (toSecond - fromSecond);
    }
    double lateMs = sum.spread(Time.LATE).p99Ms();
    boolean late =
        lateMs > BOUND_ABOVE_LATE_MS && lateMs > sum.worstP99Ms() * BOUND_ABOVE_SHARE_OF_P99;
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
        late || busy > BOUND_ABOVE_BUSY,
        (after.cpuSeconds() - before.cpuSeconds()) / Math.max(1, toSecond - fromSecond),
        after.memoryBytes());
  }

  private Usage usageAt(long second) {
    var entry = usage.floorEntry(second);
    return entry == null ? new Usage(0, 0) : entry.getValue();
  }
}
