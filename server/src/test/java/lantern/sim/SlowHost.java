package lantern.sim;

import java.time.Duration;

/**
 * A machine whose processors are shared with other work. Its process runs for a quarter of the
 * time, in short slices, and each of its workers waits again for every task. It never pauses for
 * long, and never gets better.
 */
final class SlowHost {
  private static final int OFF_FOR_EACH_ON = 3;

  private final Machine machine;
  private final long waitNanos;
  private boolean isOver;

  private SlowHost(Machine machine, long waitNanos) {
    this.machine = machine;
    this.waitNanos = waitNanos;
  }

  /** Any thread waits up to so long for a processor, until the result is run. */
  static Runnable begin(Machine machine, Duration wait) {
    var host = new SlowHost(machine, wait.toNanos());
    Runnable speedUpWorkers = machine.slowThreads(wait.toNanos());
    host.deschedule();
    return () -> {
      host.isOver = true;
      speedUpWorkers.run();
    };
  }

  private void deschedule() {
    if (isOver) return;
    var time = machine.world.time;
    long offNanos = machine.world.random.nextLong(waitNanos / 2, waitNanos);
    if (machine.process instanceof Instance process) {
      process.pause();
      time.after(offNanos, process::resume);
    }
    time.after(offNanos + offNanos / OFF_FOR_EACH_ON, this::deschedule);
  }
}
