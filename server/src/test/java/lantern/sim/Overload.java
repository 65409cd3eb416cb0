package lantern.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.sim.Judge.require;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import lantern.base.admission.AdmissionController;
import lantern.base.admission.Draft;
import lantern.base.admission.InFlight;
import lantern.base.admission.Outcome;
import lantern.base.admission.Party;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;

/**
 * Checks that an overload ends with its cause. A home's own network sets its capacity. For 6 s it
 * is offered several times that, by clients that give up after a second and try five times. It must
 * go on storing, answer within the second, spare a quiet project, and be well once the retries end.
 */
public final class Overload {
  /** Where the publishers connect. */
  public enum Entry {
    REPLICAS,
    GATEWAYS,
    ABROAD
  }

  /**
   * @param times how many times the capacity is offered
   */
  public record Scene(Entry entry, int replicas, int projects, int array, double times) {
    static Scene draw(SplittableRandom random) {
      return new Scene(
          Entry.values()[random.nextInt(Entry.values().length)],
          random.nextBoolean() ? 3 : 5,
          random.nextBoolean() ? 1 : 10,
          random.nextInt(3) == 0 ? 8 : 1,
          random.nextDouble(2, 4));
    }

    /** The bytes a second that each replica can send to its neighbours. */
    int hostRate() {
      return 2_600_000 * replicas;
    }

    /** In events a second. The busiest replica copies its lanes to all, and passes on the rest. */
    double capacity(int entries) {
      double led = Math.ceilDiv(LANES, replicas) / (double) LANES;
      return hostRate() / (led * (replicas - 1) + (1 - led) / entries) / EVENT_BYTES;
    }

    /** Gateways and tunnels choose their replica, and may all choose the same. */
    double leastCapacity() {
      return capacity(entry == Entry.REPLICAS ? replicas : 1);
    }
  }

  /** The attempts that began in one stretch of time. */
  private static final class Stretch {
    long offered;
    long storedInTime;
    final List<Long> answerMillis = new ArrayList<>();

    long p99Millis() {
      return answerMillis.stream().sorted().toList().get(answerMillis.size() * 99 / 100);
    }
  }

  private static final int EVENT_BYTES = 8000;
  private static final int LANES = 8;
  private static final int TRIES = 5;
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1);
  private static final double CALM = 0.4;

  /** A world keeps all that was stored, which takes up to 3 GB. So only a few run at once. */
  private static final Semaphore HEAP =
      new Semaphore((int) Math.max(1, Runtime.getRuntime().maxMemory() >> 32));

  private final SplittableRandom random;
  private final Scene scene;
  private final World world;
  private final Region home;
  private final List<AdmissionController> doors = new ArrayList<>();
  private final Stretch quiet = new Stretch();
  private Stretch stretch = new Stretch();
  private double times = CALM;
  private long keys;

  private Overload(Scene scene, long seed) {
    this.random = new SplittableRandom(seed);
    this.scene = scene;
    this.world =
        new World(
            (scene.entry == Entry.ABROAD
                    ? Settings.of(scene.replicas, 1)
                    : Settings.of(scene.replicas))
                .withLanes(LANES),
            seed);
    this.home = world.topology.regions().getFirst();
  }

  static Map<String, Long> run(long seed) {
    HEAP.acquireUninterruptibly();
    try {
      return run(Scene.draw(new SplittableRandom(seed)), seed);
    } finally {
      HEAP.release();
    }
  }

  /** Throws if a promise breaks, and otherwise gives its figures. */
  public static Map<String, Long> run(Scene scene, long seed) {
    var overload = new Overload(scene, seed);
    return Seeds.play(seed, scene, overload.world, overload::play);
  }

  private Map<String, Long> play() {
    build();
    offer();
    tick();
    runAt(CALM, 3);
    runAt(scene.times, 2);
    var flood = runAt(scene.times, 4);
    runAt(CALM, TRIES - 1 + 2);
    var after = runAt(CALM, 3);
    runAt(0, 2);

    long percent = (long) (100 * flood.storedInTime / (4 * scene.leastCapacity()));
    require(percent >= 60, "it stores 60% of its capacity in time, and not " + percent);
    require(flood.p99Millis() < 1000, "it answers within 1 s, and not " + flood.p99Millis());
    require(quiet.storedInTime == quiet.offered, "a quiet project is stored in time");
    require(after.storedInTime == after.offered, "all is well 2 s after the last retry");
    return new TreeMap<>(
        Map.of(
            "hundredths of the capacity stored in time",
            percent,
            "ms for 99% of answers in an overload",
            flood.p99Millis()));
  }

  private void build() {
    var replicas = world.in(0);
    for (var one : replicas) {
      for (var far : world.machines) {
        if (replicas.contains(far)) continue;
        world.wires.path(one, far).delayNanos = MILLISECONDS.toNanos(60);
        world.wires.path(far, one).delayNanos = MILLISECONDS.toNanos(60);
      }
    }
    world.settle().runFor(ofSeconds(8));
    for (int i = 0; i < replicas.size(); i++) {
      Host entry =
          switch (scene.entry) {
            case REPLICAS -> replicas.get(i);
            case GATEWAYS -> world.addGateway(home);
            case ABROAD -> world.machines.getLast();
          };
      if (scene.entry != Entry.ABROAD || doors.isEmpty())
        doors.add(
            new AdmissionController(
                (drafts, _, answer) -> world.author.publish(entry, drafts, answer),
                new InFlight(32 << 20),
                entry.region,
                world.time::nowNanos));
      var others = new ArrayList<>(replicas);
      SharedCap.cap(world, List.of(others.remove(i)), others, scene.hostRate());
    }
    world.runFor(ofSeconds(2));
  }

  private Stretch runAt(double timesTheCapacity, int seconds) {
    times = timesTheCapacity;
    stretch = new Stretch();
    world.runFor(ofSeconds(seconds));
    return stretch;
  }

  private void tick() {
    doors.forEach(door -> door.turn(world.time.nowNanos()));
    world.time.after(MILLISECONDS.toNanos(1), this::tick);
  }

  private void offer() {
    if (times == 0) return;
    var topics = new ArrayList<Topic>();
    String project = "p" + random.nextInt(scene.projects);
    for (int i = 0; i < scene.array; i++) topics.add(topic(project));
    attempt(world.any(doors), topics, keys++, stretch, 1);
    if (random.nextInt(200) < scene.array) {
      attempt(world.any(doors), List.of(topic("quiet")), keys++, quiet, 1);
    }
    double meanGapNanos = 1e9 * scene.array / (times * scene.capacity(scene.replicas));
    world.time.after((long) (meanGapNanos * random.nextExponential()), this::offer);
  }

  private Topic topic(String project) {
    return Topic.parse(home + "/" + project + "/" + random.nextInt(64)).orElseThrow();
  }

  private void attempt(
      AdmissionController door, List<Topic> topics, long key, Stretch began, int number) {
    long atNanos = world.time.nowNanos();
    var outcomes = new ArrayList<Outcome>();
    began.offered += topics.size();
    if (door.turnsAway(
        new Party(home, topics.getFirst().project()),
        (long) topics.size() * EVENT_BYTES,
        number > 1,
        atNanos)) {
      outcomes.addAll(Collections.nCopies(topics.size(), Outcome.Refused.OVERLOADED));
      began.answerMillis.add(0L);
    } else {
      door.publish(
          drafts(topics, key),
          atNanos,
          answer -> {
            outcomes.addAll(answer);
            began.answerMillis.add((world.time.nowNanos() - atNanos) / 1_000_000);
          });
    }
    world.time.after(
        PATIENCE_NANOS,
        () -> {
          long stored = outcomes.stream().filter(Outcome.Stored.class::isInstance).count();
          began.storedInTime += stored;
          if (stored < topics.size() && number < TRIES)
            attempt(door, topics, key, began == quiet ? quiet : stretch, number + 1);
        });
  }

  private List<Draft> drafts(List<Topic> topics, long key) {
    var drafts = new ArrayList<Draft>();
    for (var topic : topics) {
      byte[] data = new byte[EVENT_BYTES];
      random.nextBytes(data);
      byte[] ownKey = (key + "-" + drafts.size()).getBytes(UTF_8);
      drafts.add(new Draft(topic, data, ownKey, OptionalLong.empty()));
    }
    return drafts;
  }
}
