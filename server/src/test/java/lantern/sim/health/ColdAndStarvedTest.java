package lantern.sim.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertFalse;

import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SlowHost;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** A replica that is slow while it compiles must be told from one that stays slow. */
class ColdAndStarvedTest {
  @Test
  void aStarvedHeirHandsItsLaneOnWithinTwoSeconds() {
    assertBelow(2000, millisToHandOver(15));
  }

  @Test
  void inALargeRegionToo() {
    assertBelow(2000, millisToHandOver(16));
  }

  /** The waits are those of a real region's first load. */
  @Test
  void aReplicaThatHasJustStartedIsNotSickForItsFirstTwoSlowSeconds() {
    try (var world = World.running(Settings.of(3), 1)) {
      var cold = world.machines.getFirst();
      world.machines.subList(1, 3).forEach(it -> SlowHost.busy(it, ofMillis(16)::toNanos));
      Runnable warm = SlowHost.busy(cold, ofMillis(141)::toNanos);
      world.runFor(ofSeconds(2));

      warm.run();
      world.runFor(ofSeconds(2));

      assertFalse(cold.process.replica.isSick(), "it is sick: " + cold.process.report().sickness());
    }
  }

  private static long millisToHandOver(int replicas) {
    try (var world = World.running(Settings.of(replicas).withLanes(1), 1).runFor(ofSeconds(3))) {
      var lane = world.topology.lanes().getFirst();
      world.leaders(lane).forEach(Machine::kill);
      world.runUntil("the lane has an heir", () -> !world.leaders(lane).isEmpty());
      var heir = world.leaders(lane).getFirst();

      SlowHost.begin(heir, ofMillis(200));

      return world.runUntil("it hands over", () -> !world.leaders(lane).contains(heir)).toMillis();
    }
  }
}
