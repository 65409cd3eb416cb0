package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Voters;
import lantern.base.topic.Epoch;
import lantern.slices.message.Electorate;
import lantern.slices.message.SliceConsumer;
import org.junit.jupiter.api.Test;

class VettingTest {
  private static final ReplicaId NEIGHBOUR = new ReplicaId("sydney-2");
  private static final Electorate OF_THREE = new Electorate(3, new Voters(3, 0), new Epoch(7));

  @Test
  void aReplicaUsesANeighbourWhoseFileHasNotYetGrownAndAGatewayDoesNot() {
    assertTrue(new Vetting(new SliceConsumer(true, 2), 16).passes(NEIGHBOUR, OF_THREE));
    assertFalse(new Vetting(new SliceConsumer(false, 2), 16).passes(NEIGHBOUR, OF_THREE));
  }
}
