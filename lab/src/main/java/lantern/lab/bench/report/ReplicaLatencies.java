package lantern.lab.bench.report;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * Each replica's deliveries by the second. A large run sends thousands of these histograms a
 * second, so they are not compressed, and stay out of the sums of whole tallies.
 */
final class ReplicaLatencies {
  private final Map<String, NavigableMap<Long, List<byte[]>>> replicas = new HashMap<>();

  static byte[] encode(Histogram histogram) {
    var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer));
  }

  void add(String replica, long second, byte[] histogram) {
    replicas
        .computeIfAbsent(replica, _ -> new TreeMap<>())
        .computeIfAbsent(second, _ -> new ArrayList<>())
        .add(histogram);
  }

  /** Merges what has come for the second. */
  void settle(long second) {
    for (var seconds : replicas.values()) {
      seconds.computeIfPresent(
          second, (_, parts) -> new ArrayList<>(List.of(encode(sum(List.of(parts))))));
    }
  }

  Set<String> names() {
    return replicas.keySet();
  }

  Spread spread(String replica, long fromSecond, long toSecond) {
    var seconds = replicas.getOrDefault(replica, new TreeMap<>());
    return Spread.of(sum(seconds.subMap(fromSecond, toSecond).values()));
  }

  /** The seconds until the last late one has ended. */
  int levelAfter(String replica, long fromSecond, long toSecond) {
    long end = toSecond;
    while (end > fromSecond && spread(replica, end - 1, end).p99Ms() <= FaultOutcome.LEVEL_P99_MS)
      end--;
    return (int) (end - fromSecond);
  }

  private static Histogram sum(Collection<List<byte[]>> seconds) {
    Histogram sum = Measurements.histogram();
    for (List<byte[]> parts : seconds) {
      for (byte[] part : parts) sum.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(part), 0));
    }
    return sum;
  }
}
