package lantern.slices.consume;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import lantern.KnownBug;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Voters;
import lantern.base.topic.Epoch;
import lantern.slices.message.Electorate;
import lantern.slices.message.SliceConsumer;
import org.junit.jupiter.api.Test;

class VettingTest {
  private static final List<ReplicaId> SIXTEEN =
      IntStream.rangeClosed(1, 16).mapToObj(n -> new ReplicaId("sydney-" + n)).toList();
  private static final List<ReplicaId> THREE = SIXTEEN.subList(0, 3);
  private static final ReplicaId NEIGHBOUR = THREE.get(1);
  private static final Electorate OF_THREE = new Electorate(3, new Voters(3, 0), new Epoch(7));

  private final Vetting vetting = new Vetting(new SliceConsumer(false, 2), 3);

  private boolean passesAsOlder(ReplicaId id) {
    vetting.hear(id, Electorate.UNKNOWN);
    return vetting.passes(id, Electorate.UNKNOWN, THREE);
  }

  @Test
  void aReplicaUsesANeighbourWhoseFileHasNotYetGrownAndAGatewayDoesNot() {
    assertTrue(new Vetting(new SliceConsumer(true, 2), 16).passes(NEIGHBOUR, OF_THREE, SIXTEEN));
    assertFalse(new Vetting(new SliceConsumer(false, 2), 16).passes(NEIGHBOUR, OF_THREE, SIXTEEN));
  }

  /** An image from before the region grew holds the release of its day. */
  @Test
  void aGatewayThatHearsTheRegionDoesNotTakeAMachineThatSaysNothingOfIt() {
    vetting.believe(OF_THREE);

    assertFalse(passesAsOlder(NEIGHBOUR));
  }

  @Test
  void norDoesOneThatHasJustStarted() {
    assertFalse(passesAsOlder(NEIGHBOUR));
  }

  @Test
  void norOneThatRanThroughTheUpgrade() {
    THREE.forEach(this::passesAsOlder);
    THREE.forEach(id -> vetting.hear(id, OF_THREE));

    assertFalse(passesAsOlder(NEIGHBOUR));
  }

  @Test
  @KnownBug("old-image-beside-old-replicas")
  void norInTheMiddleOfTheUpgrade() {
    vetting.believe(OF_THREE);
    passesAsOlder(THREE.getLast());

    assertFalse(passesAsOlder(NEIGHBOUR));
  }

  @Test
  void aRegionThatGoesBackKeepsItsGateways() {
    vetting.believe(OF_THREE);
    passesAsOlder(NEIGHBOUR);

    assertTrue(passesAsOlder(THREE.getLast()));
    assertTrue(passesAsOlder(NEIGHBOUR));
  }

  @Test
  void aColumnThatIsUpgradedLastKeepsItsGateways() {
    var large = new Vetting(new SliceConsumer(false, 2), 16);
    var column = SIXTEEN.subList(0, 8);
    column.forEach(id -> large.hear(id, Electorate.UNKNOWN));

    assertTrue(large.passes(NEIGHBOUR, Electorate.UNKNOWN, column));
    assertFalse(large.passes(NEIGHBOUR, Electorate.UNKNOWN, SIXTEEN));
  }
}
