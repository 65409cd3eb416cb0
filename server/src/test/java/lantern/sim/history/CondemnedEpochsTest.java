package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.Arrays;
import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.log.Testimony;
import lantern.base.peer.Service;
import lantern.base.peer.WireReader;
import lantern.base.topic.Epoch;
import lantern.replication.relay.message.RelayCodec;
import lantern.replication.relay.message.RelayMessage;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Wires;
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

  @Test
  void thoughTheReplicaThatEndsOneHoldsNothingOfTheOther() {
    try (var _ = world = World.running(Settings.of(3, 1).withLanes(2), 1)) {
      home = world.in(0);
      world.judge.historyIsLost = true;
      var emptied = home.getFirst();
      var lanes = world.topology.lanes(emptied.region);
      var lost = lanes.stream().map(lane -> epochOf(lane, emptied)).toList();
      var snapshots = home.stream().map(Machine::snapshot).toList();
      world.runFor(ofSeconds(20));
      home.forEach(it -> it.cutPower().restoreBlocks(snapshots.get(it.number)));

      world.wires.rewrite = lettingOnlyTheSecondLaneElect(emptied);
      home.forEach(Machine::start);
      emptied.process.input(() -> emptied.process.lane(lanes.get(0)).yieldToOtherHistory());
      var next = epochOf(lanes.get(1), world.runFor(ofSeconds(8)).machine(emptied.id));
      assertNotEquals(lost.get(1), next);
      assertEquals(Epoch.NONE, epochOf(lanes.get(0), emptied));
      world.wires.rewrite = (_, frame, _) -> List.of(frame);
      world.settle().runFor(ofSeconds(5));

      assertNotEquals(lost.get(0), epochOf(lanes.get(0), emptied));
      assertEquals(next, epochOf(lanes.get(1), emptied));
    }
  }

  /** Every other request for a vote is lost, and so is each copy of a first lane for it. */
  private static Wires.Rewrite lettingOnlyTheSecondLaneElect(Machine candidate) {
    return (from, frame, head) -> {
      boolean asksForVote =
          from.service == Service.CONTROL && frame.length > head + 1 && frame[head + 1] == 2;
      boolean isLost =
          asksForVote
              ? frame[head] == 0 || (frame[head] == 1 && from.process.host != candidate)
              : from.service == Service.BULK && from.remote == candidate && isCopy(frame, head);
      return isLost ? List.of() : List.of(frame);
    };
  }

  private static boolean isCopy(byte[] frame, int head) {
    var in = new WireReader(Arrays.copyOfRange(frame, head, frame.length));
    try {
      return RelayCodec.read(in) instanceof RelayMessage.Flow flow && flow.lane().number() == 0;
    } catch (WireReader.Malformed _) {
      return false; // Publishes share the link.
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
