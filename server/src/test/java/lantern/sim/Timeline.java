package lantern.sim;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Steps due at the same moment run in the order in which they were planned. */
public final class Timeline {
  private record Step(long atNanos, long order, Runnable action) implements Comparable<Step> {
    @Override
    public int compareTo(Step other) {
      int byTime = Long.compare(atNanos, other.atNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Step> steps = new PriorityQueue<>();
  private long nowNanos;
  private long planned;

  public long nowNanos() {
    return nowNanos;
  }

  void at(long atNanos, Runnable action) {
    steps.add(new Step(Math.max(atNanos, nowNanos), planned++, action));
  }

  public void after(long delayNanos, Runnable action) {
    at(nowNanos + delayNanos, action);
  }

  /** Runs until the time is up or {@code stop} holds, and returns whether it holds. */
  public boolean run(long forNanos, BooleanSupplier stop) {
    long endNanos = nowNanos + forNanos;
    while (!steps.isEmpty() && steps.peek().atNanos <= endNanos) {
      var step = steps.poll();
      nowNanos = step.atNanos;
      step.action.run();
      if (stop.getAsBoolean()) return true;
    }
    nowNanos = endNanos;
    return false;
  }
}
