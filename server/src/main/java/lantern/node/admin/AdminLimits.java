package lantern.node.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import lantern.edge.port.limits.HeldInput;
import lantern.edge.port.protocol.RequestHeads;

/**
 * What an admin port's connections share. The sizes are fixed, and so come out of the part of the
 * heap that has no plan.
 */
final class AdminLimits {
  static final int CONNECTIONS = 256;

  /** Of a connection's requests, and again of its reply, which no budget counts. */
  static final int FREE_BYTES = 4 * 1024;

  /** Outside the heap. */
  static final int UNSENT_BYTES = 16 << 20;

  /** One connection's longest pipeline fits. */
  private static final int INPUT_BYTES = 2 << 20;

  private static final Set<String> PROBES = Set.of("/", "/healthz", "/readyz", "/stopz", "/votez");

  final HeldInput input = new HeldInput(INPUT_BYTES);
  final HeldInput unsent = new HeldInput(UNSENT_BYTES);

  private final ThreadPoolExecutor forProbes = workers(32);
  private final ThreadPoolExecutor forDisk = workers(16);

  /** Twice the views of the cluster that may wait at once, since each asks this port too. */
  private final ThreadPoolExecutor forOthers = workers(32);

  /**
   * A probe waits only behind probes, and nothing else waits behind a disk that hangs. The lines
   * have at most one request of each open connection.
   */
  ThreadPoolExecutor workersFor(String target, int heapBytes) {
    String path = RequestHeads.pathOf(target);
    if (PROBES.contains(path) && heapBytes <= FREE_BYTES) return forProbes;
    return path.equals("/v1/topic") ? forDisk : forOthers;
  }

  void stop() {
    List.of(forProbes, forDisk, forOthers).forEach(ThreadPoolExecutor::shutdownNow);
  }

  private static ThreadPoolExecutor workers(int count) {
    var threads = Thread.ofVirtual().name("admin").factory();
    return new ThreadPoolExecutor(count, count, 0, SECONDS, new LinkedBlockingQueue<>(), threads);
  }
}
