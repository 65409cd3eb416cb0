package lantern.sim.consensus;

import static java.time.Duration.ofSeconds;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.Consumer;
import lantern.base.admission.Outcome;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import org.junit.jupiter.api.Test;

/** A replica whose disk stops still answers every message, so nothing else would replace it. */
class HungDiskTest {
  @Test
  void itsRegionGoesOnWithoutADiskThatHangs() {
    assertRegionGoesOn(Machine::hangDisk);
  }

  @Test
  void orOneThatTakesTwoSecondsOverEachSync() {
    assertRegionGoesOn(machine -> machine.syncNanos = ofSeconds(2).toNanos());
  }

  private static void assertRegionGoesOn(Consumer<Machine> fault) {
    var feeds = new Feeds(Settings.of(1, 3).withLanes(4)).load(200_000);
    try (var world = feeds.world) {
      var sick = world.in(VIRGINIA).getFirst();
      var others = world.in(VIRGINIA).subList(1, 3);
      var lanes = world.topology.lanes(sick.region);
      assertTrue(lanes.stream().anyMatch(lane -> world.leaders(lane).contains(sick)), "it leads");
      assertFalse(sick.process.report().relay().feeds().isEmpty(), "it pulls");

      fault.accept(sick);

      long lagMillis = feeds.worstLagMillis(others, 3);
      for (int second = 0; second < 20; second++) {
        for (var lane : lanes) {
          var outcome = world.publish(others.getFirst(), world.topicsOf(lane).getFirst());
          assertInstanceOf(Outcome.Stored.class, outcome);
        }
        lagMillis = Math.max(lagMillis, feeds.worstLagMillis(others, 1));
      }
      assertTrue(lagMillis < 1_000, "the other home's feed lagged by " + lagMillis + " ms");
      assertTrue(lanes.stream().noneMatch(lane -> world.leaders(lane).contains(sick)));
      assertTrue(sick.process.report().relay().feeds().isEmpty());
      if (sick.isDiskHung()) assertNotNull(sick.process.report().notReady());
    }
  }
}
