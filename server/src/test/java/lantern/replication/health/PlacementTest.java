package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.replication.health.HealthBeat.State;
import org.junit.jupiter.api.Test;

final class PlacementTest {
  private static final ReplicaId SELF = new ReplicaId("lisbon-1");
  private static final ReplicaId IDLE = new ReplicaId("lisbon-2");

  @Test
  void anIdleReplicaRelievesLeadersOneLaneAtATime() {
    var leader = new ReplicaId("lisbon-3");
    var neighbours = new Neighbours(SELF, List.of(leader));
    var load = new HealthBeat.Load(1, 0);
    neighbours.said(
        leader,
        new HealthBeat(false, State.WELL, 3, Waits.NONE, 0, load, Allotment.UNTOLD, 0),
        false);
    var placement = new Placement(SELF, neighbours, new Chokes(1, 0), () -> true, 0);
    var home = new Region("oregon");

    assertTrue(placement.mayTake(new LaneId(home, 0), leader, 0));
    assertFalse(placement.mayTake(new LaneId(home, 4), leader, 0));
    assertTrue(placement.mayTake(new LaneId(home, 4), leader, SECONDS.toNanos(1)));
  }

  /** The figures are those of real replicas, in ms of each second. */
  @Test
  void aShortageGoesByTheNeighboursAndEndsWellBelowWhereItBegan() {
    var neighbours = new Neighbours(SELF, List.of(IDLE));
    var given = new Allotment(0, 0, MILLISECONDS.toNanos(260), 0);
    var load = new HealthBeat.Load(0, 0);
    neighbours.said(
        IDLE, new HealthBeat(false, State.WELL, 0, Waits.NONE, 0, load, given, 0), false);
    neighbours.setHeard(IDLE, true);
    var placement = new Placement(SELF, neighbours, new Chokes(1, 0), () -> true, 0);

    var reluctances = new ArrayList<Integer>();
    for (int millis : List.of(350, 470, 350, 300)) {
      placement.noteDelay(MILLISECONDS.toNanos(millis));
      reluctances.add(placement.reluctance(false));
    }

    assertEquals(List.of(0, 1, 1, 0), reluctances);
  }

  @Test
  void aPullerThatIsShortIsRelievedOnlyByOneThatWaitsFarLess() {
    var delays = Map.of("lisbon-2", 230, "lisbon-3", 230, "lisbon-4", 400);
    var neighbours = new Neighbours(SELF, delays.keySet().stream().map(ReplicaId::new).toList());
    for (var id : neighbours.ids()) {
      var given = new Allotment(0, 0, MILLISECONDS.toNanos(delays.get(id.name())), 0);
      var load = new HealthBeat.Load(0, 0);
      neighbours.said(
          id, new HealthBeat(false, State.WELL, 1, Waits.NONE, 0, load, given, 0), false);
      neighbours.setHeard(id, true);
    }
    var placement = new Placement(SELF, neighbours, new Chokes(3, 0), () -> true, 0);
    var lane = new LaneId(new Region("oregon"), 0);
    var puller = new ReplicaId("lisbon-4");

    placement.noteDelay(MILLISECONDS.toNanos(330));
    assertFalse(placement.mayTake(lane, puller, 0));
    placement.noteDelay(MILLISECONDS.toNanos(180));
    assertTrue(placement.mayTake(lane, puller, 0));
  }

  @Test
  void onceDutiesHaveSettledALaneGoesToAnIdleReplicaThatItDoesNotPrefer() {
    var placement =
        new Placement(SELF, new Neighbours(SELF, List.of(IDLE)), new Chokes(1, 0), () -> false, 0);
    var order = List.of(SELF, IDLE);
    placement.setLanesLed(3);
    placement.tick(0);

    assertEquals(
        Optional.empty(), placement.betterLeader(0, order, IDLE::equals, SECONDS.toNanos(1)));
    assertEquals(
        Optional.of(IDLE), placement.betterLeader(0, order, IDLE::equals, SECONDS.toNanos(3)));
  }
}
