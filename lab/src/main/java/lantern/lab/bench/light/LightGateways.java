package lantern.lab.bench.light;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import lantern.base.serve.ServedTopics;
import lantern.base.topic.Freshness;
import lantern.base.topic.Topic;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.Workload;
import lantern.node.server.GatewayServer;
import org.HdrHistogram.Recorder;

/** Holds a workload's viewers on light gateways of the config's first region. */
public final class LightGateways {
  private static final Duration STEP = Duration.ofMillis(20);

  /** Viewers come over this many steps, which is a second. */
  private static final int ARRIVAL_STEPS = 50;

  /** A gateway is live while its lag is under this, and none of its cursors is behind. */
  private static final Duration LIVE_LAG = Duration.ofMillis(500);

  private final Workload workload;
  private final List<Region> homes;
  private final LongSupplier clockMicros;
  private final List<LightGateway> gateways = new ArrayList<>();
  private final List<Freshness> lags = new ArrayList<>();
  private final List<String> lines = new ArrayList<>();
  private final LightGateway.Counts counts =
      new LightGateway.Counts(new Recorder(2), new LongAdder(), new LongAdder(), new LongAdder());
  private CompletableFuture<?> played = CompletableFuture.completedFuture(null);

  public LightGateways(
      int count, Config config, Workload workload, Catalog catalog, LongSupplier clockMicros)
      throws IOException {
    this.workload = workload;
    this.homes = config.topology().regions();
    this.clockMicros = clockMicros;
    for (int i = 0; i < count; i++) {
      var upstream = GatewayServer.withoutClients(config, homes.getFirst(), "light-" + i);
      lags.add(upstream);
      gateways.add(
          new LightGateway(new ServedTopics(System::nanoTime, upstream), counts, clockMicros));
    }
    var topics =
        IntStream.range(0, catalog.size())
            .mapToObj(number -> Topic.parse(catalog.name(number)).orElseThrow())
            .toList();
    double away = workload.phases().stream().mapToDouble(Workload.Phase::away).max().orElse(0);
    var random = new SplittableRandom(workload.seed());
    for (int id = 0; id < workload.viewers().count(); id++) {
      var watched = Arrays.stream(catalog.topicsOf(id, random)).mapToObj(topics::get).toList();
      gateways.get(id % count).addViewer(id, watched, random.nextDouble() >= away);
    }
    gateways.forEach(gateway -> Thread.ofPlatform().name("light").daemon().start(gateway::run));
  }

  /** Follows the workload's phases from that moment on. */
  public void start(long startMicros) {
    played = CompletableFuture.runAsync(() -> play(startMicros));
  }

  private void play(long startMicros) {
    long fromMicros = startMicros;
    sleepUntil(fromMicros);
    boolean wereAway = true;
    for (var phase : workload.schedule()) {
      play(phase, wereAway && phase.away() == 0, fromMicros);
      wereAway = phase.away() > 0;
      fromMicros += phase.seconds() * 1_000_000L;
    }
  }

  /** Waits for the last phase to end, and returns how many promises were broken. */
  public long report(PrintWriter out) {
    played.join();
    out.printf("%nLight gateways    live/s  replayed  p99 to those who stayed  all live after%n");
    lines.forEach(out::println);
    out.printf("%d wrong events or resets%n", counts.violations().sum());
    out.flush();
    return counts.violations().sum();
  }

  private void play(Workload.Phase phase, boolean isArrival, long fromMicros) {
    if (phase.away() > 0) gateways.forEach(LightGateway::leave);
    int steps = (int) Duration.ofSeconds(phase.seconds()).dividedBy(STEP);
    int lateSteps = 0;
    for (int step = 0; step < steps; step++) {
      if (isArrival && step < ARRIVAL_STEPS) {
        for (var gateway : gateways) gateway.arrive(step, ARRIVAL_STEPS);
      }
      sleepUntil(fromMicros + STEP.multipliedBy(step + 1L).toNanos() / 1000);
      if (!areAllLive()) lateSteps = step + 1;
    }
    lines.add(
        "%-14s %9d %9d %21.0f ms  %s"
            .formatted(
                phase.name(),
                counts.live().sumThenReset() / phase.seconds(),
                counts.replayed().sumThenReset(),
                counts.latencyMicros().getIntervalHistogram().getValueAtPercentile(99) / 1e3,
                lateSteps == steps
                    ? "not yet"
                    : "%.2f s".formatted(STEP.multipliedBy(lateSteps).toMillis() / 1e3)));
  }

  private boolean areAllLive() {
    long sinceNanos = System.nanoTime() - LIVE_LAG.toNanos();
    for (var home : homes) {
      for (var lag : lags) {
        if (lag.of(home).asOfNanos().orElse(sinceNanos) - sinceNanos <= 0) return false;
      }
    }
    return gateways.stream().allMatch(gateway -> gateway.behind() == 0);
  }

  private void sleepUntil(long micros) {
    for (long left; (left = micros - clockMicros.getAsLong()) > 0; ) {
      LockSupport.parkNanos(1000 * left);
    }
  }
}
