package lantern.lab.bench.report;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import lantern.lab.bench.history.Violation;
import org.HdrHistogram.Histogram;

/** What happened in one second on one thread, or the sum of any number of those. */
public final class Measurements {
  private static final int EXAMPLES_KEPT = 10;

  /** Things that are counted. */
  public enum Count {
    SCHEDULED,
    ACKNOWLEDGED,
    /** Acknowledged within the time after which its publisher gives up. */
    IN_TIME,
    RETRIED,
    REFUSED,
    UNKNOWN,
    /** Dropped unsent, because too many were already waiting for a connection. */
    UNSENT,
    /** Attempts that were late, or never made, because every connection was in use. */
    HELD_UP,
    DELIVERED,
    REPLAYED,
    CONNECTED,
    DROPPED,
    TURNED_AWAY,
    RESETS,
    NOT_LIVE,
    ROUND_TRIPS,
    VIOLATIONS
  }

  /** Durations that are measured, besides each pair of regions' latency. */
  public enum Time {
    /** From the scheduled publish to its acknowledgement. */
    ACK,
    /** From sending a request to its refusal as overloaded. */
    REFUSAL,
    /** From the scheduled publish to its replay, for viewers whose connection broke. */
    RESUMED,
    /** From a storm's return until a viewer has all that it missed. */
    CATCH_UP,
    /** From the scheduled publish to its delivery, for viewers who neither leave nor stall. */
    STAYED,
    /** How late the generator's own timers ran. */
    LATE
  }

  /** A tally on its way between processes. */
  public record Packed(
      long[] counts,
      Map<Time, byte[]> times,
      Map<String, byte[]> pairs,
      List<Violation> examples,
      double busiest) {}

  private final long[] counts = new long[Count.values().length];
  private final Map<Time, Histogram> times = new EnumMap<>(Time.class);
  private final Map<String, Histogram> pairs = new HashMap<>();
  private final List<Violation> examples = new ArrayList<>();
  private double busiest;

  public void add(Count count, long amount) {
    counts[count.ordinal()] += amount;
  }

  public void record(Time time, long micros) {
    times.computeIfAbsent(time, _ -> histogram()).recordValue(Math.max(0, micros));
  }

  /** The pair is named {@code home>viewer}. */
  public void recordDelivery(String pair, long micros) {
    pairs.computeIfAbsent(pair, _ -> histogram()).recordValue(Math.max(0, micros));
  }

  public void violated(Violation violation) {
    add(Count.VIOLATIONS, 1);
    keep(violation);
  }

  /** The share of a core that the thread used. */
  public void busy(double share) {
    busiest = Math.max(busiest, share);
  }

  public Packed pack() {
    return new Packed(counts, encode(times), encode(pairs), examples, busiest);
  }

  void add(Packed other) {
    Arrays.setAll(counts, i -> counts[i] + other.counts()[i]);
    decodeInto(times, other.times());
    decodeInto(pairs, other.pairs());
    other.examples().forEach(this::keep);
    busy(other.busiest());
  }

  public long count(Count count) {
    return counts[count.ordinal()];
  }

  public List<Violation> examples() {
    return examples;
  }

  double busiest() {
    return busiest;
  }

  Spread spread(Time time) {
    return Spread.of(times.getOrDefault(time, histogram()));
  }

  Map<String, Spread> pairs() {
    var spreads = new TreeMap<String, Spread>();
    pairs.forEach((pair, latencies) -> spreads.put(pair, Spread.of(latencies)));
    return spreads;
  }

  Spread allPairs() {
    var all = histogram();
    pairs.values().forEach(all::add);
    return Spread.of(all);
  }

  /** The p99 of the pair of regions for which it is highest. */
  public double worstP99Ms() {
    return pairs().values().stream().mapToDouble(Spread::p99Ms).max().orElse(0);
  }

  private void keep(Violation violation) {
    if (examples.size() < EXAMPLES_KEPT) examples.add(violation);
  }

  private static Histogram histogram() {
    return new Histogram(2);
  }

  private static <K> Map<K, byte[]> encode(Map<K, Histogram> histograms) {
    var encoded = new HashMap<K, byte[]>();
    histograms.forEach(
        (key, histogram) -> {
          var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
          int length = histogram.encodeIntoCompressedByteBuffer(buffer, 1);
          encoded.put(key, Arrays.copyOf(buffer.array(), length));
        });
    return encoded;
  }

  private static <K> void decodeInto(Map<K, Histogram> sums, Map<K, byte[]> encoded) {
    for (var entry : encoded.entrySet()) {
      try {
        sums.computeIfAbsent(entry.getKey(), _ -> histogram())
            .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(entry.getValue()), 0));
      } catch (DataFormatException e) {
        throw new IllegalArgumentException("a generator process sent a damaged histogram", e);
      }
    }
  }
}
