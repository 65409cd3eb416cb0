package lantern.sim.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.Outcome.Refused;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.Wires;
import lantern.sim.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Publishes to Lisbon from the last region, 200 ms away, while links fail. None has a key, so the
 * judge would see one that was stored twice.
 */
class FarPublishTest {
  /** 8 Mbit/s. */
  private static final long RATE = 1_000_000;

  private static final int EVENT_BYTES = 10_000;

  private final Map<String, Integer> outcomes = new TreeMap<>();
  private World world;
  private List<Machine> home;
  private List<Machine> far;
  private long slowestMs;
  private long serial;

  private void start(Settings settings) {
    start(settings, 200);
    publishFor(2);
  }

  private void start(Settings settings, int oneWayMs) {
    world = new World(settings.withLanes(2), Long.getLong("seed", 1));
    home = world.in(0);
    far = world.in(settings.replicas().size() - 1);
    each(
        world.machines,
        world.machines,
        path -> path.delayNanos = Math.min(path.delayNanos, MILLISECONDS.toNanos(120)));
    each(home, far, path -> path.delayNanos = MILLISECONDS.toNanos(oneWayMs));
    world.machines.forEach(Machine::start);
    world.runFor(ofMillis(2000 + 15L * oneWayMs));
  }

  private void each(List<Machine> one, List<Machine> other, Consumer<Wires.Path> change) {
    for (var a : one) {
      for (var b : other) {
        change.accept(world.wires.path(a, b));
        change.accept(world.wires.path(b, a));
      }
    }
  }

  private void publishFor(int seconds) {
    for (long sent = 0; sent < seconds * RATE; sent += EVENT_BYTES) {
      publish(EVENT_BYTES);
      world.runFor(ofMillis(1000 * EVENT_BYTES / RATE));
    }
  }

  private void trickleFor(int seconds) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      publish(tenth % 30 == 0 ? 250_000 : 100);
      world.runFor(ofMillis(100));
    }
  }

  private void publish(int bytes) {
    var topics =
        world.topics.stream().filter(topic -> topic.home().equals(home.getFirst().region)).toList();
    byte[] data = (serial++ + " ".repeat(bytes)).getBytes(UTF_8);
    long askedNanos = world.time.nowNanos();
    world.author.publish(
        world.any(far),
        List.of(new Draft(world.any(topics), data, null, OptionalLong.empty())),
        answers -> note(answers.getFirst(), (world.time.nowNanos() - askedNanos) / 1_000_000));
  }

  private void note(Outcome outcome, long tookMs) {
    slowestMs = Math.max(slowestMs, tookMs);
    String kind =
        outcome instanceof Refused ? outcome.toString() : outcome.getClass().getSimpleName();
    outcomes.merge(kind, 1, Integer::sum);
  }

  private void assertAllStoredWithin(long limitMs) {
    world.runFor(ofSeconds(5));
    assertEquals(Set.of("Stored"), outcomes.keySet(), outcomes.toString());
    assertTrue(slowestMs < limitMs, "the slowest took " + slowestMs + " ms");
  }

  private void assertNoneInDoubtAndStoredAtLeast(int count) {
    assertFalse(outcomes.containsKey("Unknown"), outcomes.toString());
    assertTrue(outcomes.get("Stored") >= count, outcomes.toString());
  }

  @Test
  void aCutCostsUnderASecondAndFailsNone() {
    start(Settings.of(3, 3, 3));
    var mend = world.cut(home, far);
    publishFor(4);
    mend.run();
    publishFor(2);
    assertAllStoredWithin(400 + 1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aOneWayCutFailsNone(boolean towardsHome) {
    start(Settings.of(3, 3, 3));
    world.cutOneWay(towardsHome ? far : home, towardsHome ? home : far);
    publishFor(4);
    assertAllStoredWithin(1600);
  }

  @Test
  void theyGoRoundAFullLink() {
    start(Settings.of(3, 3, 3));
    SharedCap.cap(world, far, home, RATE * 3 / 8);
    publishFor(25);
    assertAllStoredWithin(2000);
  }

  @Test
  void twoPathsWithRoomOnlyTogetherAreBothUsed() {
    start(Settings.of(3, 3, 3));
    SharedCap.cap(world, far, home, RATE * 3 / 4);
    SharedCap.cap(world, far, world.in(1), RATE * 3 / 4);
    publishFor(15);
    assertNoneInDoubtAndStoredAtLeast(1600);
  }

  @Test
  void theOnlyLinkMayLoseOneInFifty() {
    start(Settings.of(3, 3));
    each(home, far, path -> path.loss = 0.02);
    publishFor(15);
    assertAllStoredWithin(1600);
  }

  @Test
  void whatTheOnlyLinkHasNoRoomForIsRefusedAndNotLeftInDoubt() {
    start(Settings.of(3, 3));
    SharedCap.cap(world, far, home, RATE * 3 / 8);
    publishFor(6);
    outcomes.clear();
    publishFor(10);
    assertNoneInDoubtAndStoredAtLeast(250);
  }

  @Test
  void aTrickleWithSomeLargeEventsRecoversSoonAfterACap() {
    start(Settings.of(3, 3), 200);
    each(home, far, path -> path.loss = 0.02);
    var lift = SharedCap.cap(world, far, home, 30_000);
    trickleFor(10);
    lift.run();
    trickleFor(7);
    world.runFor(ofSeconds(1));
    outcomes.clear();
    slowestMs = 0;
    trickleFor(15);
    assertAllStoredWithin(2500);
  }

  @Test
  void aSickReplicaIsUsedIfNoOtherCanBeReached() {
    start(Settings.of(3, 1));
    var sick = home.getFirst();
    sick.hangDisk();
    world.cut(home.subList(1, 3), far);
    world.runFor(ofSeconds(10));
    assertTrue(sick.process.replica.isSick());
    assertInstanceOf(Outcome.Stored.class, world.publish(far.getFirst(), world.topics.getFirst()));
  }

  @Test
  void aChainOfLinksIsEnough() {
    start(Settings.of(1, 1, 1, 1, 1));
    for (int a = 0; a < 5; a++) {
      for (int b = a + 2; b < 5; b++) world.cut(world.in(a), world.in(b));
    }
    world.runFor(ofSeconds(6));
    outcomes.clear();
    slowestMs = 0;
    publishFor(3);
    assertAllStoredWithin(1100);
  }

  @ParameterizedTest
  @ValueSource(ints = {750, 1400, 3000})
  void aVerySlowLinkComesBackAfterACutAndWorksIfAnAnswerFits(int oneWayMs) {
    start(Settings.of(1, 1), oneWayMs);
    var mend = world.cut(home, far);
    world.runFor(ofSeconds(3));
    mend.run();
    world.runFor(ofMillis(2000 + 8L * oneWayMs));
    var outcome = world.publish(far.getFirst(), world.topics.getFirst());
    if (oneWayMs < 1500) assertInstanceOf(Outcome.Stored.class, outcome);
    else assertEquals(Refused.HOME_UNREACHABLE, outcome);
  }
}
