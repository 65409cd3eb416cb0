package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.log.Testimony;
import lantern.base.topic.Epoch;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** One rollback ends each lane's epoch once. */
class CondemnedEpochsTest {
  private World world;
  private List<Machine> home;

  /** It matters which lane recovers first, and that differs from seed to seed. */
  @Test
  void thoughThePowerFailsBeforeTheSecondLaneHasFollowedTheFirst() {
    for (int seed = 1; seed <= 6; seed++) {
      world = World.running(Settings.of(3, 1).withLanes(2), seed);
      home = world.in(0);
      var lanes = world.topology.lanes();
      assertEachEndsOnce(lanes.get(seed % 2), lanes.get(1 - seed % 2));
      world.close();
    }
  }

  private void assertEachEndsOnce(LaneId first, LaneId second) {
    var far = world.in(1).getFirst();
    Runnable mend = goBackOutOfReach();
    var leader = world.leaders(first).getFirst();
    var witnessed = far.process.lane(first).committed().logId();
    var lost = epochOf(second, leader);

    world.leaders(second).getFirst().cutPower();
    leader.process.replica.dispute(
        first, new Testimony.Missed(witnessed), leader.process.nowNanos());
    var next = epochOf(first, world.runFor(ofMillis(300)).machine(leader.id));
    assertNotEquals(witnessed.epoch(), next);
    assertEquals(lost, epochOf(second, leader));
    home.forEach(Machine::cutPower);
    mend.run();
    world.settle().runFor(ofSeconds(5));

    assertNotEquals(lost, epochOf(second, leader));
    assertEquals(next, epochOf(first, leader));
  }

  private Runnable goBackOutOfReach() {
    world.judge.historyIsLost = true;
    var snapshots = home.stream().map(Machine::snapshot).toList();
    Runnable mend = world.runFor(ofSeconds(60)).isolate(home);
    home.forEach(it -> it.cutPower().restoreBlocks(snapshots.get(it.number)));
    home.forEach(Machine::start);
    world.runFor(ofSeconds(20));
    return mend;
  }

  private static Epoch epochOf(LaneId lane, Machine machine) {
    return machine.process.lane(lane).committed().epoch();
  }
}
