package lantern.sim;

import static lantern.sim.Judge.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.logging.Level;
import java.util.stream.IntStream;
import lantern.base.cluster.Region;
import lantern.sim.health.HealthTest;

/**
 * Checks that trouble ends with its cause. Links and egresses are capped at random around planted
 * trees that have room for the feeds. Then a region is cut off, and a replica fails as it heals.
 * Every region must be live within twice the backlog over the spare rate, plus 5 s. For every
 * fourth seed, each region of three has a host that is steadily slow, and must end with no duty.
 */
public final class Recovery {
  /**
   * @param homes how many regions are busy
   * @param room what the planted trees can carry, over what they must
   */
  record Scene(int homes, int replicas, double room, double outageSeconds) {
    static Scene draw(SplittableRandom random, boolean tight) {
      int homes = random.nextInt(4) == 0 ? 1 : REGIONS;
      int replicas = random.nextBoolean() ? 3 : 1;
      double room = random.nextDouble(1.5, 3);
      return new Scene(homes, replicas, tight ? 1.3 : room, random.nextDouble(2, 5));
    }

    /** What control messages take of each link, which is no room for feeds. */
    int controlRate() {
      return 20_000 + 25_000 * replicas;
    }

    double allowedSeconds() {
      return 2 * outageSeconds / (room - 1) + 5;
    }
  }

  private static final int MAX_MOVES = 6;
  private static final int REGIONS = 5;
  private static final int ALL_FEEDS = 1_800_000;
  private static final int ONE_FEED = 1_000_000;
  private static final long LIVE_MILLIS = 1000;
  private static final int SETTLE_SECONDS = 12;
  private static final int STAY_SECONDS = 5;

  private static final double WITH_HEADERS = 1.15;

  private final SplittableRandom random;
  private final Scene scene;
  private final Feeds feeds;
  private final World world;
  private final double[] rates = new double[REGIONS];
  private final Map<Machine, Map<Region, Long>> movesOfTheDead = new HashMap<>();

  private final boolean hasSlowHosts;

  private Recovery(long seed, boolean tight) {
    this.random = new SplittableRandom(seed);
    this.scene = Scene.draw(random, tight);
    this.hasSlowHosts = seed % 4 == 3 && scene.replicas > 1;
    var sizes = Collections.nCopies(REGIONS, scene.replicas).toArray(Integer[]::new);
    Seeds.PRODUCT_LOG.setLevel(Level.OFF);
    this.feeds = Feeds.justStarted(Settings.of(sizes).withLanes(8), seed);
    this.world = feeds.world;
  }

  /**
   * Throws if recovery is late or takes too many moves, and otherwise gives its figures. An {@link
   * Overload} comes first, in a world of its own.
   *
   * @param tight the planted trees have 1.3 times the room that they need, and not 1.5 to 3
   */
  public static Map<String, Long> run(long seed, boolean tight) {
    var figures = new TreeMap<>(Overload.run(seed));
    var recovery = new Recovery(seed, tight);
    Seeds.showProductLog(recovery.world);
    try (var _ = recovery.world) {
      figures.putAll(recovery.play());
      return figures;
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage() + "; " + recovery.scene, e);
    }
  }

  private Map<String, Long> play() {
    load();
    var slowHosts = slowDownAHostInEachRegion();
    feeds.run(3);
    plant();
    feeds.run(SETTLE_SECONDS);
    double behindSeconds = Math.max(0, worstLagMillis() - LIVE_MILLIS) / 1e3;

    var victim = world.in(random.nextInt(REGIONS));
    world.trace("cutting off " + victim);
    var heal = world.isolate(victim);
    world.runFor(Duration.ofMillis((long) (1000 * scene.outageSeconds)));
    heal.run();
    world.trace("healed");
    if (scene.replicas > 1) failOneReplica();

    double lateSeconds = secondsUntilLive();
    double moves = mostMovesALane();
    String figures =
        "%.1f s late at the cut, live after %.1f s of %.1f, lag %d ms, %.1f moves a lane"
            .formatted(behindSeconds, lateSeconds, scene.allowedSeconds(), worstLagMillis(), moves);
    require(lateSeconds <= scene.allowedSeconds(), "every region is live in time: " + figures);
    require(moves <= MAX_MOVES, "a lane moves at most 6 times: " + figures);
    for (var host : slowHosts) {
      require(!host.isUp() || HealthTest.duties(host) == 0, "a slow host has no duty: " + host);
    }
    return new TreeMap<>(
        Map.of(
            "hundredths of the time allowed", (long) (100 * lateSeconds / scene.allowedSeconds()),
            "hundredths of a move, for each lane", (long) (100 * moves)));
  }

  private List<Machine> slowDownAHostInEachRegion() {
    if (!hasSlowHosts) return List.of();
    var hosts = world.topology.regions().stream().map(it -> world.any(world.in(it))).toList();
    hosts.forEach(host -> SlowHost.begin(host, Duration.ofMillis(random.nextInt(25, 50))));
    return hosts;
  }

  /** It must then stay within 2 s for a while. */
  private double secondsUntilLive() {
    long healedAtNanos = world.time.nowNanos();
    double lateSeconds = 0;
    boolean isLive = false;
    for (double seconds = 0; seconds < lateSeconds + STAY_SECONDS; ) {
      world.runFor(Duration.ofMillis(250));
      seconds = (world.time.nowNanos() - healedAtNanos) / 1e9;
      world.trace("the worst lag is " + worstLagMillis() + " ms");
      isLive = worstLagMillis() <= (isLive ? 2 * LIVE_MILLIS : LIVE_MILLIS);
      if (!isLive) lateSeconds = seconds;
      require(lateSeconds < 5 * scene.allowedSeconds(), "every backlog ends");
    }
    return lateSeconds;
  }

  /** One home has a third of the load, and a home's busiest lane six times its quietest. */
  private void load() {
    int largest = random.nextInt(REGIONS);
    for (int home = 0; home < REGIONS; home++) {
      if (scene.homes == 1) rates[home] = home == largest ? ONE_FEED : 0;
      else rates[home] = ALL_FEEDS / (home == largest ? 3.0 : 6.0);
      if (rates[home] == 0) continue;
      feeds.loadLanes(home, rates[home], random.doubles(8, 1, 6).toArray());
    }
  }

  /** Half the links and every egress are capped, and none below what the planted trees need. */
  private void plant() {
    double[][] need = new double[REGIONS][REGIONS];
    for (int home = 0; home < REGIONS; home++) {
      var fed = new ArrayList<>(List.of(home));
      while (fed.size() < REGIONS) {
        int child = random.nextInt(REGIONS);
        if (fed.contains(child)) continue;
        need[fed.get(random.nextInt(fed.size()))][child] += WITH_HEADERS * rates[home];
        fed.add(child);
      }
    }
    double feed = Arrays.stream(rates).max().orElseThrow();
    for (int from = 0; from < REGIONS; from++) {
      double sent = Math.max(feed / 2, Arrays.stream(need[from]).sum());
      long egress = (long) (scene.room * sent) + (REGIONS - 1L) * scene.controlRate();
      SharedCap.capEgress(world, world.in(from), egress);
      world.trace("egress %s: %d of %d".formatted(region(from), (long) sent / 1000, egress / 1000));
      for (int to = 0; to < REGIONS; to++) {
        if (to == from || random.nextBoolean()) continue;
        double thin = (scene.homes == 1 ? feed : feed / 2) * random.nextDouble(0.2, 0.7);
        long rate =
            (long) (need[from][to] > 0 ? scene.room * need[from][to] : thin) + scene.controlRate();
        SharedCap.cap(world, world.in(from), world.in(to), rate);
        world.trace(
            "link %s to %s: %d of %d"
                .formatted(region(from), region(to), (long) need[from][to] / 1000, rate / 1000));
      }
    }
  }

  /** In a region of three it leads lanes and pulls others, and half the time it is the planner. */
  private void failOneReplica() {
    var planner = world.in(0).stream().filter(Feeds::isPlanner).findAny();
    var machine =
        planner.isPresent() && random.nextBoolean() ? planner.get() : world.any(world.machines);
    world.trace("killing " + machine);
    var moves = new HashMap<Region, Long>();
    RelayJudge.relay(machine).report().totals().forEach((h, it) -> moves.put(h, it.routeChanges()));
    movesOfTheDead.put(machine, moves);
    machine.kill();
  }

  private long worstLagMillis() {
    return world.machines.stream()
        .filter(Machine::isUp)
        .mapToLong(this::lagMillis)
        .max()
        .orElseThrow();
  }

  /** The true lag, by the lanes' clocks. What a replica reports also counts the way back. */
  private long lagMillis(Machine machine) {
    long worst = 0;
    for (var lane : world.topology.lanes()) {
      long ownMillis = machine.process.lane(lane).committed().clockMillis();
      for (var home : world.in(lane.home())) {
        if (!home.isUp()) continue;
        worst = Math.max(worst, home.process.lane(lane).committed().clockMillis() - ownMillis);
      }
    }
    return worst;
  }

  /** Of any busy home's lanes in any region, on average. */
  private double mostMovesALane() {
    long most = 0;
    for (int home : IntStream.range(0, REGIONS).filter(it -> rates[it] > 0).toArray()) {
      for (int to = 0; to < REGIONS; to++) {
        if (to == home) continue;
        long moves = 0;
        for (var machine : world.in(to)) {
          moves +=
              machine.isUp()
                  ? RelayJudge.relay(machine).report().totals().get(region(home)).routeChanges()
                  : movesOfTheDead.get(machine).get(region(home));
        }
        most = Math.max(most, moves);
      }
    }
    return most / 8.0;
  }

  private Region region(int number) {
    return world.topology.regions().get(number);
  }
}
