package lantern.replication.health;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import lantern.base.cluster.ReplicaId;
import org.junit.jupiter.api.Test;

final class PlacementTest {
  private static final ReplicaId SELF = new ReplicaId("lisbon-1");
  private static final ReplicaId IDLE = new ReplicaId("lisbon-2");

  @Test
  void onceDutiesHaveSettledALaneGoesToAnIdleReplicaThatItDoesNotPrefer() {
    var placement = new Placement(SELF, new Neighbours(SELF, List.of(IDLE)), new Chokes(1, 0), 0);
    var order = List.of(SELF, IDLE);
    placement.setLanesLed(3);
    placement.tick(0);

    assertEquals(
        Optional.empty(), placement.betterLeader(0, order, IDLE::equals, SECONDS.toNanos(1)));
    assertEquals(
        Optional.of(IDLE), placement.betterLeader(0, order, IDLE::equals, SECONDS.toNanos(3)));
  }
}
