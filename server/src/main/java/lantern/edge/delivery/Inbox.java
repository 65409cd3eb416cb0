package lantern.edge.delivery;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;

/**
 * The one door through which other threads reach a {@link Delivery}. Its owner may be away for
 * long, so whoever adds a step first counts the memory that it holds.
 */
final class Inbox {
  private final Queue<LongConsumer> steps = new ConcurrentLinkedQueue<>();
  private final Runnable wake;

  Inbox(Runnable wake) {
    this.wake = wake;
  }

  /** Safe on any thread. The step is later run on the owner's, and given the time. */
  void add(LongConsumer step) {
    steps.add(step);
    wake.run();
  }

  void drain(long nowNanos) {
    for (LongConsumer step; (step = steps.poll()) != null; ) step.accept(nowNanos);
  }
}
