package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.cluster.LaneId;
import lantern.replication.relay.Inspection;
import lantern.replication.relay.state.RelayReport.Totals;
import lantern.sim.CountersJudge;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Summed over a region, the relay's counters say what is new to it and what crossed twice. */
class CountersTest {
  @AutoClose private World world;
  private LaneId lane;

  @ParameterizedTest
  @ValueSource(ints = {450, 600, 900, 3000, 10_000})
  void whilePullersPause(int millis) {
    start(3);
    disturbThePuller(
        millis,
        puller -> {
          puller.process.pause();
          return puller.process::resume;
        });

    assertTheCountersAreTrue();
  }

  @ParameterizedTest
  @CsvSource({"3, 600", "3, 3000", "3, 10000", "2, 3000"})
  void whilePullersAreSplitFromTheirNeighbours(int replicas, int millis) {
    start(replicas);
    disturbThePuller(millis, puller -> world.cut(List.of(puller), neighboursOf(puller).toList()));

    assertTheCountersAreTrue();
  }

  @Test
  void whatAPausedPullerAndItsSuccessorBothStoredIsAdmittedOnce() {
    whilePullersPause(600);

    assertTrue(sum(Totals::eventsReceived) > sum(Totals::eventsAdmitted), "some crossed twice");
  }

  /** The minority is fed while the majority is cut off, which then pulls the same entries. */
  @Test
  void whileBothSidesOfASplitPullInTurn() {
    start(3);
    world.author.start(ofMillis(20).toNanos());
    var lone = neighboursOf(puller()).limit(1).toList();
    var rest = neighboursOf(lone.getFirst()).toList();
    var join = world.cut(lone, rest);
    var mend = world.cut(rest, world.in(0));
    world.runFor(ofSeconds(20));
    mend.run();
    world.runFor(ofSeconds(10));
    join.run();
    world.runFor(ofSeconds(1)).author.stop();
    world.runFor(ofSeconds(8));

    assertTrue(sum(Totals::eventsReceived) > sum(Totals::eventsAdmitted), "some crossed twice");
    assertEquals(stored(), sum(Totals::eventsAdmitted));
  }

  @Test
  void whileTwoPullersFetchOneSnapshot() {
    start(Settings.of(1, 3).withRetention(ofSeconds(7), ofSeconds(6)));
    world.author.start(ofMillis(4).toNanos());
    var lone = neighboursOf(puller()).limit(1).toList();
    var rest = neighboursOf(lone.getFirst()).toList();
    var mendLone = world.cut(lone, world.in(0));
    var mendRest = world.cut(rest, world.in(0));
    world.runFor(ofSeconds(30)).author.stop();
    var join = world.cut(lone, rest);
    world.runFor(ofSeconds(1));

    mendLone.run();
    world.runFor(ofSeconds(3));
    mendRest.run();
    world.runFor(ofSeconds(3));
    join.run();
    world.runFor(ofSeconds(8));

    long applied = lone.getFirst().process.lane(lane).eventsApplied();
    assertTrue(applied < stored(), "some had expired");
    assertTrue(sum(Totals::eventsReceived) > applied, "some crossed twice");
    assertEquals(applied, sum(Totals::eventsAdmitted));
  }

  @Test
  void whileARestoredHomesEventsAreFetchedAgain() {
    start(3);
    long stored = storeMoreAndRestoreTheHome();

    assertTrue(sum(Totals::eventsReceived) > stored, "some crossed twice");
    assertEquals(stored, sum(Totals::eventsAdmitted));
  }

  @Test
  void whileTheyAreFetchedAgainAfterASecondRestore() {
    start(3);
    long lost = storeMoreAndRestoreTheHome() - stored();
    long stored = storeMoreAndRestoreTheHome();

    assertEquals(lost + stored, sum(Totals::eventsAdmitted));
  }

  @Test
  @KnownBug("long-split-admits-twice")
  void whileAPullerIsSplitOffForOverAMinute() {
    whilePullersAreSplitFromTheirNeighbours(3, 70_000);
  }

  @Test
  void aSuccessorDoesNotWaitForAPullerThatHasDied() {
    start(3);
    puller().kill();

    assertNewEventsAreAdmittedWithin(1);
  }

  @Test
  void norForEverForOneThatStaysSilent() {
    start(3);
    world.isolate(List.of(puller()));

    assertNewEventsAreAdmittedWithin(62);
  }

  /** Returns how many events the home had before it went back. */
  private long storeMoreAndRestoreTheHome() {
    var home = world.machines.getFirst();
    world.author.start(ofMillis(20).toNanos());
    world.runFor(ofSeconds(3));
    var backup = home.snapshot();
    world.runFor(ofSeconds(3)).author.stop();
    world.runFor(ofSeconds(3));
    long stored = stored();

    world.judge.excuseLoss(home.region);
    home.restore(backup).start();
    world.runFor(ofSeconds(15));
    return stored;
  }

  private void assertNewEventsAreAdmittedWithin(int seconds) {
    long before = sum(Totals::eventsAdmitted);
    world.runFor(ofSeconds(1));
    for (int i = 0; i < 5; i++) world.publish(world.machines.getFirst(), world.topics.getFirst());
    world.runFor(ofSeconds(seconds));

    assertEquals(before + 5, sum(Totals::eventsAdmitted));
  }

  private void start(int replicas) {
    start(Settings.of(1, replicas));
  }

  private void start(Settings settings) {
    world = World.running(settings.withLanes(1), 1).runFor(ofSeconds(3));
    world.watchers.add(new CountersJudge(world));
    lane = world.topology.lanes().getFirst();
  }

  private void disturbThePuller(int millis, Function<Machine, Runnable> fault) {
    world.author.start(ofMillis(20).toNanos());
    for (int time = 0; time < 3; time++) {
      world.runFor(ofSeconds(3));
      Runnable mend = fault.apply(puller());
      world.runFor(ofMillis(millis));
      mend.run();
    }
    world.runFor(ofSeconds(1)).author.stop();
    world.runFor(ofSeconds(8));
  }

  private void assertTheCountersAreTrue() {
    assertEquals(stored(), sum(Totals::eventsAdmitted), "admitted");
    assertEquals(
        world.relayJudge.bytesCrossedAgain(world.in(1).getFirst().region),
        sum(Totals::bytesRepeated),
        "repeated bytes");
  }

  private long stored() {
    return world.machines.getFirst().process.lane(lane).eventsApplied();
  }

  private Machine puller() {
    return world.in(1).stream()
        .filter(it -> Inspection.isPuller(RelayJudge.relay(it), lane, it.nowNanos()))
        .findFirst()
        .orElseThrow();
  }

  private Stream<Machine> neighboursOf(Machine machine) {
    return world.in(1).stream().filter(it -> !it.equals(machine));
  }

  private long sum(ToLongFunction<Totals> count) {
    return world.in(1).stream()
        .filter(Machine::isUp)
        .map(it -> RelayJudge.relay(it).report().totals().get(lane.home()))
        .mapToLong(count)
        .sum();
  }
}
