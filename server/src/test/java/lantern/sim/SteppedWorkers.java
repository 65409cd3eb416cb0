package lantern.sim;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import lantern.sim.cost.PaidThread;
import lantern.sim.cost.Price;
import lantern.storage.disk.FaultyVolume;
import lantern.storage.disk.SerialExecutor;
import lantern.storage.disk.Workers;

/**
 * A process's worker threads, as steps in simulated time. A task stops inside each sync and
 * deletion for as long as the disk takes, so the core, the other workers and faults all come
 * between its steps. The time of its reads and writes is taken before its thread's next task.
 */
final class SteppedWorkers implements Workers, FaultyVolume.Device {
  /** A deletion takes this fraction of a sync, so a slow disk is slow at both. */
  private static final int SYNC_TO_DELETION = 8;

  private final Instance process;
  private final Machine machine;
  private final World world;
  private final RandomGenerator random;
  private Stepped running;

  /** Until then the disk takes no time, and the main thread may use it. */
  boolean isOpen;

  SteppedWorkers(Instance process) {
    this.process = process;
    this.machine = process.machine;
    this.world = machine.world;
    this.random = world.random.split();
  }

  @Override
  public SerialExecutor executor(String name) {
    return new Stepped(name);
  }

  @Override
  public long nanoTime() {
    return machine.nowNanos();
  }

  @Override
  public void access() throws IOException {
    if (process.hasEnded()) throw new IOException("the process has ended");
    Judge.require(running != null || !isOpen, "only workers wait for the disk");
    if (running != null) running.accesses++;
  }

  @Override
  public void write(String path) {
    if (running == null) return;
    running.duties.wrote(path);
    charge(Price.FILE_WRITE);
  }

  @Override
  public void flush(String path) {
    if (running == null) return;
    running.duties.synced(path);
    charge(Price.FSYNC);
    occupy(running, machine.syncNanos / 2 + random.nextLong(machine.syncNanos));
  }

  @Override
  public void free(String path) {
    if (running == null) return;
    running.duties.deleted(path);
    occupy(running, machine.syncNanos / SYNC_TO_DELETION);
  }

  private void charge(Price price) {
    if (process.paid != null) machine.processor.charge(price, 1);
  }

  private static void occupy(Stepped thread, long nanos) {
    thread.afterTheDisk(nanos, thread::takeCore);
    Coroutine.suspend();
  }

  private final class Stepped implements SerialExecutor {
    private final Queue<Runnable> due = new ArrayDeque<>();
    private final DiskDuties duties = new DiskDuties(machine.region);
    private Coroutine task;
    private int accesses;
    private final String name;
    private final boolean isLoader;
    private final boolean isApplier;

    /** Null where work is free. */
    private final PaidThread paid;

    Stepped(String name) {
      this.name = name;
      this.isLoader = name.equals("disk-loader");
      this.isApplier = name.equals("apply");
      this.paid = process.paid == null ? null : machine.processor.newThread(name);
    }

    @Override
    public void schedule(Runnable next, Duration delay) {
      if (process.hasEnded()) {
        if (delay.isZero()) next.run(); // It is being closed, and frees its native memory.
        return;
      }
      Runnable arrive =
          () -> {
            due.add(next);
            if (task == null) startNext();
          };
      // Tasks that are due at once keep their order.
      if (delay.isZero()) arrive.run();
      else world.time.after(delay.toNanos(), () -> process.whenAwake(arrive));
    }

    @Override
    public void close() {
      due.clear();
    }

    private void startNext() {
      Runnable next = due.poll();
      task = next == null ? null : new Coroutine(() -> run(next));
      if (task == null) return;
      if (paid != null) {
        takeCore();
        return;
      }
      long waitNanos = random.nextLong(machine.wakeNanos) + (isApplier ? machine.applyNanos : 0);
      world.time.after(waitNanos, () -> process.whenAwake(this::resume));
    }

    private void run(Runnable next) {
      accesses = 0;
      if (paid != null) process.paid.chargeTask(name);
      next.run();
      if (accesses == 0 || (machine.accessNanos == 0 && !machine.isDiskHung())) startNext();
      else afterTheDisk(accesses * machine.accessNanos, this::startNext);
    }

    private void takeCore() {
      if (paid == null) resume();
      else paid.post(() -> process.whenAwake(this::resume));
    }

    private void resume() {
      if (isLoader && machine.areReadsHung) {
        world.time.after(1_000_000, () -> process.whenAwake(this::resume));
        return;
      }
      world.acting = machine;
      running = this;
      task.resume();
      running = null;
    }

    private void afterTheDisk(long nanos, Runnable step) {
      world.time.after(nanos, () -> machine.whenDiskAnswers(() -> process.whenAwake(step)));
    }
  }
}
