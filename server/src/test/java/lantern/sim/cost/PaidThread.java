package lantern.sim.cost;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * A thread of a {@link Processor}. A job's code runs in an instant, when the thread first has a
 * core for it. The thread then keeps or awaits a core until the job's prices are paid, and only
 * then are its messages sent and other threads woken.
 */
public final class PaidThread {
  final String name;
  final Queue<Runnable> jobs = new ArrayDeque<>();

  /** What the job under way leaves until it is paid for. */
  final List<Runnable> effects = new ArrayList<>();

  /** The sockets that it has written to. */
  final Set<Object> written = new HashSet<>();

  long owedNanos;
  long usedNanos;

  /** How long it has waited for a core in all, and since when it waits now. */
  long queuedNanos;

  long queuedAtNanos;

  /** Its processor time as the scheduler counts it, while it is awake. */
  long virtualNanos;

  /** How far that was behind the others' when it fell asleep. */
  long creditNanos;

  boolean isAsleep = true;
  boolean hasJustWoken;

  private final Processor processor;

  PaidThread(Processor processor, String name) {
    this.processor = processor;
    this.name = name;
  }

  public void post(Runnable job) {
    processor.afterPaying(
        () -> {
          jobs.add(job);
          if (isAsleep) processor.wake(this);
        });
  }
}
