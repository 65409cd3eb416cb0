package lantern.storage.index;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import lantern.base.batch.Packer;
import lantern.base.config.HeapPlan;
import lantern.base.config.HeapPlan.Budget;
import lantern.storage.replay.Replayer;

/**
 * How much of the machine the indexes may use.
 *
 * @param topicsInMemory well before this many, the heads of idle topics go to disk
 * @param filterBytes outside the heap, to tell without a read that a topic is not on disk
 * @param tapBytes uncompressed, that a tap has been given and has not yet taken
 * @param runsBytes of all lanes' runs that are not yet on disk. While the disk keeps up, they take
 *     a fifth of it
 * @param headReadsBytes of requests that wait for an idle topic's head
 * @param threads that apply entries, and again that number and compress events
 * @param dictionaryReachBytes see {@link Packer#DICTIONARY_REACH_BYTES}
 */
public record IndexLimits(
    long keys,
    long topicsInMemory,
    long filterBytes,
    long tapBytes,
    long runsBytes,
    long headReadsBytes,
    Replayer.Limits replay,
    int threads,
    int dictionaryReachBytes) {
  private static final int MAX_THREADS = 8;

  public IndexLimits(long keys, long topicsInMemory, long filterBytes, long tapBytes, int threads) {
    this(
        keys,
        topicsInMemory,
        filterBytes,
        tapBytes,
        Long.MAX_VALUE,
        32 << 20,
        new Replayer.Limits(256 << 20, 16 << 20, 16 << 20),
        threads,
        Packer.DICTIONARY_REACH_BYTES);
  }

  public IndexLimits withDictionaryReach(int bytes) {
    return new IndexLimits(
        keys,
        topicsInMemory,
        filterBytes,
        tapBytes,
        runsBytes,
        headReadsBytes,
        replay,
        threads,
        bytes);
  }

  /** By default the heap is 40% of the memory. Keys and heads get an eighth each, filters 5%. */
  public static IndexLimits ofThisMachine() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return of(HeapPlan.ofThisReplica(), system.getTotalMemorySize());
  }

  static IndexLimits of(HeapPlan plan, long memoryBytes) {
    long heapBytes = plan.heapBytes();
    long tableBytes = Math.clamp((memoryBytes - heapBytes) / 4, heapBytes / 32, heapBytes * 5 / 16);
    long entries = tableBytes / DigestTable.MAX_ENTRY_BYTES;
    return new IndexLimits(
        entries,
        entries,
        tableBytes * 2 / 5,
        plan.bytes(Budget.TAPS) / plan.shards(),
        plan.bytes(Budget.RUNS),
        plan.bytes(Budget.HEAD_READS),
        Replayer.Limits.of(plan),
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREADS),
        Packer.DICTIONARY_REACH_BYTES);
  }
}
