package lantern.sim.cost;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lantern.sim.Timeline;

/**
 * A host's cores, shared fairly among its threads and any rivals, much as Linux does it. The thread
 * that has had least goes next, and one that wakes within its share takes a rival's core at once.
 */
public final class Processor {
  private static final long SLICE_NANOS = MILLISECONDS.toNanos(3);

  private final class Core {
    PaidThread thread;
    PaidThread promised;
    long sinceNanos;
    long sliceEndNanos;
    long plans;

    void take(PaidThread next) {
      thread = next;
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
      if (hasMore) waiting.add(thread);
      else thread.isAsleep = true;
      thread = null;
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

  /** Nothing is charged, so that a scene can be set up quickly. */
  boolean isFree;

  private final List<Core> cores = new ArrayList<>();
  private final List<PaidThread> threads = new ArrayList<>();
  private final List<PaidThread> rivals = new ArrayList<>();
  private final List<PaidThread> waiting = new ArrayList<>();
  private PaidThread running;
  private long leastVirtualNanos;
  private boolean isDispatchDue;
  private boolean isStopped;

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
    if (running != null && !isFree) running.owedNanos += (long) (times * price.nanos(scale));
  }

  /** Sends once the job is paid for. All that it sends on one socket shares a write. */
  public void send(Object socket, int bytes, Runnable leave) {
    if (running != null && running.written.add(socket)) charge(Price.PEER_WRITE, 1);
    charge(Price.PEER_KILOBYTE, bytes / 1000.0);
    afterPaying(leave);
  }

  public void chargeRead(long bytes) {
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
    for (int i = 0; i < count; i++) {
      var rival = new PaidThread(this, "rival");
      rival.owedNanos = Long.MAX_VALUE;
      rival.virtualNanos = leastVirtualNanos;
      rivals.add(rival);
    }
    waiting.addAll(rivals);
    dispatchSoon();
  }

  /** As after SIGSTOP, or while a hypervisor has taken every core. */
  public void setStopped(boolean isStopped) {
    this.isStopped = isStopped;
    dispatchSoon();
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
    thread.virtualNanos = Math.max(thread.virtualNanos, leastVirtualNanos);
    thread.hasJustWoken = true;
    waiting.add(thread);
    if (!rivals.isEmpty()) displaceRivalFor(thread);
    dispatchSoon();
  }

  private void displaceRivalFor(PaidThread thread) {
    long sumNanos = 0;
    for (var rival : rivals) sumNanos += rival.virtualNanos;
    if (thread.virtualNanos > sumNanos / rivals.size()) return;
    for (var core : cores) {
      if (core.thread == null || !rivals.contains(core.thread)) continue;
      waiting.add(core.thread);
      core.vacate();
      core.promised = thread;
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
      var least = waiting.getFirst();
      for (var thread : waiting) {
        if (thread.virtualNanos < least.virtualNanos) least = thread;
      }
      leastVirtualNanos = Math.max(leastVirtualNanos, least.virtualNanos);
      var next = waiting.contains(core.promised) ? core.promised : least;
      core.promised = null;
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
