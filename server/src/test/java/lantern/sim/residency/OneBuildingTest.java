package lantern.sim.residency;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.Set;
import lantern.base.cluster.Residency;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.ResidencyJudge;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import org.junit.jupiter.api.Test;

/**
 * A write-only home stands in the building of a region that it lists, and two more are far away.
 * The building has one egress, which the planner takes for two.
 */
class OneBuildingTest {
  private static final int FEED = 300_000;

  /** A copy for each far region would not fit, and would lose 2 s or more in every 10. */
  @Test
  void theFarRegionsComeToShareOneCopy() {
    var feeds = Feeds.justStarted(Settings.of(1, 1, 1, 1, 1).withLanes(4), 1);
    try (var world = feeds.world) {
      world.machines.forEach(Machine::kill);
      var lists = Map.of(feeds.home, Set.copyOf(world.topology.regions().subList(1, 4)));
      new ResidencyJudge(world.restrict(new Residency(lists, Set.of(feeds.home))));
      feeds.change(0, 1, path -> path.delayNanos = MILLISECONDS.toNanos(1));
      feeds.change(1, 0, path -> path.delayNanos = MILLISECONDS.toNanos(1));
      world.settle().runFor(ofSeconds(5));
      feeds.loadUnevenly(FEED);
      SharedCap.capEgress(world, world.machines.subList(0, 2), FEED * 8 / 5);
      long lagMillis = feeds.run(30).worstLagMillis(world.machines.subList(1, 4), 5);
      assertTrue(lagMillis < 4000, lagMillis + " ms");
    }
  }
}
