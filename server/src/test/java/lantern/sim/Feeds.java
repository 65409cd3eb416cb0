package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lantern.base.admission.Draft;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;
import lantern.replication.relay.Inspection;
import lantern.replication.relay.state.RelayReport;

/** A world with real distances, seen from the lanes of its first region. */
public final class Feeds {
  public static final int LISBON = 0;
  public static final int VIRGINIA = 1;
  public static final int OREGON = 2;
  public static final int MUMBAI = 3;
  public static final int SYDNEY = 4;

  private static final int[][] ONE_WAY_MILLIS = {
    {}, {60}, {75, 30}, {100, 130, 140}, {200, 165, 145, 125}
  };
  private static final int EVENT_BYTES = 6000;
  private static final int BATCHES_PER_SECOND = 20;

  public final World world;
  public final Region home;

  /** Data that does not compress, and never repeats. */
  private final SplittableRandom noise = new SplittableRandom(1);

  public Feeds(Settings settings) {
    this(settings, LISBON, VIRGINIA, OREGON, MUMBAI, SYDNEY);
  }

  /**
   * @param places where each region lies, in rising order
   */
  public Feeds(Settings settings, int... places) {
    this(1L, settings, places);
    settle();
  }

  /** As the constructor, from another seed. */
  public static Feeds settled(Settings settings, long seed, int... places) {
    var feeds = new Feeds(seed, settings, places);
    feeds.settle();
    return feeds;
  }

  private void settle() {
    world.settle().runFor(Duration.ofSeconds(8));
  }

  /** Five regions, as soon as every replica is ready. */
  public static Feeds justStarted(Settings settings, long seed) {
    return justStarted(settings, seed, LISBON, VIRGINIA, OREGON, MUMBAI, SYDNEY);
  }

  public static Feeds justStarted(Settings settings, long seed, int... places) {
    var feeds = new Feeds(seed, settings, places);
    var world = feeds.world;
    world.machines.forEach(Machine::start);
    world.runUntil("all are ready", () -> world.machines.stream().allMatch(world::isWell));
    return feeds;
  }

  private Feeds(long seed, Settings settings, int... places) {
    world = new World(settings, seed);
    home = world.topology.regions().getFirst();
    for (int a = 0; a < settings.replicas().size(); a++) {
      for (int b = 0; b < a; b++)
        lay(a, b, MILLISECONDS.toNanos(ONE_WAY_MILLIS[places[a]][places[b]]));
    }
  }

  /** From now on, spreads this many bytes a second over the home's lanes. */
  public Feeds load(int bytesPerSecond) {
    var lanes = world.topology.lanes(home);
    int bytes = Long.BYTES + bytesPerSecond / BATCHES_PER_SECOND / lanes.size();
    var topics = lanes.stream().map(lane -> world.topicsOf(lane).getFirst()).toList();
    repeat(() -> topics.forEach(topic -> publish(topic, bytes)));
    return run(3);
  }

  /** The same in events of 6 KB, each at a random moment and to a random lane. */
  public Feeds loadUnevenly(int bytesPerSecond) {
    var topics = world.topology.lanes(home).stream().map(lane -> world.topicsOf(lane).getFirst());
    publishAtRandom(topics.toList(), 1e9 * EVENT_BYTES / bytesPerSecond);
    return run(3);
  }

  /** From now on, any home's lanes get events at random moments, in these proportions. */
  public void loadLanes(int home, double bytesPerSecond, double... weights) {
    var lanes = world.topology.lanes(world.topology.regions().get(home));
    double sum = Arrays.stream(weights).sum();
    for (var lane : lanes) {
      double rate = bytesPerSecond * weights[lane.number()] / sum;
      publishAtRandom(world.topicsOf(lane).subList(0, 1), 1e9 * EVENT_BYTES / rate);
    }
  }

  public static boolean isPlanner(Machine machine) {
    return Inspection.isPlanner(RelayJudge.relay(machine));
  }

  public Feeds run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
    return this;
  }

  public Runnable cut(int one, int other) {
    return world.cut(world.in(one), world.in(other));
  }

  /** Sets something on every path from one region to another. */
  public void change(int from, int to, Consumer<Wires.Path> change) {
    world.in(from).forEach(a -> world.in(to).forEach(b -> change.accept(world.wires.path(a, b))));
  }

  /** The parent of each lane that the region pulls, by the region's number. */
  public List<Integer> parents(int region) {
    return reports(region)
        .flatMap(report -> report.feeds().stream())
        .filter(feed -> feed.lane().home().equals(home))
        .map(feed -> world.topology.regions().indexOf(feed.parent()))
        .toList();
  }

  public long routeChanges(int region) {
    return reports(region).mapToLong(report -> report.totals().get(home).routeChanges()).sum();
  }

  public long bytesReceived(int region) {
    return reports(region).mapToLong(report -> report.totals().get(home).bytesReceived()).sum();
  }

  public boolean isCutOff(Machine machine) {
    return machine.process.standing(home).cutOff();
  }

  /** The lag that a replica would report, which the judge holds to be no less than the truth. */
  public long lagMillis(Machine machine) {
    return lagMillis(machine, home);
  }

  public long lagMillis(Machine machine, Region home) {
    long asOfNanos = machine.process.standing(home).asOfNanos().orElseThrow();
    return (machine.nowNanos() - asOfNanos) / 1_000_000;
  }

  /** Runs on, and gives the worst lag of these replicas meanwhile. */
  public long worstLagMillis(List<Machine> machines, int seconds) {
    long worst = 0;
    for (int step = 0; step < seconds * 20; step++) {
      world.runFor(Duration.ofMillis(50));
      for (var machine : machines) worst = Math.max(worst, lagMillis(machine));
    }
    return worst;
  }

  private Stream<RelayReport> reports(int region) {
    return world.in(region).stream().filter(Machine::isUp).map(it -> RelayJudge.relay(it).report());
  }

  private void publishAtRandom(List<Topic> topics, double meanGapNanos) {
    publish(topics.get(noise.nextInt(topics.size())), EVENT_BYTES);
    long gapNanos = (long) (meanGapNanos * noise.nextExponential());
    world.time.after(gapNanos, () -> publishAtRandom(topics, meanGapNanos));
  }

  private void publish(Topic topic, int bytes) {
    byte[] data = new byte[bytes];
    noise.nextBytes(data);
    var draft = new Draft(topic, data, null, OptionalLong.empty());
    var running =
        world.in(topic.lane(world.topology).home()).stream().filter(Machine::isUp).toList();
    if (!running.isEmpty()) world.author.publish(running.getLast(), List.of(draft), _ -> {});
  }

  private void repeat(Runnable step) {
    step.run();
    world.time.after(1_000_000_000L / BATCHES_PER_SECOND, () -> repeat(step));
  }

  private void lay(int one, int other, long delayNanos) {
    for (var a : world.in(one)) {
      for (var b : world.in(other)) {
        world.wires.path(a, b).delayNanos = delayNanos;
        world.wires.path(b, a).delayNanos = delayNanos;
      }
    }
  }
}
