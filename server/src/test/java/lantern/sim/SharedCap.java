package lantern.sim;

import java.time.Duration;
import java.util.List;

/** A cap on some paths together: one queue, which drops the datagrams that it has no room for. */
public final class SharedCap {
  private static final Duration USUAL_QUEUE = Duration.ofMillis(100);

  private static final int MIN_QUEUE_BYTES = 6000;

  private final World world;
  private final long queueNanos;
  private long bytesPerSecond;
  private long busyUntilNanos;
  private long fullUntilNanos = Long.MIN_VALUE / 2;

  public long passedBytes;
  public long droppedBytes;

  /** Caps all that one side sends to the other. */
  public SharedCap(
      World world, List<Machine> from, List<Machine> to, long bytesPerSecond, Duration queue) {
    this.world = world;
    this.bytesPerSecond = bytesPerSecond;
    this.queueNanos = queue.toNanos();
    from.forEach(a -> to.forEach(b -> world.wires.path(a, b).bottleneck = this));
  }

  /** The same with the usual queue, until the result is run. */
  public static Runnable cap(
      World world, List<Machine> from, List<Machine> to, long bytesPerSecond) {
    return new SharedCap(world, from, to, bytesPerSecond, USUAL_QUEUE)::lift;
  }

  /** Caps all the datagrams that a region sends to others, ahead of any cap on their links. */
  public static SharedCap capEgress(World world, List<Machine> region, long bytesPerSecond) {
    var egress = new SharedCap(world, List.of(), List.of(), bytesPerSecond, USUAL_QUEUE);
    for (var to : world.machines) {
      if (!region.contains(to)) region.forEach(from -> world.wires.path(from, to).egress = egress);
    }
    return egress;
  }

  public void resize(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public void lift() {
    resize(Long.MAX_VALUE);
  }

  /** Whether it has lately dropped a datagram, or made one wait for over 20 ms. */
  boolean wasFullWithin(long nanos) {
    return world.time.nowNanos() - fullUntilNanos < nanos;
  }

  /** False if the datagram is dropped. */
  boolean admits(int bytes) {
    long waitNanos = busyUntilNanos - world.time.nowNanos();
    boolean admits =
        bytesPerSecond == Long.MAX_VALUE
            || waitNanos + nanosFor(bytes) <= Math.max(queueNanos, nanosFor(MIN_QUEUE_BYTES));
    if (!admits) droppedBytes += bytes;
    if (!admits || waitNanos > USUAL_QUEUE.toNanos() / 5) fullUntilNanos = busyUntilNanos;
    return admits;
  }

  /** Returns how long it takes until these bytes are through. */
  long enqueue(int bytes) {
    passedBytes += bytes;
    busyUntilNanos = Math.max(busyUntilNanos, world.time.nowNanos()) + nanosFor(bytes);
    return busyUntilNanos - world.time.nowNanos();
  }

  private long nanosFor(int bytes) {
    return 1_000_000_000L * bytes / bytesPerSecond;
  }
}
