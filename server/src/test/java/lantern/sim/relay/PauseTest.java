package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static java.util.stream.Collectors.partitioningBy;
import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.OREGON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.Feeds.VIRGINIA;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.replication.relay.Inspection;
import lantern.sim.Delays;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender that stands still is not a cut link, and brings no second copy into any region. */
class PauseTest {
  private static final int FEED = 300_000;
  private static final int NEAR = 1;
  private static final int FAR = 2;

  private Feeds feeds;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shortPausesMoveNoLane(int replicas) {
    start(replicas);
    var delays = new Delays(feeds.world, feeds.home);
    long fromNanos = feeds.world.time.nowNanos();
    for (var machine : feeds.world.machines) pause(List.of(machine), 250).run(2);
    long untilNanos = feeds.world.time.nowNanos();
    feeds.run(2);

    assertEquals(0, feeds.routeChanges(NEAR) + feeds.routeChanges(FAR));
    assertBelow(1000, delays.worstP99Millis(feeds.world.in(FAR), fromNanos, untilNanos));
    assertNoSecondCopy();
  }

  @ParameterizedTest
  @ValueSource(ints = {280, 300, 330, 450, 900})
  void aParentThatWakesAfterItWasReplacedSendsNothing(int pauseMillis) {
    start(3).world.in(LISBON).forEach(machine -> pause(List.of(machine), pauseMillis).run(3));

    assertBelow(1000, feeds.worstLagMillis(feeds.world.in(FAR), 1));
    assertNoSecondCopy();
  }

  @Test
  void norDoesOneThatWasFrozenUntilItsLinksHadClosed() {
    aParentThatWakesAfterItWasReplacedSendsNothing(1500);
  }

  @Test
  void aHomesOnlyReplicaWakesWithEntriesThatAnotherRegionAlreadyHas() {
    start(1);
    var home = feeds.world.in(LISBON);
    SharedCap.cap(feeds.world, home, feeds.world.in(FAR), FEED * 9 / 10);
    for (int time = 0; time < 5; time++) pause(home, 900).run(6);

    assertNoSecondCopy();
  }

  /** While a relaying replica stands still, the home and the other regions go on. */
  @ParameterizedTest
  @CsvSource({"1, 250", "3, 250", "3, 300", "1, 330", "3, 450", "1, 900"})
  void aRelayThatPausesBringsNoSecondCopy(int replicas, int pauseMillis) {
    var settings = Settings.of(1, replicas, 1, 1).withLanes(4);
    feeds = new Feeds(settings, LISBON, VIRGINIA, OREGON, SYDNEY).loadUnevenly(FEED);
    var world = feeds.world;
    int sydney = 3;
    feeds.cut(LISBON, sydney);
    var heal = feeds.cut(OREGON, sydney);
    feeds.run(3);
    heal.run();
    assertEquals(Collections.nCopies(4, VIRGINIA), feeds.run(2).parents(sydney));
    long moves = feeds.routeChanges(sydney);
    long repeated = repeatedBytes(sydney);

    pause(world.in(VIRGINIA).subList(0, 1), pauseMillis).run(3);

    assertEquals(repeated, repeatedBytes(sydney));
    // A replica that has stalled hands its lanes over, which may send a child elsewhere.
    if (replicas == 1 && pauseMillis < 300) assertEquals(moves, feeds.routeChanges(sydney));
  }

  /** The whole region is then quiet, as if its link were cut. */
  @ParameterizedTest
  @ValueSource(ints = {70, 120, 170})
  void norDoesOneThatPausesJustAfterItsOnlyNeighbourHasDied(int afterMillis) {
    var settings = Settings.of(1, 2, 1).withLanes(1);
    feeds = new Feeds(settings, LISBON, VIRGINIA, SYDNEY).loadUnevenly(FEED);
    var world = feeds.world;
    var heal = feeds.cut(LISBON, FAR);
    feeds.run(3);
    heal.run();
    assertEquals(List.of(NEAR), feeds.run(2).parents(FAR));
    var lane = world.topology.lanes(feeds.home).getFirst();
    var byDuty = world.in(NEAR).stream().collect(partitioningBy(it -> isPuller(it, lane)));
    long repeated = repeatedBytes(FAR);

    byDuty.get(false).forEach(Machine::kill);
    world.runFor(ofMillis(afterMillis));
    pause(byDuty.get(true), 200).run(2);

    assertEquals(repeated, repeatedBytes(FAR));
  }

  @Test
  void aRegionThatStallsEverLongerSaysSoAndIsWaitedFor() {
    var home = start(3).world.in(LISBON);
    for (int millis = 80; millis < 500; millis += millis / 3) pause(home, millis).run(1);

    assertEquals(0, feeds.routeChanges(NEAR) + feeds.routeChanges(FAR));
    assertNoSecondCopy();
  }

  @Test
  void aParentWhoseEveryTurnIsLateStillFeeds() {
    var home = start(1).world.in(LISBON);
    long received = feeds.bytesReceived(FAR);
    for (int turn = 0; turn < 20; turn++) pause(home, 400).world.runFor(ofMillis(30));

    assertBelow(feeds.bytesReceived(FAR) - received, 6L * FEED);
    assertNoSecondCopy();
  }

  @Test
  void aLinkOnTcpMayStandStillForARoundTrip() {
    start(3).change(LISBON, FAR, path -> path.isTcpOnly = true);
    for (int time = 0; time < 3; time++) {
      long untilNanos = feeds.run(3).world.time.nowNanos() + 600_000_000;
      feeds.change(LISBON, FAR, path -> path.heldUntilNanos = untilNanos);
    }
    feeds.run(3);

    assertEquals(0, feeds.routeChanges(FAR));
    assertNoSecondCopy();
  }

  @Test
  void aReplicaThatWakesToClosedConnectionsTakesNoLaneFromItsNeighbours() {
    var world = start(3).world;
    for (var sleeper : world.in(FAR)) {
      var others =
          world.topology.lanes().stream().filter(lane -> !isPuller(sleeper, lane)).toList();
      pause(List.of(sleeper), 7000);
      for (int step = 0; step < 100; step++) {
        world.runFor(ofMillis(10));
        assertEquals(List.of(), others.stream().filter(lane -> isPuller(sleeper, lane)).toList());
      }
      feeds.run(25);
    }
  }

  private long repeatedBytes(int region) {
    var report = RelayJudge.relay(feeds.world.in(region).getFirst()).report();
    return report.totals().get(feeds.home).bytesRepeated();
  }

  private static boolean isPuller(Machine machine, LaneId lane) {
    return Inspection.isPuller(RelayJudge.relay(machine), lane, machine.nowNanos());
  }

  private Feeds start(int replicas) {
    var settings = Settings.of(replicas, replicas, replicas).withLanes(4);
    feeds = new Feeds(settings, LISBON, VIRGINIA, SYDNEY).loadUnevenly(FEED);
    return feeds;
  }

  private Feeds pause(List<Machine> machines, int millis) {
    machines.forEach(machine -> machine.process.pause());
    feeds.world.runFor(ofMillis(millis));
    machines.forEach(machine -> machine.process.resume());
    return feeds;
  }

  private void assertNoSecondCopy() {
    assertEquals(0, feeds.world.relayJudge.secondCopies());
  }
}
