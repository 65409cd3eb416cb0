package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.ArrayList;
import java.util.List;
import lantern.base.admission.Outcome;
import lantern.node.replica.Controls.Change;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What an operator is told before stopping or removing a replica. */
class SparingAVoterTest {
  @AutoClose private World world;

  private List<Machine> regionOfThree() {
    world = World.running(Settings.of(3).changingVoters(), 1).runFor(ofSeconds(3));
    return world.in(0);
  }

  @Test
  void aRemovalNeverLeavesAMajorityThatNeedsAHungDisk() {
    var region = regionOfThree();
    region.getLast().hangDisk();
    world.runFor(ofSeconds(15));

    remove(region, region.get(1));
    world.runFor(ofSeconds(5));

    for (var topic : world.topics)
      assertInstanceOf(Outcome.Stored.class, world.publish(region.getFirst(), topic));
  }

  @Test
  void besideAHungDiskBothOthersAreNeeded() {
    var region = regionOfThree();
    region.getLast().hangDisk();
    world.runFor(ofSeconds(15));

    assertEquals(List.of(), spared(region.subList(0, 2)));
  }

  @Test
  void besideADrainingReplicaBothOthersAreNeeded() {
    var region = regionOfThree();
    var leaving = region.getLast().process;
    leaving.input(() -> leaving.replica.drain(leaving.nowNanos()));
    world.runFor(ofSeconds(2));

    assertEquals(List.of(), spared(region.subList(0, 2)));
  }

  @Test
  void rebootedReplicasThatWaitForTheLastOneAreNeeded() {
    var region = regionOfThree();
    region.forEach(Machine::cutPower);
    var back = region.subList(0, 2);
    back.forEach(Machine::start);
    world.runFor(ofSeconds(10));

    assertEquals(List.of(), spared(back));
  }

  /** Only a restart changes the number of columns, so the refusal must leave room for one. */
  @Test
  void aRegionThatHasShrunkAsFarAsItMayCanStillBeRestarted() {
    world = World.running(Settings.of(1, 16).changingVoters(), 1).runFor(ofSeconds(3));
    var left = new ArrayList<>(world.in(1));
    while (left.size() > 3 && remove(left, left.getLast())) {
      left.removeLast().kill();
      world.runFor(ofSeconds(1));
    }

    assertEquals(left, spared(left));
  }

  /** Asks again and again, as the command does. False if a replica refuses. */
  private boolean remove(List<Machine> region, Machine voter) {
    for (int tries = 0; tries < 10; tries++) {
      for (var asked : region) {
        if (asked.isUp() && asked.process.change(new Change.Remove(voter.id)).isPresent())
          return false;
      }
      world.runFor(ofMillis(100));
    }
    return true;
  }

  private static List<Machine> spared(List<Machine> machines) {
    return machines.stream().filter(it -> it.process.report().whyNeeded().isEmpty()).toList();
  }
}
