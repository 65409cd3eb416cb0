package lantern.edge.port.protocol;

import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The clock by which this process judges windows. It has a name of its own, so that no window that
 * was set by another's time is taken for one in this. Safe on any thread.
 */
public final class WindowClock {
  final String name = Long.toString(new SecureRandom().nextLong() >>> 16, Character.MAX_RADIX);

  private final AtomicLong wallLeadMillis = new AtomicLong(Long.MIN_VALUE);

  /** It never steps back with the wall clock, but leaps with it, as after a machine has slept. */
  public long millis(long wallMillis) {
    long steadyMillis = System.nanoTime() / 1_000_000;
    return steadyMillis + wallLeadMillis.accumulateAndGet(wallMillis - steadyMillis, Math::max);
  }
}
