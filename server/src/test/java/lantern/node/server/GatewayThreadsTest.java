package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class GatewayThreadsTest {
  @Test
  void fortyGatewaysPagesTakeAnEighthOfASmallHeapAndAreNotHeldBackOnALargeOne() {
    assertTrue(40 * GatewayThreads.pageBudgetBytes(256 << 20, 40) <= 32 << 20);
    assertEquals(8 << 20, GatewayThreads.pageBudgetBytes(3L << 30, 40));
  }
}
