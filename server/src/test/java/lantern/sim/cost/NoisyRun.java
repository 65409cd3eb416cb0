package lantern.sim.cost;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import lantern.base.cluster.LaneId;
import lantern.sim.Machine;
import lantern.sim.Seeds;
import lantern.sim.World;
import lantern.sim.cost.Scoreboard.Count;

/** One play of a scene: warm-up, calm, noise, recovery, and calm again. */
final class NoisyRun {
  private static final boolean TELLS_SECONDS = Boolean.getBoolean("seconds");
  private static final int WARM_UP_SECONDS = 2;
  private static final int CALM_SECONDS = 5;
  private static final int RECOVERY_SECONDS = 10;

  /** A host's viewers count as a well host's again so long after its noise. */
  private static final Duration RECOVERED_AFTER = Duration.ofSeconds(5);

  private static final int LOOKS_A_SECOND = 10;

  private final PaidRegion region;
  private final World world;
  private final Scoreboard scores;
  private final Map<LaneId, Machine> leaders = new HashMap<>();
  private final Set<Machine> starved = new HashSet<>();
  private final Set<Machine> foundSick = new HashSet<>();
  private final Set<Machine> calledSickWhileWell = new HashSet<>();
  private final Map<String, Double> starvedCores = new TreeMap<>();
  private final Map<String, Double> wellCores = new TreeMap<>();
  private final List<String> story = new ArrayList<>();
  private int leadMoves;

  private NoisyRun(PaidRegion region) {
    this.region = region;
    this.world = region.world;
    this.scores = region.scores;
  }

  static NoiseReport play(Noise noise, int noiseSeconds, int scale, long seed) {
    var run = new NoisyRun(new PaidRegion(noise.shape, scale, seed));
    return Seeds.play(seed, noise, run.world, () -> run.play(noise, noiseSeconds));
  }

  private NoiseReport play(Noise noise, int noiseSeconds) {
    region.start();
    run(WARM_UP_SECONDS);
    int calmFrom = scores.second();
    var calmCores = new TreeMap<String, Double>();
    measure(CALM_SECONDS, region.hosts, calmCores, 1);
    int from = scores.second();
    leadMoves = 0;
    if (noise.victims > 0) {
      starve(noise, noiseSeconds);
      run(RECOVERY_SECONDS);
    }
    int until = scores.second();
    run(CALM_SECONDS);
    var counts = new EnumMap<Count, Long>(Count.class);
    for (var count : Count.values())
      counts.put(count, region.scale * scores.sum(count, from, until));
    var report =
        new NoiseReport(
            scores.p99Millis(it -> it.withMissed, calmFrom, from),
            scores.worstP99Millis(it -> it.live, from, until),
            scores.worstP99Millis(it -> it.onWellHosts, from, until),
            scores.worstP99Millis(it -> it.withMissed, from, until),
            scores.p99Millis(it -> it.live, until, scores.second()),
            scores.p99Millis(it -> it.withMissed, until, scores.second()),
            scores.worstP99Millis(it -> it.acks, from, until),
            counts,
            leadMoves,
            starved.size(),
            foundSick.size(),
            calledSickWhileWell.size(),
            calmCores,
            starvedCores,
            wellCores);
    if (TELLS_SECONDS) System.out.println(String.join("\n", story));
    region.finish();
    return report;
  }

  private void starve(Noise noise, int noiseSeconds) {
    var order = new ArrayList<>(region.inFours);
    int spellSeconds = noise.wanders ? Noise.WANDERS_AFTER_SECONDS : noiseSeconds;
    for (int left = noiseSeconds; left > 0; left -= spellSeconds) {
      var victims = List.copyOf(order.subList(0, noise.victims));
      starved.addAll(victims);
      victims.forEach(it -> scores.troubled.set(it.number));
      var ends = victims.stream().map(it -> noise.begin(it, victims.indexOf(it))).toList();
      var well = region.hosts.stream().filter(it -> !victims.contains(it)).toList();
      int seconds = Math.min(left, spellSeconds);
      double weight = (double) seconds / noiseSeconds;
      addCores(well, wellCores, -weight / seconds);
      measure(seconds, victims, starvedCores, weight);
      addCores(well, wellCores, weight / seconds);
      ends.forEach(Runnable::run);
      world.time.after(
          RECOVERED_AFTER.toNanos(), () -> victims.forEach(it -> scores.troubled.clear(it.number)));
      Collections.rotate(order, -noise.victims);
    }
  }

  private void measure(int seconds, List<Machine> hosts, Map<String, Double> cores, double weight) {
    addCores(hosts, cores, -weight / seconds);
    run(seconds);
    addCores(hosts, cores, weight / seconds);
  }

  /** Adds the mean of their processor seconds so far, times a factor. */
  private static void addCores(List<Machine> hosts, Map<String, Double> cores, double factor) {
    for (var host : hosts) {
      host.processor
          .usedNanosByThread()
          .forEach(
              (name, nanos) -> cores.merge(name, nanos / 1e9 * factor / hosts.size(), Double::sum));
    }
  }

  private void run(int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (int i = 0; i < LOOKS_A_SECOND; i++) {
        world.runFor(Duration.ofSeconds(1).dividedBy(LOOKS_A_SECOND));
        look();
      }
      if (TELLS_SECONDS) story.add(describe(scores.second() - 1));
    }
  }

  private void look() {
    for (var host : region.hosts) {
      if (host.process.replica.isSick())
        (starved.contains(host) ? foundSick : calledSickWhileWell).add(host);
    }
    for (var lane : world.topology.lanes(region.hosts.getFirst().region)) {
      var now = world.leaders(lane);
      if (now.size() == 1 && !now.getFirst().equals(leaders.put(lane, now.getFirst()))) leadMoves++;
    }
  }

  private String describe(int second) {
    var line = new StringBuilder("%3d s".formatted(second));
    line.append(" p99 %5d".formatted(scores.p99Millis(it -> it.live, second, second + 1)));
    line.append(" well %5d".formatted(scores.p99Millis(it -> it.onWellHosts, second, second + 1)));
    line.append(" ack %5d".formatted(scores.p99Millis(it -> it.acks, second, second + 1)));
    for (var count : Count.values()) {
      long sum = region.scale * scores.sum(count, second, second + 1);
      if (sum > 0) line.append(", %d %s".formatted(sum, NoiseReport.nameOf(count)));
    }
    return line
        + region.hosts.stream()
            .map(this::describe)
            .collect(Collectors.joining(" ", "\n      ", ""));
  }

  /** Its thousands of viewers. It may be starved (*), a leader (L), sick (S) or unready (U). */
  private String describe(Machine host) {
    return "%.1f%s%s%s%s"
        .formatted(
            region.balancer.viewers(host) * region.scale / 1000.0,
            scores.troubled.get(host.number) ? "*" : "",
            leaders.containsValue(host) ? "L" : "",
            host.process.replica.isSick() ? "S" : "",
            host.process.isReady() ? "" : "U");
  }
}
