package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import lantern.edge.delivery.Frame;

/**
 * Gives each viewer of a reset a time at which to reload, so that a backend gets a crowd's loads
 * one after another. A thread sees only its own viewers, and presumes that all others have as many.
 */
final class ReloadTurns {
  private static final long BETWEEN_LOADS_MILLIS = 5;
  private static final long LONGEST_MILLIS = 10_000;

  /** When an epoch ends, every topic is reset. Those past this many are all part of one crowd. */
  private static final int MAX_RESETS = 256;

  private final Map<Frame.Reset, Integer> viewers = new HashMap<>();
  private final IntSupplier threadsInCluster;
  private final RandomGenerator random;
  private long sinceNanos;

  ReloadTurns(IntSupplier threadsInCluster, RandomGenerator random) {
    this.threadsInCluster = threadsInCluster;
    this.random = random;
  }

  /** The first viewer of a reset does not wait, since it may be the only one. */
  long waitMillis(Frame.Reset reset, long nowNanos) {
    if (viewers.isEmpty() || nowNanos - sinceNanos > MILLISECONDS.toNanos(LONGEST_MILLIS)) {
      viewers.clear();
      sinceNanos = nowNanos;
    }
    if (viewers.size() == MAX_RESETS && !viewers.containsKey(reset))
      return random.nextLong(LONGEST_MILLIS);
    int earlier = viewers.merge(reset, 1, Integer::sum) - 1;
    if (earlier == 0) return 0;
    long turnMillis = BETWEEN_LOADS_MILLIS * threadsInCluster.getAsInt();
    return (earlier * turnMillis - random.nextLong(turnMillis)) % LONGEST_MILLIS;
  }
}
