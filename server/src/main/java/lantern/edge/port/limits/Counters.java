package lantern.edge.port.limits;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Totals by label. Safe on any thread. */
public final class Counters {
  private final Map<String, LongAdder> totals = new ConcurrentHashMap<>();

  /** These labels are reported from the start, so that a monitor sees their first increase. */
  public Counters(Stream<String> labels) {
    labels.forEach(label -> add(label, 0));
  }

  public void add(String label, long amount) {
    totals.computeIfAbsent(label, _ -> new LongAdder()).add(amount);
  }

  public Map<String, Long> read() {
    var sums = new TreeMap<String, Long>();
    totals.forEach((label, total) -> sums.put(label, total.sum()));
    return sums;
  }
}
