package lantern.sim.relay;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Residency;
import lantern.replication.relay.Inspection;
import lantern.sim.Instance;
import lantern.sim.Machine;
import lantern.sim.RelayJudge;
import lantern.sim.Settings;
import lantern.sim.Watcher;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** A home's list widens, so the replicas of another region get its lane while they run. */
class NewLaneTest {
  @Test
  void neighboursThatGetALaneTogetherChooseOnePuller() {
    for (long seed = 1; seed <= 20; seed++) {
      try (var world = new World(Settings.of(1, 3).withLanes(1), seed)) {
        admitTheSecondRegion(world, "seed " + seed);
      }
    }
  }

  private static void admitTheSecondRegion(World world, String seed) {
    var home = world.machines.getFirst().region;
    var lane = world.topology.lanes(home).getFirst();
    // Each reviews its lanes every 50 ms, so some do that while a neighbour's word is on its way.
    for (var from : world.in(1))
      for (var to : world.in(1)) world.wires.path(from, to).delayNanos = ofMillis(10).toNanos();
    world.restrict(new Residency(Map.of(home, Set.of()), Set.of()));
    world.machines.forEach(Machine::start);
    world.runUntil("all are well", () -> world.machines.stream().allMatch(world::isWell));
    world.watchers.add(
        new Watcher() {
          @Override
          public void turned(Instance process) {
            assertTrue(pullers(world.in(1), lane) <= 1, "one puller, with " + seed);
          }
        });

    world.restrict(Residency.ANYWHERE);
    world.machines.forEach(Machine::relist);
    world.runFor(ofSeconds(2));

    assertEquals(1, pullers(world.in(1), lane), seed);
  }

  private static long pullers(List<Machine> region, LaneId lane) {
    return region.stream()
        .filter(it -> it.process.keeps(lane.home()))
        .filter(it -> Inspection.isPuller(RelayJudge.relay(it), lane, it.nowNanos()))
        .count();
  }
}
