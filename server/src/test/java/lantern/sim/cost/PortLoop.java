package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * One of the port's threads, in the order of Netty's event loop. It reads a few sockets and takes
 * up the timers that are due. Then it runs tasks, new ones too, until none is left or a second has
 * passed.
 */
final class PortLoop {
  private static final int SOCKETS_AT_A_TIME = 32;
  private static final long TASKS_MAX_NANOS = SECONDS.toNanos(1);

  private final Processor processor;
  private final PaidThread thread;
  private final BooleanSupplier hasEnded;
  private final Queue<Runnable> sockets = new ArrayDeque<>();
  private final Queue<Runnable> dueTimers = new ArrayDeque<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long tasksUntilNanos;
  private boolean isAwake;
  private boolean isBehind;

  PortLoop(Processor processor, BooleanSupplier hasEnded) {
    this.processor = processor;
    this.thread = processor.newThread("port");
    this.hasEnded = hasEnded;
  }

  void read(Runnable socket) {
    add(sockets, socket);
  }

  void execute(Runnable task) {
    add(tasks, task);
  }

  void schedule(long delayNanos, Runnable task) {
    if (delayNanos <= 0) add(dueTimers, task);
    else processor.time.after(delayNanos, () -> add(dueTimers, task));
  }

  /** Whether its last poll left sockets unread. */
  boolean isBehind() {
    return isBehind;
  }

  private void add(Queue<Runnable> queue, Runnable step) {
    queue.add(step);
    if (!isAwake) thread.post(this::step);
    isAwake = true;
  }

  private void step() {
    if (hasEnded.getAsBoolean()) return;
    processor.charge(Price.PORT_STEP, 1);
    if (!tasks.isEmpty() && processor.time.nowNanos() < tasksUntilNanos) tasks.remove().run();
    else poll();
    processor.afterPaying(this::goOn);
  }

  private void poll() {
    isBehind = sockets.size() >= SOCKETS_AT_A_TIME;
    for (int i = 0; i < SOCKETS_AT_A_TIME && !sockets.isEmpty(); i++) sockets.remove().run();
    processor.afterPaying(
        () -> {
          while (!dueTimers.isEmpty()) tasks.add(dueTimers.remove());
          tasksUntilNanos = processor.time.nowNanos() + TASKS_MAX_NANOS;
        });
  }

  private void goOn() {
    if (tasks.isEmpty()) tasksUntilNanos = 0;
    isAwake = !(tasks.isEmpty() && sockets.isEmpty() && dueTimers.isEmpty());
    if (isAwake) thread.post(this::step);
  }
}
