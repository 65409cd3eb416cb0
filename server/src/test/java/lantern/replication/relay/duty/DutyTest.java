package lantern.replication.relay.duty;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.replication.history.Lineage;
import lantern.replication.relay.message.Bequest;
import lantern.replication.relay.message.LaneStatus;
import lantern.replication.relay.message.LaneStatus.Claim;
import lantern.replication.relay.message.LaneStatus.Fitness;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanMessage;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;
import org.junit.jupiter.api.Test;

class DutyTest {
  private static final ReplicaId SELF = new ReplicaId("sydney-1");

  private final Duty duty = new Duty(0, false);
  private Bequest bequest;
  private boolean isPulling;
  private long nowNanos;

  @Test
  void aPullerThatGetsWellJustAfterResigningLeavesTheLaneToItsSuccessor() {
    assertEquals(Claim.PULLER, review(Fitness.FIT, Claim.NONE));
    assertEquals(Claim.PULLER, review(Fitness.SICK, Claim.READY));
    assertEquals(Claim.NONE, review(Fitness.SICK, Claim.READY));

    assertEquals(Claim.NONE, review(Fitness.FIT, Claim.READY));
    nowNanos += RelayTiming.POLL_NANOS;
    assertEquals(Claim.NONE, review(Fitness.FIT, Claim.READY), "even once its health is known");

    assertEquals(Claim.PULLER, review(Fitness.FIT, Claim.NONE), "unless that one stands down");
  }

  /** Its neighbour has yet to hear that, and takes the lane itself. */
  @Test
  void aReplicaThatHasJustGotWellDoesNotTakeAFreeLaneAtOnce() {
    assertEquals(Claim.NONE, review(Fitness.UNFED, Claim.NONE));

    assertEquals(Claim.NONE, review(Fitness.FIT, Claim.NONE));

    nowNanos += RelayTiming.POLL_NANOS;
    assertEquals(Claim.PULLER, review(Fitness.FIT, Claim.NONE));
  }

  @Test
  void itLeavesALaneToTheHeirThatThePullerHasNamed() {
    bequest = new Bequest(new ReplicaId("sydney-3"), new ReplicaId("lisbon-1"), 1);

    for (int i = 0; i < 20; i++, nowNanos += RelayTiming.POLL_NANOS)
      assertEquals(Claim.NONE, review(Fitness.FIT, Claim.PULLER));
  }

  @Test
  void anHeirThatHasSubscribedTakesTheLaneThoughItHasFallenSick() {
    bequest = new Bequest(SELF, new ReplicaId("lisbon-1"), 1);
    review(Fitness.FIT, Claim.PULLER);
    nowNanos += RelayTiming.LEASE_NANOS;
    assertEquals(Claim.READY, review(Fitness.FIT, Claim.PULLER));
    isPulling = true;

    assertEquals(Claim.READY, review(Fitness.SICK, Claim.PULLER));
    assertEquals(Claim.PULLER, review(Fitness.SICK, Claim.NONE));
  }

  /** This replica is first in turn, and its only neighbour is fit. */
  private Claim review(Fitness own, Claim neighbours) {
    var lane = new LaneId(new Region("lisbon"), 0);
    var status =
        new LaneStatus(
            lane,
            Entry.NONE.logId(),
            Fitness.FIT,
            true,
            1,
            neighbours,
            null,
            false,
            List.of(),
            null,
            false,
            0,
            WanMessage.Path.NONE,
            false,
            Lineage.NONE,
            bequest);
    var neighbour =
        new Peer(null, new Peer.Rank(true, Fitness.FIT, 1, new ReplicaId("sydney-2")), status);
    duty.review(
        new Peer.Rank(true, own, 0, SELF),
        new Peers(SELF, List.of(neighbour)),
        true,
        isPulling,
        _ -> false,
        nowNanos);
    return duty.claim();
  }
}
