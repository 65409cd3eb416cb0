package lantern.sim;

import static lantern.sim.Feeds.LISBON;
import static lantern.sim.Feeds.VIRGINIA;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.replication.relay.Inspection;
import org.junit.jupiter.api.Test;

class SmallHeapTest {
  private static final int HEAP_BYTES = 4 << 20;

  @Test
  void whatWaitsForAHungDiskFitsTheHeap() {
    var feeds = new Feeds(Settings.of(1, 1).withLanes(8), LISBON, VIRGINIA);
    try (var world = feeds.world) {
      var taker = world.in(VIRGINIA).getFirst();
      world.heapBytes = HEAP_BYTES;
      taker.kill();
      world.settle();
      feeds.load(1_000_000);

      var mend = taker.hangDisk();
      long mostBytes = 0;
      for (int second = 0; second < 12; second++) {
        feeds.run(1);
        mostBytes =
            Math.max(
                mostBytes, Inspection.heldBytes(RelayJudge.relay(taker), world.topology.lanes()));
      }
      assertTrue(mostBytes > 0 && mostBytes < HEAP_BYTES / 2, mostBytes + " bytes waited");

      mend.run();
      world.runUntil("it is live", () -> feeds.lagMillis(taker) < 1000);
      assertEquals(0, world.relayJudge.secondCopies());
    }
  }
}
