package lantern.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.cluster.LaneId;
import lantern.cluster.Region;
import lantern.cluster.ReplicaId;
import lantern.log.Entry;
import lantern.relay.LaneStatus.Claim;
import lantern.relay.LaneStatus.Fitness;
import org.junit.jupiter.api.Test;

class DutyTest {
  private static final ReplicaId SELF = new ReplicaId("sydney-1");

  private final Duty duty = new Duty(0);

  @Test
  void aPullerThatGetsWellJustAfterResigningLeavesTheLaneToItsSuccessor() {
    assertEquals(Claim.PULLER, review(Fitness.FIT, Claim.NONE));
    assertEquals(Claim.PULLER, review(Fitness.SICK, Claim.READY));
    assertEquals(Claim.NONE, review(Fitness.SICK, Claim.READY));

    assertEquals(Claim.NONE, review(Fitness.FIT, Claim.READY));

    assertEquals(Claim.PULLER, review(Fitness.FIT, Claim.NONE), "unless that one stands down");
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
            false);
    var neighbour =
        new Peer(null, new Peer.Rank(true, Fitness.FIT, 1, new ReplicaId("sydney-2")), status);
    duty.review(
        new Peer.Rank(true, own, 0, SELF),
        new Peers(SELF, List.of(neighbour)),
        true,
        false,
        _ -> false,
        0);
    return duty.claim();
  }
}
