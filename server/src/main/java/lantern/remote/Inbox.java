package lantern.remote;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;

/**
 * Takes work for a core from other threads. After a quiet spell the first step wakes the core.
 * While steps keep coming it collects them on a timer, so that they share its turns and its writes.
 */
final class Inbox {
  private final Queue<LongConsumer> steps = new ConcurrentLinkedQueue<>();
  private final Runnable wake;
  private final long pollNanos;
  private volatile boolean isPolled;

  Inbox(Runnable wake, long pollNanos) {
    this.wake = wake;
    this.pollNanos = pollNanos;
  }

  /** Safe on any thread. The step is later run on the core's, and given the time. */
  void add(LongConsumer step) {
    steps.add(step);
    if (!isPolled) wake.run();
  }

  /** Runs the steps that wait. Returns how soon it must be called again, unless woken. */
  long drain(long nowNanos) {
    isPolled = !steps.isEmpty();
    for (LongConsumer step; (step = steps.poll()) != null; ) step.accept(nowNanos);
    return isPolled ? pollNanos : Long.MAX_VALUE;
  }
}
