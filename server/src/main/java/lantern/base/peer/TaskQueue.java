package lantern.base.peer;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;

/**
 * Takes work for a core from other threads. After a quiet spell the first step wakes the core.
 * While steps keep coming it collects them on a timer, so that they share its turns and its writes.
 */
public final class TaskQueue {
  /** So that a flood of steps cannot keep the core from its links. */
  private static final int MAX_STEPS_PER_TURN = 4096;

  private final Queue<LongConsumer> steps = new ConcurrentLinkedQueue<>();
  private final Runnable wake;
  private final long pollNanos;
  private volatile boolean isPolled;

  public TaskQueue(Runnable wake, long pollNanos) {
    this.wake = wake;
    this.pollNanos = pollNanos;
  }

  /** Safe on any thread. The step is later run on the core's, and given the time. */
  public void add(LongConsumer step) {
    steps.add(step);
    if (!isPolled) wake.run();
  }

  /** Asks for a turn, from any thread. */
  public void nudge() {
    add(_ -> {});
  }

  /** Runs steps that wait. Returns how soon it must be called again, unless woken. */
  public long drain(long nowNanos) {
    isPolled = !steps.isEmpty();
    for (int i = 0; i < MAX_STEPS_PER_TURN; i++) {
      var step = steps.poll();
      if (step == null) return isPolled ? pollNanos : Long.MAX_VALUE;
      step.accept(nowNanos);
    }
    return 0;
  }
}
