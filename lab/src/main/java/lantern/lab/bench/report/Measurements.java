package lantern.lab.bench.report;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.zip.DataFormatException;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.report.GeneratorDelay.Stall;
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
    /** A flood's events, which no other count includes. */
    FLOOD_STORED,
    FLOOD_REFUSED,
    DELIVERED,
    REPLAYED,
    CONNECTED,
    DROPPED,
    TURNED_AWAY,
    /** Of the last two, connections that the viewer gave up because they were silent. */
    TIMED_OUT,
    /** Round trips so slow that a page would have stopped saying {@code live}. */
    LAPSED,
    /** Returning viewers who had not subscribed when they left again, or when the run ended. */
    NEVER_BACK,
    /** Those that a replica had as a phase ended. */
    VIEWERS,
    RESETS,
    NOT_LIVE,
    ROUND_TRIPS,
    VIOLATIONS,
    /** Processor time. Only a load host's own tally has it. */
    GENERATOR_MICROS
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
    /**
     * The same from a viewer's first dial to another region, since its own had no ready replica.
     */
    MOVE,
    /** How much of either the viewer spent waiting for the generator. */
    RETURN_DELAY,
    /** Unused, but named in the results that 0.7.0 saved. */
    DELIVERY,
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
      Map<String, byte[]> sendLags,
      Map<String, byte[]> readLags,
      Map<String, Packed> replicas,
      Map<String, byte[]> replicaDeliveries,
      List<Violation> examples,
      double busiest,
      Stall longestStall) {}

  private final long[] counts = new long[Count.values().length];
  private final Map<Time, Histogram> times = new EnumMap<>(Time.class);
  private final Map<String, Histogram> pairs = new HashMap<>();
  private final List<Violation> examples = new ArrayList<>();
  private final Map<String, Histogram> sendLags = new HashMap<>();
  private final Map<String, Histogram> readLags = new HashMap<>();
  private final Map<String, Measurements> replicas = new HashMap<>();
  private final Map<String, Histogram> replicaDeliveries = new HashMap<>();
  private double busiest;
  private Stall longestStall = Stall.NONE;

  public void add(Count count, long amount) {
    counts[count.ordinal()] += amount;
  }

  public void record(Time time, long micros) {
    put(times, time, micros);
  }

  /** The pair is named {@code home>viewer}. */
  public void recordDelivery(String pair, long micros) {
    put(pairs, pair, micros);
  }

  /** Only {@link #pack} passes these on, for {@link ReplicaLatencies}. */
  public void recordDeliveryBy(String replica, long micros) {
    put(replicaDeliveries, replica, micros);
  }

  /** An event of that home was offered so long after it was due. */
  public void recordSendLag(String home, long micros) {
    put(sendLags, home, micros);
  }

  /** A delivery in that region may have lain so long in its socket. */
  public void recordReadLag(String region, long micros) {
    put(readLags, region, micros);
  }

  /** A thread's tick was late. A stall counts for each tick that it swallowed. */
  public void late(long micros, long tickMicros, String machine) {
    times
        .computeIfAbsent(Time.LATE, _ -> histogram())
        .recordValueWithExpectedInterval(micros, tickMicros);
    if (micros / 1e3 > longestStall.millis()) longestStall = new Stall(micros / 1e3, machine);
  }

  /** The part that concerns one replica. The whole does not include it. */
  public Measurements of(String replica) {
    return replicas.computeIfAbsent(replica, _ -> new Measurements());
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
    var packedReplicas = new HashMap<String, Packed>();
    replicas.forEach((name, replica) -> packedReplicas.put(name, replica.pack()));
    var deliveries = new HashMap<String, byte[]>();
    replicaDeliveries.forEach((name, some) -> deliveries.put(name, ReplicaLatencies.encode(some)));
    return new Packed(
        counts,
        encode(times),
        encode(pairs),
        encode(sendLags),
        encode(readLags),
        packedReplicas,
        deliveries,
        examples,
        busiest,
        longestStall);
  }

  static Measurements unpack(Packed packed) {
    var plain = new Measurements();
    Arrays.setAll(plain.counts, i -> packed.counts()[i]);
    decodeInto(plain.times, packed.times());
    decodeInto(plain.pairs, packed.pairs());
    decodeInto(plain.sendLags, packed.sendLags());
    decodeInto(plain.readLags, packed.readLags());
    packed.replicas().forEach((name, replica) -> plain.replicas.put(name, unpack(replica)));
    plain.examples.addAll(packed.examples());
    plain.busiest = packed.busiest();
    plain.longestStall = packed.longestStall();
    return plain;
  }

  /** Takes over the other's histograms, so the other must not be used again. */
  public Measurements add(Measurements other) {
    other.replicas.forEach((name, replica) -> replicas.merge(name, replica, Measurements::add));
    return addWithoutReplicas(other);
  }

  public Measurements addWithoutReplicas(Measurements other) {
    Arrays.setAll(counts, i -> counts[i] + other.counts[i]);
    absorb(times, other.times);
    absorb(pairs, other.pairs);
    absorb(sendLags, other.sendLags);
    absorb(readLags, other.readLags);
    other.examples.forEach(this::keep);
    busy(other.busiest);
    if (other.longestStall.millis() > longestStall.millis()) longestStall = other.longestStall;
    return this;
  }

  Map<String, Measurements> replicas() {
    return replicas;
  }

  Stall longestStall() {
    return longestStall;
  }

  /** What the generator itself may have added to the p99 of any pair of regions. */
  double lagP99Ms() {
    return worstP99Ms(sendLags, _ -> true) + worstP99Ms(readLags, _ -> true);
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
    return worstP99Ms(_ -> true);
  }

  double worstP99Ms(Predicate<String> pair) {
    return worstP99Ms(pairs, pair);
  }

  private static double worstP99Ms(Map<String, Histogram> histograms, Predicate<String> among) {
    return histograms.entrySet().stream()
        .filter(entry -> among.test(entry.getKey()))
        .mapToDouble(entry -> entry.getValue().getValueAtPercentile(99) / 1e3)
        .max()
        .orElse(0);
  }

  private static <K> void put(Map<K, Histogram> histograms, K key, long micros) {
    histograms.computeIfAbsent(key, _ -> histogram()).recordValue(Math.max(0, micros));
  }

  private static <K> void absorb(Map<K, Histogram> sums, Map<K, Histogram> parts) {
    parts.forEach(
        (key, part) -> {
          Histogram sum = sums.putIfAbsent(key, part);
          if (sum != null) sum.add(part);
        });
  }

  private void keep(Violation violation) {
    if (examples.size() < EXAMPLES_KEPT) examples.add(violation);
  }

  static Histogram histogram() {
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
        var decoded =
            Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(entry.getValue()), 0);
        decoded.setAutoResize(true);
        sums.put(entry.getKey(), decoded);
      } catch (DataFormatException e) {
        throw new IllegalArgumentException("a generator process sent a damaged histogram", e);
      }
    }
  }
}
