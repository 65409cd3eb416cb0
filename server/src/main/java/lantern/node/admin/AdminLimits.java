package lantern.node.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import lantern.edge.port.limits.HeldInput;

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

  /** Twice the views of the cluster that may wait at once, since each asks this port too. */
  private static final int AT_WORK = 32;

  final HeldInput input = new HeldInput(INPUT_BYTES);
  final HeldInput unsent = new HeldInput(UNSENT_BYTES);

  /** Its queue has at most one request of each open connection. */
  final ThreadPoolExecutor workers =
      new ThreadPoolExecutor(
          AT_WORK,
          AT_WORK,
          0,
          SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofVirtual().name("admin").factory());
}
