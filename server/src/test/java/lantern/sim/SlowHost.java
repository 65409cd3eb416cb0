package lantern.sim;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * A machine whose processors are shared with other work. Its process runs for a quarter of the
 * time, in short slices, and each of its workers waits again for every task. It never pauses for
 * long, and never gets better.
 */
public final class SlowHost {
  private static final int OFF_FOR_EACH_ON = 3;
  private static final long STEP_NANOS = Duration.ofMillis(10).toNanos();

  private final Machine machine;
  private final LongSupplier waitNanos;
  private final boolean isOwnDoing;
  private Runnable speedUpWorkers = () -> {};
  private boolean isOver;

  private SlowHost(Machine machine, LongSupplier waitNanos, boolean isOwnDoing) {
    this.isOwnDoing = isOwnDoing;
    this.machine = machine;
    this.waitNanos = waitNanos;
  }

  /** Any thread waits up to so long for a processor, until the result is run. */
  public static Runnable begin(Machine machine, Duration wait) {
    return begin(machine, wait::toNanos);
  }

  /** The same, with a wait that may change. */
  public static Runnable begin(Machine machine, LongSupplier waitNanos) {
    return new SlowHost(machine, waitNanos, false).begin();
  }

  /** The same waits, but the other work is the process's own: its duties, or its compiler. */
  public static Runnable busy(Machine machine, LongSupplier waitNanos) {
    return new SlowHost(machine, waitNanos, true).begin();
  }

  /**
   * A hypervisor takes this share of the host's time, all from processors that the process is not
   * on. So only the kernel's count shows it.
   */
  public static Runnable steal(Machine machine, double share) {
    return each(machine, () -> machine.use.stolenNanos += (long) (share * STEP_NANOS));
  }

  /** The kernel counts the process as busy, and its core thread as behind its own other threads. */
  public static Runnable crowd(Machine machine) {
    return each(
        machine,
        () -> {
          machine.use.otherThreadsNanos += STEP_NANOS * 4 / 5;
          machine.use.queuedNanos += STEP_NANOS * 3 / 5;
        });
  }

  private static Runnable each(Machine machine, Runnable step) {
    var isOver = new AtomicBoolean();
    repeat(machine, step, isOver);
    return () -> isOver.set(true);
  }

  private static void repeat(Machine machine, Runnable step, AtomicBoolean isOver) {
    if (isOver.get()) return;
    step.run();
    machine.world.time.after(STEP_NANOS, () -> repeat(machine, step, isOver));
  }

  private Runnable begin() {
    deschedule();
    return () -> isOver = true;
  }

  private void deschedule() {
    speedUpWorkers.run();
    if (isOver) return;
    var time = machine.world.time;
    long mostNanos = waitNanos.getAsLong();
    speedUpWorkers = machine.slowThreads(mostNanos);
    long offNanos = machine.world.random.nextLong(mostNanos / 2, mostNanos);
    if (isOwnDoing) machine.use.otherThreadsNanos += offNanos + offNanos / OFF_FOR_EACH_ON;
    if (machine.process instanceof Instance process) {
      process.pause();
      time.after(offNanos, process::resume);
    }
    time.after(offNanos + offNanos / OFF_FOR_EACH_ON, this::deschedule);
  }
}
