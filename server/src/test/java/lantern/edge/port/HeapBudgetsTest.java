package lantern.edge.port;

import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.KnownBug;
import lantern.edge.port.limits.PortLimits;
import lantern.storage.index.IndexLimits;
import org.junit.jupiter.api.Test;

class HeapBudgetsTest {
  private static final long HEAP_BYTES = 512 << 20;

  /** The logs, the relay, replays and gateways have budgets of their own on top of these. */
  @Test
  @KnownBug("budgets-have-no-total")
  void thePortsAndTheIndexesFitInTheHeapTogether() {
    var port = PortLimits.of(8, HEAP_BYTES, 1_000_000, false);
    var index = IndexLimits.forHeap(HEAP_BYTES);

    long bytes =
        port.clientBytes()
            + port.publishBytes()
            + port.historyBytes()
            + port.shards() * port.tailsBytes()
            + index.filterBytes()
            + index.runsBytes();

    assertTrue(bytes <= HEAP_BYTES, "they may take " + (bytes >> 20) + " MiB");
  }
}
