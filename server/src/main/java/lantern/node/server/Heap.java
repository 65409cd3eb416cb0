package lantern.node.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import lantern.base.config.HeapPlan;
import lantern.base.config.HeapPlan.Budget;
import lantern.node.replica.CoreBudgets;

/**
 * Grows the heap to its working size while a replica of a large cluster starts. A small heap is
 * collected often, and one that grows under load touches its new pages inside pauses.
 *
 * <p>{@code -Xms} cannot be the default: the JVM refuses to start under a smaller {@code -Xmx}, and
 * takes that much even in a small container. See journal/jvm-settings.md.
 */
public final class Heap {
  private static final long WORKING_BYTES = 1L << 30;

  /** A heap that may never pass this is on a small machine, which has better uses for memory. */
  private static final long SMALL_BYTES = 2L << 30;

  /** A cluster with fewer seldom carries enough to repay the memory, or the time to touch it. */
  private static final int LARGE_CLUSTER = 16;

  /** No collection can begin while a piece is being zeroed. With its header it fills 4 regions. */
  private static final int PIECE_BYTES = (16 << 20) - 64;

  private static final String LEAST_FREE = "MinHeapFreeRatio";

  private Heap() {}

  /** The core is pure, and the plan reads the machine, so the core is given plain numbers. */
  public static CoreBudgets forCore(HeapPlan plan) {
    return new CoreBudgets(
        plan.bytes(Budget.PUBLISHES),
        plan.bytes(Budget.PULL_WINDOWS),
        plan.bytes(Budget.PULL_RESERVE),
        plan.bytes(Budget.ROOMS));
  }

  static void growInBackground(int replicasInCluster) {
    long maxHeapBytes = HeapPlan.ofThisReplica().heapBytes();
    long bytes = bytesToTouch(replicasInCluster, maxHeapBytes);
    if (bytes > 0) Thread.ofPlatform().name("heap").daemon().start(() -> touch(bytes));
    else if (maxHeapBytes > SMALL_BYTES) growWithUse();
  }

  /**
   * By default G1 lets what is live fill so much of a small heap that it marks it every few
   * seconds. That takes a core from delivery each time. See journal/the-port-and-its-floor.md. An
   * operator's own bounds on free space are kept.
   */
  private static void growWithUse() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (options.getVMOption(LEAST_FREE).getOrigin() == VMOption.Origin.DEFAULT
        && options.getVMOption("MaxHeapFreeRatio").getValue().equals("100"))
      options.setVMOption(LEAST_FREE, "65");
  }

  static long bytesToTouch(int replicasInCluster, long maxHeapBytes) {
    if (replicasInCluster < LARGE_CLUSTER) return 0;
    return Math.clamp(maxHeapBytes - SMALL_BYTES, 0, WORKING_BYTES);
  }

  /** The next collection frees the pieces, and jvm.options keeps their pages in the heap. */
  private static void touch(long bytes) {
    var pieces = new ArrayList<byte[]>();
    try {
      for (long left = bytes; left >= PIECE_BYTES; left -= PIECE_BYTES) {
        pieces.add(new byte[PIECE_BYTES]);
      }
    } finally {
      Reference.reachabilityFence(pieces);
    }
  }
}
