package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lantern.replication.health.ProcessorUse;
import lantern.sim.Timeline;

/**
 * A host's cores, shared fairly among its threads and any rivals, much as Linux does it. The thread
 * that has had least goes next. Sleep earns it nothing, but it keeps what it was owed for waiting,
 * and may use that to take a rival's core at once.
 */
public final class Processor {
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(4);

  private final class Core {
    PaidThread thread;
    long sinceNanos;
    long sliceEndNanos;
    long plans;

    void take(PaidThread next) {
      thread = next;
      next.queuedNanos += unstoppedNanos() - next.queuedAtNanos;
      sliceEndNanos = time.nowNanos() + SLICE_NANOS;
      work();
    }

    void work() {
      if (thread.owedNanos == 0) startJob(thread);
      sinceNanos = time.nowNanos();
      long plan = ++plans;
      time.after(
          Math.min(thread.owedNanos, sliceEndNanos - sinceNanos),
          () -> {
            if (plan == plans) review();
          });
    }

    void review() {
      settle();
      if (thread.owedNanos == 0) finishJob(thread);
      boolean hasMore = thread.owedNanos > 0 || !thread.jobs.isEmpty();
      if (hasMore && time.nowNanos() < sliceEndNanos && !isStopped) {
        work();
        return;
      }
      var leaving = thread;
      thread = null;
      if (hasMore) enqueue(leaving);
      else putToSleep(leaving);
      dispatch();
    }

    void settle() {
      long nanos = time.nowNanos() - sinceNanos;
      sinceNanos += nanos;
      thread.owedNanos -= nanos;
      thread.usedNanos += nanos;
      thread.virtualNanos += nanos;
    }

    void vacate() {
      settle();
      plans++;
      thread = null;
    }
  }

  /** How many real viewers or events each simulated one stands for. */
  final int scale;

  final Timeline time;

  /** How many times the usual price it pays. */
  double slowness = 1;

  /** Nothing is charged, so that a scene can be set up quickly. */
  boolean isFree;

  private final List<Core> cores = new ArrayList<>();
  private final List<PaidThread> threads = new ArrayList<>();
  private final List<PaidThread> rivals = new ArrayList<>();
  private final List<PaidThread> waiting = new ArrayList<>();
  private PaidThread running;
  private boolean isDispatchDue;
  private boolean isStopped;
  private long stoppedNanos;
  private long stoppedAtNanos;

  Processor(Timeline time, int cores, int scale) {
    this.time = time;
    this.scale = scale;
    for (int i = 0; i < cores; i++) this.cores.add(new Core());
  }

  public PaidThread newThread(String name) {
    threads.add(new PaidThread(this, name));
    return threads.getLast();
  }

  /** Charges the thread whose code is running. A step of the simulator's own pays nothing. */
  public void charge(Price price, double times) {
    if (running != null && !isFree)
      running.owedNanos += (long) (times * slowness * price.nanos(scale));
  }

  /** Sends once the job is paid for. */
  public void send(Object socket, int bytes, Runnable leave) {
    chargeWrite(socket, bytes);
    afterPaying(leave);
  }

  /** All that a job sends on one socket shares a write. */
  public void chargeWrite(Object socket, int bytes) {
    if (running != null && running.written.add(socket)) charge(Price.PEER_WRITE, 1);
    charge(Price.PEER_KILOBYTE, bytes / 1000.0);
  }

  public void chargeRead(int frames, long bytes) {
    charge(Price.PEER_FRAME, frames);
    charge(Price.PEER_READ, 1);
    charge(Price.PEER_KILOBYTE, bytes / 1000.0);
  }

  void afterPaying(Runnable effect) {
    if (running == null) effect.run();
    else running.effects.add(effect);
  }

  int cores() {
    return cores.size();
  }

  /** From now on so many threads of other tenants never sleep. */
  void setRivals(int count) {
    waiting.removeAll(rivals);
    for (var core : cores) {
      if (core.thread != null && rivals.contains(core.thread)) core.vacate();
    }
    rivals.clear();
    long meanNanos = meanVirtualNanos(0);
    for (int i = 0; i < count; i++) {
      var rival = new PaidThread(this, "rival");
      rival.owedNanos = Long.MAX_VALUE;
      rival.virtualNanos = meanNanos + i * SLICE_NANOS / count;
      rivals.add(rival);
    }
    waiting.addAll(rivals);
    dispatchSoon();
  }

  /** As after SIGSTOP, or while a hypervisor has taken every core. */
  public void setStopped(boolean isStopped) {
    stoppedNanos = time.nowNanos() - unstoppedNanos();
    stoppedAtNanos = time.nowNanos();
    this.isStopped = isStopped;
    dispatchSoon();
  }

  /** The kernel's clock for its run queue, in which a thread that is stopped does not wait. */
  private long unstoppedNanos() {
    return (isStopped ? stoppedAtNanos : time.nowNanos()) - stoppedNanos;
  }

  /** As the kernel would tell the thread whose code is running. */
  public ProcessorUse use() {
    return new ProcessorUse() {
      @Override
      public double processors() {
        return cores();
      }

      @Override
      public long processNanos() {
        return usedNanos();
      }

      @Override
      public long coreThreadNanos() {
        return running.usedNanos;
      }

      @Override
      public long queuedNanos() {
        return running.queuedNanos;
      }

      @Override
      public long stolenNanos() {
        return 0;
      }
    };
  }

  long usedNanos() {
    return threads.stream().mapToLong(thread -> thread.usedNanos).sum();
  }

  Map<String, Long> usedNanosByThread() {
    var used = new TreeMap<String, Long>();
    threads.forEach(thread -> used.merge(thread.name, thread.usedNanos, Long::sum));
    return used;
  }

  void wake(PaidThread thread) {
    thread.isAsleep = false;
    thread.hasJustWoken = true;
    thread.virtualNanos = meanVirtualNanos(0) - thread.creditNanos;
    enqueue(thread);
    if (!rivals.isEmpty() && thread.equals(leastServed())) displaceRivalFor(thread);
    dispatchSoon();
  }

  private void enqueue(PaidThread thread) {
    thread.queuedAtNanos = unstoppedNanos();
    waiting.add(thread);
  }

  private void putToSleep(PaidThread thread) {
    thread.isAsleep = true;
    long creditNanos = meanVirtualNanos(thread.virtualNanos) - thread.virtualNanos;
    thread.creditNanos = Math.clamp(creditNanos, -2 * SLICE_NANOS, 2 * SLICE_NANOS);
  }

  /** Of the threads that have a core or wait for one. */
  private long meanVirtualNanos(long ifNone) {
    long sumNanos = 0;
    int count = waiting.size();
    for (var thread : waiting) sumNanos += thread.virtualNanos;
    for (var core : cores) {
      if (core.thread == null) continue;
      sumNanos += core.thread.virtualNanos + time.nowNanos() - core.sinceNanos;
      count++;
    }
    return count == 0 ? ifNone : sumNanos / count;
  }

  private PaidThread leastServed() {
    var least = waiting.getFirst();
    for (var thread : waiting) {
      if (thread.virtualNanos < least.virtualNanos) least = thread;
    }
    return least;
  }

  private void displaceRivalFor(PaidThread thread) {
    for (var core : cores) {
      if (core.thread == null || !rivals.contains(core.thread)) continue;
      core.settle();
      if (core.thread.virtualNanos <= thread.virtualNanos) continue;
      waiting.add(core.thread);
      core.vacate();
      return;
    }
  }

  /** Never at once, since whoever woke a thread may be in the middle of the product's code. */
  private void dispatchSoon() {
    if (isDispatchDue) return;
    isDispatchDue = true;
    time.after(
        0,
        () -> {
          isDispatchDue = false;
          dispatch();
        });
  }

  private void dispatch() {
    for (var core : cores) {
      if (core.thread != null || waiting.isEmpty() || isStopped) continue;
      var next = leastServed();
      waiting.remove(next);
      core.take(next);
    }
  }

  private void startJob(PaidThread thread) {
    running = thread;
    if (thread.hasJustWoken) charge(Price.WAKE_UP, 1);
    thread.hasJustWoken = false;
    thread.jobs.remove().run();
    running = null;
    // Time must pass, or a thread that spins would stop the world.
    thread.owedNanos = Math.max(thread.owedNanos, 1000);
  }

  private void finishJob(PaidThread thread) {
    thread.effects.forEach(Runnable::run);
    thread.effects.clear();
    thread.written.clear();
  }
}
