package lantern.slices;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.KnownBug;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Voters;
import lantern.base.topic.Epoch;
import org.junit.jupiter.api.Test;

class VettingTest {
  private static final ReplicaId NEIGHBOUR = new ReplicaId("sydney-2");
  private static final Electorate OF_THREE = new Electorate(3, new Voters(3, 0), new Epoch(7));

  @Test
  void aReplicaUsesANeighbourWhoseFileHasNotYetGrownAndAGatewayDoesNot() {
    assertTrue(new Vetting(new Taker(true, 2), 16).passes(NEIGHBOUR, OF_THREE));
    assertFalse(new Vetting(new Taker(false, 2), 16).passes(NEIGHBOUR, OF_THREE));
  }

  /** An image from before the region grew holds the release of its day. */
  @Test
  @KnownBug("old-image-with-old-binary")
  void aGatewayThatHearsTheRegionDoesNotTakeAMachineThatSaysNothingOfIt() {
    var vetting = new Vetting(new Taker(false, 2), 3);
    vetting.believe(OF_THREE);

    assertFalse(vetting.passes(NEIGHBOUR, Electorate.UNKNOWN));
  }
}
