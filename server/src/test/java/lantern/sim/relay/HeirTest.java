package lantern.sim.relay;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.SYDNEY;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.replication.relay.Inspection;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.SlowHost;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A puller hands its lane over, at the end of a round trip of 400 ms. */
class HeirTest {
  private final Feeds feeds =
      new Feeds(Settings.of(3, 5).withLanes(1), LISBON, SYDNEY).loadUnevenly(300_000);
  private final World world = feeds.world;
  private final LaneId lane = world.topology.lanes(feeds.home).getFirst();
  private final Machine puller = inLine(0);
  private final Machine heir = inLine(1);

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void theLaneDoesNotPauseWhenItsPullerStops() {
    long calmMillis = feeds.worstLagMillis(allBut(puller), 2);

    drain(puller);

    assertBelow(calmMillis + 100, feeds.worstLagMillis(allBut(puller), 4));
    assertHandedOver();
  }

  @Test
  void norWhenItsHostLosesTime() {
    long calmMillis = feeds.worstLagMillis(allBut(puller), 2);

    SlowHost.begin(puller, Duration.ofMillis(100));

    assertBelow(calmMillis + 200, feeds.worstLagMillis(allBut(puller), 6));
    assertHandedOver();
  }

  /** The heir has its first pieces long before it has the last of those. */
  @Test
  void whatThePullerHasYetToPassOnIsNotRequested() {
    drain(puller);
    awaitHeirsSubscription();

    world.wires.path(puller, heir).extraNanos = Duration.ofMillis(250).toNanos();

    assertBelow(1000, feeds.worstLagMillis(allBut(puller), 4));
    assertHandedOver();
  }

  @Test
  void whatThePullerHasLostIsRequestedByItsHeir() {
    for (var sender : world.in(LISBON)) world.wires.path(sender, puller).carriedBytes = 600;

    drain(puller);

    assertBelow(600, feeds.run(3).worstLagMillis(allBut(puller), 1));
    assertHandedOver();
  }

  @Test
  void anHeirThatStopsMeanwhilePassesTheLaneOn() {
    drain(puller);
    awaitHeirsSubscription();

    drain(heir);

    assertBelow(1200, feeds.worstLagMillis(allBut(puller, heir), 5));
    assertFalse(Inspection.isPuller(RelayJudge.relay(heir), lane, heir.nowNanos()));
    assertHandedOver();
  }

  @Test
  void anHeirThatDiesMeanwhileIsReplaced() {
    drain(puller);
    awaitHeirsSubscription();

    heir.cutPower();

    assertBelow(2000, feeds.worstLagMillis(allBut(puller, heir), 5));
  }

  @Test
  void anHeirGoesOnIfThePullerDiesMeanwhile() {
    drain(puller);
    awaitHeirsSubscription();

    puller.cutPower();

    assertBelow(1500, feeds.worstLagMillis(allBut(puller), 5));
  }

  private void awaitHeirsSubscription() {
    world.runUntil(
        "the heir is served",
        () ->
            world.in(LISBON).stream()
                .anyMatch(it -> Inspection.children(RelayJudge.relay(it), lane).contains(heir.id)));
  }

  private void assertHandedOver() {
    assertFalse(Inspection.isPuller(RelayJudge.relay(puller), lane, puller.nowNanos()));
    assertEquals(0, world.relayJudge.bytesCrossedAgain(puller.region));
  }

  private Machine inLine(int place) {
    var region = world.topology.regions().get(1);
    return world.machine(world.topology.preferenceOrder(region, lane).get(place));
  }

  private List<Machine> allBut(Machine... gone) {
    return world.in(1).stream().filter(it -> !List.of(gone).contains(it)).toList();
  }

  private static void drain(Machine machine) {
    var process = machine.process;
    process.input(() -> process.replica.drain(process.nowNanos()));
  }
}
