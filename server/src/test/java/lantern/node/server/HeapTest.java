package lantern.node.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class HeapTest {
  private static final long MIB = 1 << 20;

  @Test
  void aSmallHeapIsLeftToGrowByItself() {
    assertEquals(0, Heap.bytesToTouch(40, 205 * MIB));
    assertEquals(0, Heap.bytesToTouch(40, 2048 * MIB));
  }

  @Test
  void soIsAnyHeapInASmallCluster() {
    assertEquals(0, Heap.bytesToTouch(15, 3277 * MIB));
  }

  @Test
  void aLargeHeapStartsAtOneGibibyteHoweverLargeItMayGrow() {
    assertEquals(1024 * MIB, Heap.bytesToTouch(40, 3277 * MIB));
    assertEquals(1024 * MIB, Heap.bytesToTouch(40, 30_000 * MIB));
  }
}
