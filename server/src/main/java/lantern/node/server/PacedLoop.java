package lantern.node.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.locks.LockSupport;
import lantern.base.peer.Metronome;
import lantern.node.net.RestingLoop;
import lantern.node.net.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that, under load, naps where no socket can wake it. Waking and flushing cost more
 * than a message does, so messages wait in the kernel for company.
 */
final class PacedLoop extends SingleThreadIoEventLoop implements RestingLoop {
  private static final long PACE_NANOS = MICROSECONDS.toNanos(700);

  /** Sockets are read at least this often, so that no flood of tasks can hide a neighbour. */
  private static final long TASKS_MAX_MILLIS = 2;

  /** So many may follow each other with no nap, which is all that a lone publish needs. */
  private static final int ROUNDS_AT_ONCE = 16;

  private long restUntilNanos = Long.MIN_VALUE;
  private boolean hasRead = true;
  private long spentUntilNanos = System.nanoTime();
  private volatile @Nullable Thread resting;

  PacedLoop(String name) {
    super(
        null,
        new DefaultThreadFactory(name, true),
        Sockets.ioHandler(),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASKS_MAX_MILLIS);
  }

  /**
   * Reads no socket until then, though tasks and timers still run. No rest is prolonged, so sockets
   * are read between any two. Call it on the loop.
   */
  void restUntil(long nanos) {
    restUntilNanos = hasRead ? nanos : Math.min(nanos, restUntilNanos);
    hasRead = false;
  }

  @Override
  public void skipRest() {
    restUntil(Long.MIN_VALUE);
  }

  /** Has a task that was just handed over run without waiting for a rest to end. */
  void rouse() {
    LockSupport.unpark(resting);
  }

  @Override
  protected int runIo() {
    long nowNanos = System.nanoTime();
    if (nowNanos < restUntilNanos) {
      rest(restUntilNanos - nowNanos);
      nowNanos = System.nanoTime();
      if (nowNanos < restUntilNanos && !isShuttingDown()) return 0;
    }
    hasRead = true;
    spentUntilNanos =
        Math.clamp(spentUntilNanos, nowNanos - ROUNDS_AT_ONCE * PACE_NANOS, nowNanos) + PACE_NANOS;
    // No task ends this nap, or each finished fsync and each worker would have a turn to itself.
    if (spentUntilNanos > nowNanos)
      LockSupport.parkNanos(Metronome.next(PACE_NANOS, nowNanos) - nowNanos);
    return super.runIo();
  }

  private void rest(long nanos) {
    // In this order, a task either is seen here or ends the rest.
    resting = Thread.currentThread();
    if (!hasTasks()) LockSupport.parkNanos(Math.min(nanos, deadlineNanos() - ticker().nanoTime()));
    resting = null;
  }
}
