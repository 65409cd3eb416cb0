package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Layout;
import lantern.base.topic.Topic;
import lantern.replication.consensus.Retention;
import lantern.replication.relay.Inspection;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/**
 * What the relay and the hold do when the keepers of one lane fail. Virginia has five replicas: two
 * keep the lane, and the three that keep the other lane are a majority.
 */
class LostColumnTest {
  private static final Duration RETENTION = ofSeconds(10);

  private World world;
  private Machine home;
  private LaneId lane;
  private Topic topic;
  private Topic ofOtherLane;
  private List<Machine> keepers;
  private List<Machine> others;

  private World begin(Duration maxHold) {
    var twoColumns = new Layout(2, Integer.MAX_VALUE, 1, Integer.MAX_VALUE, 1);
    var retention = new Retention.Policy(RETENTION, maxHold);
    var settings = new Settings(List.of(1, 5), 2, retention, true, true, false, twoColumns);
    world = World.running(settings, 1).runFor(ofSeconds(3));
    home = world.machines.getFirst();
    var lanes = world.topology.lanes(home.region);
    int number = keepersOf(lanes.getFirst()).size() == 2 ? 0 : 1;
    lane = lanes.get(number);
    topic = world.topicsOf(lane).getFirst();
    ofOtherLane = world.topicsOf(lanes.get(1 - number)).getFirst();
    keepers = keepersOf(lane);
    others = keepersOf(lanes.get(1 - number));
    return world;
  }

  @Test
  void itsLaneIsHeldForMaxHoldAndTheOtherExpiresAsUsual() {
    try (var _ = begin(ofSeconds(30))) {
      keepers.forEach(Machine::kill);
      assertHeldForThirtySeconds();
    }
  }

  @Test
  void soItIsIfTheKeepersAreAllOnTheSmallerSideOfASplit() {
    try (var _ = begin(ofSeconds(30))) {
      world.cut(keepers, others);
      world.runFor(ofSeconds(1));
      assertHeldForThirtySeconds();
    }
  }

  /** They go on reporting, and would otherwise hold the lane for ever. */
  @Test
  void orIfNoneOfThemCanStoreIt() {
    for (var fault : List.<Consumer<Machine>>of(Machine::hangDisk, LostColumnTest::fillDisk)) {
      try (var _ = begin(ofSeconds(30))) {
        keepers.forEach(fault);
        world.author.fields = 600;
        for (int i = 0; i < 20; i++) publish(topic);
        // One with room left in memory takes the duty over, and stores some more.
        for (int millis = 0, stillMillis = 0; stillMillis < 2000; millis += 50) {
          assertTrue(millis < 10_000, "the keepers go on storing");
          long stored = keepers.stream().mapToLong(this::positionAt).sum();
          world.runFor(ofMillis(50));
          boolean isStill = stored == keepers.stream().mapToLong(this::positionAt).sum();
          stillMillis = isStill ? stillMillis + 50 : 0;
        }
        assertHeldForThirtySecondsLess(ofMillis(1500));
      }
    }
  }

  private static void fillDisk(Machine machine) {
    machine.disk.volume.capacityBytes = 0;
  }

  /** The last event reached the keepers, and was reported, but they died before passing it on. */
  @Test
  void nobodyWhoWasLiveIsResetWhenTheColumnReturnsEmpty() {
    try (var _ = begin(ofMinutes(30))) {
      var viewer = world.view(List.of(topic), others.subList(0, 1));
      world.settle();
      Runnable mend = world.cut(keepers, others.subList(0, 1));
      long seq = publish(topic);
      world.runFor(ofMillis(1500));
      keepers.forEach(Machine::wipe);
      mend.run();
      assertFalse(world.runFor(ofSeconds(60)).judge.hasExpired(topic, seq));

      world.settle();

      assertEquals(List.of(), viewer.resets);
    }
  }

  @Test
  void aColumnThatIsBeingRefilledStillHoldsItsLane() {
    try (var _ = begin(ofMinutes(30))) {
      world.runFor(ofSeconds(40));
      keepers.forEach(Machine::wipe);
      long seq = publish(topic);
      Runnable lift = makeRefillingSlow();
      keepers.forEach(Machine::start);
      world.runUntil("one has begun", () -> keepers.stream().anyMatch(it -> positionAt(it) > 0));
      var puller = keepers.stream().filter(it -> positionAt(it) > 0).findFirst().orElseThrow();
      var index = puller.process.lane(lane).index();
      long position = world.judge.newest(topic).event(topic, seq).position();
      world.runUntil("it has the event", () -> index.appliedThrough() >= position);

      world.runFor(RETENTION.plusSeconds(5));

      assertFalse(index.isWhole());
      assertFalse(world.judge.hasExpired(topic, seq));
      lift.run();
      assertTrue(world.settle().runFor(RETENTION.plusSeconds(3)).judge.hasExpired(topic, seq));
    }
  }

  /**
   * It can be given nothing until the other is whole, so with the duty it would only hold the
   * refill up.
   */
  @Test
  void aKeeperThatReturnsLaterLeavesTheRefillToTheOneThatBeganIt() {
    try (var _ = begin(ofMinutes(30))) {
      world.runFor(ofSeconds(40));
      keepers.forEach(Machine::wipe);
      Runnable lift = makeRefillingSlow();
      var early = keeperInTurn(1).start();
      world.runUntil("it has begun", () -> positionAt(early) > 0);

      var late = keeperInTurn(0).start();

      // The work makes it sick, and a sick puller is otherwise relieved at once.
      for (int stall = 0; stall < 40; stall++) {
        early.process.pause();
        world.runFor(ofMillis(200));
        early.process.resume();
        world.runFor(ofMillis(300));
        assertTrue(Inspection.isPuller(RelayJudge.relay(early), lane, early.nowNanos()));
      }
      assertFalse(early.process.lane(lane).index().isWhole());
      assertEquals(0, positionAt(late));
      lift.run();
      world.settle();
    }
  }

  /** Publishes what takes a minute to cross, until the result is run. */
  private Runnable makeRefillingSlow() {
    for (int i = 0; i < 300; i++) {
      byte[] noise = new byte[20_000];
      world.random.nextBytes(noise);
      world.publish(home, List.of(new Draft(topic, noise, null, OptionalLong.empty())));
    }
    return SharedCap.cap(world, world.in(0), world.in(1), 100_000);
  }

  private Machine keeperInTurn(int turn) {
    return world.machine(world.topology.preferenceOrder(keepers.getFirst().region, lane).get(turn));
  }

  @Test
  void anEmptyKeeperWaitsForItsColumnToRestart() {
    try (var _ = begin(ofMinutes(30))) {
      publish(topic);
      world.runFor(ofSeconds(1));
      keepers.getFirst().kill();
      var empty = keepers.getLast().wipe().start();

      world.runFor(ofSeconds(20));
      assertEquals(0, positionAt(empty));

      world.settle();
      assertEquals(world.judge.head(topic), empty.process.topics.head(topic).orElseThrow().seq());
      assertEquals(0, world.relayJudge.secondCopies());
    }
  }

  @Test
  void butNotForLongerThanThirtySeconds() {
    try (var _ = begin(ofMinutes(30))) {
      keepers.getFirst().kill();
      var empty = keepers.getLast().wipe().start();

      assertBelow(32_000, world.runUntil("it is fed", () -> positionAt(empty) > 0).toMillis());
    }
  }

  @Test
  void norAtAllIfTheWholeColumnIsEmptyAndThenOnlyOneOfThemFetches() {
    try (var _ = begin(ofMinutes(30))) {
      publish(topic);
      world.runFor(ofSeconds(1));
      keepers.forEach(Machine::wipe);
      keepers.forEach(Machine::start);

      var took =
          world.runUntil("both are fed", () -> keepers.stream().allMatch(it -> positionAt(it) > 0));

      assertBelow(4000, took.toMillis());
      long events = world.settle().judge.head(topic);
      long fetched =
          keepers.stream()
              .mapToLong(
                  it -> it.process.report().relay().totals().get(home.region).eventsReceived())
              .sum();
      assertEquals(events, fetched);
    }
  }

  /** No other replica has the lane to pass on, so each fetches it for its own subscribers. */
  @Test
  void twoKeepersThatHearEveryoneButEachOtherAreBothFed() {
    try (var _ = begin(ofMinutes(30))) {
      world.author.start(ofMillis(50).toNanos());
      world.cut(keepers.subList(0, 1), keepers.subList(1, 2));
      world.runFor(ofSeconds(5));

      for (int step = 0; step < 100; step++) {
        world.runFor(ofMillis(100));
        for (var keeper : keepers) {
          long asOfNanos = keeper.process.lane(lane).asOfNanos().orElseThrow();
          assertBelow(1500, (keeper.nowNanos() - asOfNanos) / 1_000_000);
        }
      }
    }
  }

  private void assertHeldForThirtySeconds() {
    assertHeldForThirtySecondsLess(Duration.ZERO);
  }

  private void assertHeldForThirtySecondsLess(Duration passed) {
    long held = publish(topic);
    long usual = publish(ofOtherLane);
    assertTrue(world.runFor(RETENTION.plusSeconds(3)).judge.hasExpired(ofOtherLane, usual));
    assertFalse(world.runFor(ofSeconds(14).minus(passed)).judge.hasExpired(topic, held));
    assertTrue(world.runFor(ofSeconds(5)).judge.hasExpired(topic, held));
  }

  private long publish(Topic to) {
    return assertInstanceOf(Outcome.Stored.class, world.publish(home, to)).cursor().seq();
  }

  private long positionAt(Machine machine) {
    return machine.logs.get(lane).committedThrough();
  }

  private List<Machine> keepersOf(LaneId id) {
    return world.in(1).stream().filter(it -> it.process.lane(id).isKept()).toList();
  }
}
