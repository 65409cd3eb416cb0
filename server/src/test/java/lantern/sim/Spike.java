package lantern.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static lantern.sim.Judge.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import lantern.base.admission.AdmissionController;
import lantern.base.admission.Draft;
import lantern.base.admission.InFlight;
import lantern.base.admission.Outcome;
import lantern.base.admission.Party;
import lantern.base.topic.Topic;

/**
 * Checks that admission is stable whatever a commit takes, and however far the home is. A home
 * stores a steady load, is offered ten times that for 4 s, and then the steady load again. It must
 * go on storing, refuse within a second, and soon refuse nothing.
 */
public final class Spike {
  /**
   * @param oneWayMillis from the publishers' region to the home, or 0 if they are in the home
   * @param slowsInTheSpike the disks are quick until the spike's second second
   * @param tries how often a client sends a publish that is refused, a second apart
   */
  public record Scene(
      int syncMillis, int oneWayMillis, int lanes, int doors, boolean slowsInTheSpike, int tries) {
    static Scene draw(SplittableRandom random) {
      return new Scene(
          (int) Math.pow(MOST_SYNC_MILLIS, Math.sqrt(random.nextDouble())),
          random.nextBoolean() ? 0 : random.nextInt(10, 201),
          random.nextBoolean() ? 8 : 2,
          random.nextBoolean() ? 3 : 1,
          random.nextInt(3) == 0,
          random.nextBoolean() ? 5 : 1);
    }

    /** A publish waits for the commit that is under way, and each commit for two fsyncs. */
    int answerMillis() {
      return 3 * syncMillis + 2 * oneWayMillis;
    }

    /** Doors that must measure a slower home anew take a number of answers to do so. */
    public int recoveryMillis() {
      return 1000 * (1 + tries) + (slowsInTheSpike ? 12 : 3) * answerMillis();
    }
  }

  public record Result(long wellMillis, long refusalMillis, long storedPercent) {}

  public static final int REFUSAL_MILLIS = 1000;
  public static final int STORED_PERCENT = 80;

  /** With slower disks, some publishes miss their deadline on a home that has no load. */
  private static final int MOST_SYNC_MILLIS = 400;

  private static final int EVENT_BYTES = 20_000;
  private static final int HOST_BYTES_PER_SECOND = 12_000_000;
  private static final int SPIKE_TIMES = 10;
  private static final int SPIKE_SECONDS = 4;
  private static final int RAMP_SECONDS = 8;

  private final Scene scene;
  private final World world;
  private final List<AdmissionController> doors = new ArrayList<>();
  private final List<Topic> topics = new ArrayList<>();
  private double eventsPerSecond;
  private long stored;
  private long failed;
  private long failedAtNanos;
  private long slowestRefusalNanos;

  private Spike(Scene scene, long seed) {
    this.scene = scene;
    var settings = scene.oneWayMillis == 0 ? Settings.of(3) : Settings.of(3, scene.doors);
    this.world = new World(settings.withLanes(scene.lanes), seed);
  }

  static Map<String, Long> run(long seed) {
    return run(Scene.draw(new SplittableRandom(seed)), seed);
  }

  /** Throws if a promise breaks, and otherwise gives its figures. */
  public static Map<String, Long> run(Scene scene, long seed) {
    var spike = new Spike(scene, seed);
    return Seeds.play(seed, scene, spike.world, () -> spike.judge(spike.play()));
  }

  /** The world's judges run, but the figures are the caller's to judge. */
  public static Result measure(Scene scene, long seed) {
    var spike = new Spike(scene, seed);
    try (var _ = spike.world) {
      return spike.play();
    }
  }

  private Result play() {
    build();
    if (!scene.slowsInTheSpike) slowTheDisks();
    // A lane commits 1 MiB at a time, so slow disks carry less. This is under half of that.
    double usual = Math.min(200, 8000.0 * scene.lanes / scene.syncMillis);
    eventsPerSecond = usual / RAMP_SECONDS;
    offer();
    tick();
    for (int second = 1; second <= RAMP_SECONDS; second++) runAt(usual * second / RAMP_SECONDS, 1);
    runAt(usual, 4);
    require(failed == 0, "the usual load is stored, but " + failed + " publishes failed");

    runAt(Math.max(SPIKE_TIMES * usual, 1000), 1);
    if (scene.slowsInTheSpike) slowTheDisks();
    long percent = (long) (100 * runAt(eventsPerSecond, SPIKE_SECONDS - 1) / usual);
    long fellAtNanos = world.time.nowNanos();
    runAt(usual, scene.recoveryMillis() / 1000 + 10);

    long wellMillis = NANOSECONDS.toMillis(Math.max(0, failedAtNanos - fellAtNanos));
    long refusalMillis = NANOSECONDS.toMillis(slowestRefusalNanos);
    require(failedAtNanos > 0, "the spike is more than the home stores");
    return new Result(wellMillis, refusalMillis, percent);
  }

  private Map<String, Long> judge(Result result) {
    require(
        result.wellMillis <= scene.recoveryMillis(),
        "it is soon well, not after " + result.wellMillis);
    require(
        result.refusalMillis < REFUSAL_MILLIS,
        "it refuses within 1 s, and not " + result.refusalMillis);
    require(
        result.storedPercent >= STORED_PERCENT || scene.slowsInTheSpike,
        "it goes on storing 80% of the usual load, and not " + result.storedPercent);
    return new TreeMap<>(
        Map.of(
            "ms until well after a spike", result.wellMillis,
            "ms for the slowest refusal", result.refusalMillis,
            "hundredths of the usual load stored in a spike", result.storedPercent));
  }

  private void build() {
    var home = world.in(0);
    var entries = scene.oneWayMillis == 0 ? home : world.in(1);
    // Each small segment costs several fsyncs.
    world.machines.forEach(machine -> machine.disk.useRealSizes());
    for (var one : home) {
      for (var far : scene.oneWayMillis == 0 ? List.<Machine>of() : entries) {
        world.wires.path(one, far).delayNanos = MILLISECONDS.toNanos(scene.oneWayMillis);
        world.wires.path(far, one).delayNanos = MILLISECONDS.toNanos(scene.oneWayMillis);
      }
    }
    world.settle().runFor(ofSeconds(8));
    for (var one : home) {
      var others = home.stream().filter(other -> !other.equals(one)).toList();
      SharedCap.cap(world, List.of(one), others, HOST_BYTES_PER_SECOND);
    }
    for (var entry : entries.subList(0, scene.doors)) {
      doors.add(
          new AdmissionController(
              (drafts, _, answer) -> world.author.publish(entry, drafts, answer),
              new InFlight(32 << 20),
              entry.region,
              world.time::nowNanos));
    }
    for (int i = 0; i < 200; i++)
      topics.add(Topic.parse(home.getFirst().region + "/acme/" + i).orElseThrow());
  }

  private void slowTheDisks() {
    world.in(0).forEach(machine -> machine.syncNanos = MILLISECONDS.toNanos(scene.syncMillis));
  }

  /** Returns the events stored a second. */
  private double runAt(double perSecond, int seconds) {
    eventsPerSecond = perSecond;
    long before = stored;
    world.runFor(ofSeconds(seconds));
    return (double) (stored - before) / seconds;
  }

  private void tick() {
    doors.forEach(door -> door.turn(world.time.nowNanos()));
    world.time.after(ofMillis(2).toNanos(), this::tick);
  }

  private void offer() {
    attempt(world.any(doors), world.any(topics), 1);
    world.time.after((long) (1e9 / eventsPerSecond * world.random.nextExponential()), this::offer);
  }

  private void attempt(AdmissionController door, Topic topic, int number) {
    long atNanos = world.time.nowNanos();
    if (door.turnsAway(
        new Party(topic.home(), topic.project()), EVENT_BYTES, number > 1, atNanos)) {
      note(Outcome.Refused.OVERLOADED, door, topic, number, atNanos);
      return;
    }
    byte[] data = new byte[EVENT_BYTES];
    world.random.nextBytes(data);
    door.publish(
        List.of(new Draft(topic, data, null, OptionalLong.empty())),
        atNanos,
        outcomes -> note(outcomes.getFirst(), door, topic, number, atNanos));
  }

  private void note(
      Outcome outcome, AdmissionController door, Topic topic, int number, long askedAtNanos) {
    if (outcome instanceof Outcome.Stored) {
      stored++;
      return;
    }
    failed++;
    failedAtNanos = world.time.nowNanos();
    if (outcome != Outcome.Refused.OVERLOADED) return;
    slowestRefusalNanos = Math.max(slowestRefusalNanos, failedAtNanos - askedAtNanos);
    if (number < scene.tries)
      world.time.after(ofSeconds(1).toNanos(), () -> attempt(door, topic, number + 1));
  }
}
