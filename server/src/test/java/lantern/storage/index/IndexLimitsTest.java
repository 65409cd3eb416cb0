package lantern.storage.index;

import static org.junit.jupiter.api.Assertions.assertTrue;

import lantern.base.config.HeapPlan;
import org.junit.jupiter.api.Test;

final class IndexLimitsTest {
  private static final long MEMORY_BYTES = 8L << 30;

  @Test
  void aFullSizeReplicaHasFiltersForAQuarterOfABillionIdleTopics() {
    long topics = withHeap(40).filterBytes() / BloomFilter.BYTES * HeadsFile.BLOCK_HEADS;

    assertTrue(topics > 250_000_000, "it has them for " + topics);
  }

  @Test
  void tablesAndFiltersLeaveTwoFifthsOfWhatTheHeapDoes() {
    for (int percent = 10; percent <= 85; percent += 5) {
      var limits = withHeap(percent);
      long bytes =
          (limits.keys() + limits.topicsInMemory()) * DigestTable.MAX_ENTRY_BYTES
              + limits.filterBytes();

      assertTrue(bytes <= 0.6 * MEMORY_BYTES * (100 - percent) / 100, "with a heap of " + percent);
    }
  }

  private static IndexLimits withHeap(int percent) {
    return IndexLimits.of(HeapPlan.ofReplica(MEMORY_BYTES * percent / 100, 2), MEMORY_BYTES);
  }
}
