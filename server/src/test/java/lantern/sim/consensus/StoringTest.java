package lantern.sim.consensus;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Optional;
import lantern.base.admission.Outcome;
import lantern.base.admission.Outcome.Refused;
import lantern.base.log.Room;
import lantern.node.replica.Controls.Change;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A voter counts, for room and as a spare, only while it stores what it is sent. */
class StoringTest {
  enum Fault {
    DEAD,
    HUNG_DISK,
    FULL_DISK
  }

  private final World world = World.running(Settings.of(3).changingVoters(), 1);
  private final Machine first = world.in(0).get(0);
  private final Machine second = world.in(0).get(1);
  private final Machine third = world.in(0).get(2);

  @AfterEach
  void close() {
    world.close();
  }

  private void inflict(Fault fault) {
    switch (fault) {
      case DEAD -> third.kill();
      case HUNG_DISK -> third.hangDisk();
      case FULL_DISK -> third.room = Room.FULL;
    }
    world.runFor(ofSeconds(8));
  }

  private Outcome publish() {
    return world.publish(first, world.topics.getFirst());
  }

  @Test
  void aDeadVotersRoomDoesNotCount() {
    assertASecondFullDiskRefusesPublishes(Fault.DEAD);
  }

  @Test
  void norDoesThatOfADiskThatHangs() {
    assertASecondFullDiskRefusesPublishes(Fault.HUNG_DISK);
  }

  @Test
  void twoFullDisksOfThreeRefusePublishes() {
    assertASecondFullDiskRefusesPublishes(Fault.FULL_DISK);
  }

  private void assertASecondFullDiskRefusesPublishes(Fault fault) {
    inflict(fault);
    assertInstanceOf(Outcome.Stored.class, publish());
    second.room = Room.FULL;
    world.runFor(ofSeconds(3));
    assertEquals(Refused.NO_DISK_SPACE, publish());
    second.room = Room.PLENTY;
    world.runFor(ofSeconds(3));
    assertInstanceOf(Outcome.Stored.class, publish());
  }

  @Test
  void aLostMajorityIsNotCalledAFullDisk() {
    second.kill();
    inflict(Fault.DEAD);
    assertEquals(Refused.HOME_UNREACHABLE, publish());
  }

  @ParameterizedTest
  @EnumSource
  void theOtherTwoOfThreeCannotBeSpared(Fault fault) {
    assertFalse(world.runFor(ofSeconds(3)).in(0).getFirst().process.report().isNeeded());
    inflict(fault);
    assertTrue(first.process.report().isNeeded());
    assertTrue(second.process.report().isNeeded());
    if (third.isUp()) assertFalse(third.process.report().isNeeded());
  }

  @Test
  void butAHomeThatIsFullCanBeRestartedOneReplicaAtATime() {
    world.machines.forEach(machine -> machine.room = Room.FULL);
    for (var machine : world.machines) {
      world.runFor(ofSeconds(5));
      assertFalse(machine.process.report().isNeeded());
      machine.kill();
      world.runFor(ofSeconds(3));
      for (var other : world.machines)
        assertTrue(!other.isUp() || other.process.report().isNeeded());
      machine.room = Room.PLENTY;
      machine.start();
    }
  }

  @ParameterizedTest
  @EnumSource
  void norRemoved(Fault fault) {
    inflict(fault);
    var leader = world.leaders(world.topology.lanes().getFirst()).getFirst();
    var other = leader.equals(first) ? second : first;
    assertTrue(leader.process.change(new Change.Remove(other.id)).isPresent());
    assertEquals(Optional.empty(), leader.process.change(new Change.Remove(third.id)));
  }
}
