package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.config.HeapPlan;
import org.junit.jupiter.api.Test;

class GatewayThreadsTest {
  @Test
  void fortyGatewaysPagesFitTheirBudgetAndAFewAreNotHeldBackOnALargeHeap() {
    var small = HeapPlan.ofReplica(256 << 20, 2);
    assertTrue(
        40 * GatewayThreads.pageBudgetBytes(small, 40)
            <= small.bytes(HeapPlan.Budget.SERVED_READS));
    assertEquals(8 << 20, GatewayThreads.pageBudgetBytes(HeapPlan.ofReplica(3L << 30, 2), 4));
    assertTrue(GatewayThreads.pageBudgetBytes(HeapPlan.ofReplica(3L << 30, 2), 40) > 1_600 << 10);
  }
}
