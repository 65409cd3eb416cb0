package lantern.edge.port.publishing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * Spaces out one thread's refusals, so that refusing leaves most of its time for storing. Each
 * refusal frees a connection for another request, which costs a read and a write even to refuse. Up
 * to the rate that the thread can afford, none is delayed.
 */
public final class Brake {
  /** About five times what it costs to read a request and refuse it, and to read each KiB. */
  private static final long NANOS_PER_REQUEST = 100_000;

  private static final long NANOS_PER_KIB = 5_000;

  /**
   * From when the request may have come. A client that gave up would cost a new connection as well.
   */
  private static final long DELAY_MAX_NANOS = MILLISECONDS.toNanos(700);

  private record Held(Runnable send, long untilNanos) {}

  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private long freeAtNanos;

  public Brake(long nowNanos) {
    freeAtNanos = nowNanos;
  }

  public void add(Runnable send, int requestBytes, long askedAtNanos, long nowNanos) {
    long atNanos = Math.max(freeAtNanos, nowNanos);
    held.addLast(new Held(send, Math.min(atNanos, askedAtNanos + DELAY_MAX_NANOS)));
    long costNanos = NANOS_PER_REQUEST + NANOS_PER_KIB * (requestBytes >> 10);
    freeAtNanos = Math.min(atNanos + costNanos, nowNanos + DELAY_MAX_NANOS);
  }

  boolean isHolding() {
    return !held.isEmpty();
  }

  /** Sends those that are due, and returns when the next is. */
  public long turn(long nowNanos) {
    while (!held.isEmpty() && held.getFirst().untilNanos <= nowNanos) held.removeFirst().send.run();
    return held.isEmpty() ? Long.MAX_VALUE : held.getFirst().untilNanos;
  }
}
