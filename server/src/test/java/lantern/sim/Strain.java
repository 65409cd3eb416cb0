package lantern.sim;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;

import java.time.Duration;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.logging.Level;
import java.util.stream.DoubleStream;

/** Times a link fault, with three replicas a region and a busy home in Lisbon. */
public enum Strain {
  CUT(3, 48),
  HALF_CAP(3, 48),
  TWO_CAPS(3, 48),
  EGRESS(5, 24),
  EGRESS_BURST(5, 6);

  private static final int LANES = Integer.getInteger("lanes", 8);
  private static final long PHASE_NANOS = 5_000_000_000L;
  private static final long MBIT = 125_000;

  private final int regions;
  private final double feed;

  Strain(int regions, int feedMbit) {
    this.regions = regions;
    this.feed = feedMbit * (double) MBIT;
  }

  static Strain named(String name) {
    return valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  /** In the worst region: for the first 5 s, and from 10 to 15 s. */
  public record P99(long firstMillis, long settledMillis) {}

  Map<String, Long> figures(long seed) {
    var p99 = play(seed, LANES);
    System.out.printf(
        "seed %d: %d ms, and later %d ms%n", seed, p99.firstMillis, p99.settledMillis);
    return Map.of("ms of p99 in the worst region", p99.firstMillis);
  }

  public long p99Millis(long seed) {
    return play(seed, LANES).firstMillis;
  }

  public P99 play(long seed, int lanes) {
    double[] even = DoubleStream.generate(() -> 1).limit(lanes).toArray();
    var settings = Settings.of(Collections.nCopies(regions, 3).toArray(Integer[]::new));
    Seeds.PRODUCT_LOG.setLevel(Level.OFF);
    var feeds =
        regions == 5
            ? Feeds.justStarted(settings.withLanes(lanes), seed)
            : Feeds.justStarted(settings.withLanes(lanes), seed, LISBON, VIRGINIA, SYDNEY);
    try (var world = feeds.world) {
      Seeds.showProductLog(world);
      var egress = SharedCap.capEgress(world, world.in(0), Long.MAX_VALUE);
      feeds.run(3).loadLanes(LISBON, feed, even);
      feeds.run(3);
      if (this == EGRESS_BURST) egress.resize(36 * MBIT);
      world.runFor(Duration.ofMillis(2000 + world.random.nextInt(500)));

      var delays = new Delays(world, feeds.home);
      long fromNanos = world.time.nowNanos();
      world.trace("the fault begins");
      begin(feeds, egress, even);
      for (int step = 0; step < 160; step++) {
        egress.passedBytes = egress.droppedBytes = 0;
        world.runFor(Duration.ofMillis(100));
        if (World.TRACING) world.trace(describe(feeds, egress));
      }
      var away = world.machines.subList(3, world.machines.size());
      return new P99(
          delays.worstP99Millis(away, fromNanos, fromNanos + PHASE_NANOS),
          delays.worstP99Millis(away, fromNanos + 2 * PHASE_NANOS, fromNanos + 3 * PHASE_NANOS));
    }
  }

  private void begin(Feeds feeds, SharedCap egress, double[] even) {
    var world = feeds.world;
    switch (this) {
      case CUT -> feeds.cut(0, 2);
      case HALF_CAP -> SharedCap.cap(world, world.in(0), world.in(2), 24 * MBIT);
      case TWO_CAPS -> {
        SharedCap.cap(world, world.in(0), world.in(2), 28 * MBIT);
        SharedCap.cap(world, world.in(1), world.in(2), 42 * MBIT);
      }
      case EGRESS -> egress.resize(52 * MBIT);
      case EGRESS_BURST -> feeds.loadLanes(LISBON, 2 * feed, even);
    }
  }

  /** The egress in Mbit/s over the last 100 ms, and each region's lag and parents. */
  private String describe(Feeds feeds, SharedCap egress) {
    var world = feeds.world;
    var line = new StringBuilder();
    line.append("sent %3d".formatted(10 * egress.passedBytes / MBIT));
    line.append(" dropped %3d".formatted(10 * egress.droppedBytes / MBIT));
    for (int region = 1; region < regions; region++) {
      long lagMillis = 0;
      for (var lane : world.topology.lanes(feeds.home)) {
        long there = world.in(0).getFirst().process.lane(lane).committed().clockMillis();
        long here = world.in(region).getFirst().process.lane(lane).committed().clockMillis();
        lagMillis = Math.max(lagMillis, there - here);
      }
      var parents = new StringBuilder();
      feeds.parents(region).stream().sorted().forEach(parents::append);
      line.append(" | %4d ms from %-8s".formatted(lagMillis, parents));
    }
    return line.toString();
  }
}
