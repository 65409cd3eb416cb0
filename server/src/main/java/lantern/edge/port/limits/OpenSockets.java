package lantern.edge.port.limits;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import lantern.base.meter.Usage;

/**
 * Counts the port's sockets, and keeps them from taking the files that disks and peers need. Safe
 * on any thread, though only one may accept.
 */
public final class OpenSockets {
  /** Telling a client to come back later takes a socket too. Past these, accepting pauses. */
  private static final int SURPLUS = 200;

  /** For what the rest of the process may open before the next count. */
  private static final int FILES_KEPT_FREE = 300;

  private static final long COUNT_EVERY_NANOS = SECONDS.toNanos(1);

  private final AtomicLong open = new AtomicLong();
  private final long plannedMax;
  private final LongSupplier fitInHeap;
  private volatile long max;
  private long countedNanos = System.nanoTime() - COUNT_EVERY_NANOS;

  /**
   * @param fitInHeap how many the heap has room for, beside what their clients keep
   */
  OpenSockets(long max, LongSupplier fitInHeap) {
    this.fitInHeap = fitInHeap;
    this.plannedMax = max;
    this.max = max;
  }

  public void accepted() {
    open.incrementAndGet();
    review();
  }

  public void closed() {
    open.decrementAndGet();
  }

  /** Counting files takes milliseconds, so it is done elsewhere, and only when it may matter. */
  public void review() {
    if (!areScarce() || System.nanoTime() - countedNanos < COUNT_EVERY_NANOS) return;
    countedNanos = System.nanoTime();
    GlobalEventExecutor.INSTANCE.execute(this::countFiles);
  }

  public long count() {
    return open.get();
  }

  public boolean areScarce() {
    return open.get() >= maxNow() * 3 / 4;
  }

  public boolean areTooMany() {
    return open.get() > maxNow();
  }

  public boolean areAtCeiling() {
    return open.get() >= maxNow() + SURPLUS;
  }

  Usage usage() {
    return new Usage("sockets", open.get(), max);
  }

  private long maxNow() {
    return Math.min(max, fitInHeap.getAsLong());
  }

  private void countFiles() {
    if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix)) {
      return;
    }
    long before = open.get();
    long files = unix.getOpenFileDescriptorCount();
    long others = files - Math.max(before, open.get());
    long room = unix.getMaxFileDescriptorCount() - others - FILES_KEPT_FREE - SURPLUS;
    max = Math.clamp(room, 0, plannedMax);
  }
}
