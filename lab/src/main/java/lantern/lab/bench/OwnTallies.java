package lantern.lab.bench;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import lantern.lab.bench.report.Measurements;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.workload.Workload.Phase;

/** One process's tallies by phase, for its host's figures. Any thread may use it. */
final class OwnTallies {
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final NavigableSet<Long> firstSeconds = new TreeSet<>(List.of(0L));
  private final Map<Long, Measurements> byFirstSecond = new HashMap<>();
  private long usedMicros;

  synchronized void start(long startSecond, List<Phase> phases) {
    long second = startSecond;
    firstSeconds.add(second);
    for (Phase phase : phases) {
      second += phase.seconds();
      firstSeconds.add(second);
    }
  }

  /** The phases end here, which may be sooner than planned. */
  synchronized void stop(long second) {
    firstSeconds.add(second);
  }

  /** Takes over the tally's histograms. */
  synchronized void add(long second, Measurements tally) {
    phaseAt(second).addWithoutReplicas(tally);
  }

  /** Counts the processor time since the last call in that second, which has just ended. */
  synchronized void chargeTo(long second) {
    long beforeMicros = usedMicros;
    usedMicros = system.getProcessCpuTime() / 1000;
    phaseAt(second).add(Count.GENERATOR_MICROS, usedMicros - beforeMicros);
  }

  synchronized Map<Long, Measurements.Packed> pack() {
    var packed = new HashMap<Long, Measurements.Packed>();
    byFirstSecond.forEach((second, tally) -> packed.put(second, tally.pack()));
    return packed;
  }

  private Measurements phaseAt(long second) {
    return byFirstSecond.computeIfAbsent(firstSeconds.floor(second), _ -> new Measurements());
  }
}
