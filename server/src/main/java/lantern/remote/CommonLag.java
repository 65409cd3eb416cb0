package lantern.remote;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.cluster.Region;

/**
 * How much later than it could be each home is on even the best spare. That much is the whole
 * column's trouble. No move cures it, and each move adds to it.
 */
final class CommonLag {
  /** A well replica's lag varies by less, between one entry and the next. */
  private static final long NOISE_NANOS = MILLISECONDS.toNanos(250);

  /** Trouble is remembered for about this long. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(4);

  /** The least lag rises by a second in this many, so that a longer route is in time no trouble. */
  private static final int DRIFT = 100;

  private static final class Home {
    long leastNanos = Reply.Home.NEVER_HEARD.lagNanos();
    long averageNanos;
    long nanos;
  }

  private final Map<Region, Home> homes = new HashMap<>();
  private long notedAtNanos;

  CommonLag(List<Region> homes, long nowNanos) {
    homes.forEach(home -> this.homes.put(home, new Home()));
    this.notedAtNanos = nowNanos;
  }

  void note(Contact bestSpare, long nowNanos) {
    long passedNanos = Math.min(nowNanos - notedAtNanos, MEMORY_NANOS);
    notedAtNanos = nowNanos;
    homes.forEach(
        (region, home) -> {
          long lagNanos = bestSpare.lagNanos(region, nowNanos);
          home.leastNanos = Math.min(lagNanos, home.leastNanos + passedNanos / DRIFT);
          // A home that is cut off says nothing of the load here.
          boolean isLoad = !bestSpare.with(region).isCutOff();
          long excessNanos = isLoad ? Math.max(0, lagNanos - home.leastNanos - NOISE_NANOS) : 0;
          double weight = (double) passedNanos / MEMORY_NANOS;
          home.averageNanos += (long) ((excessNanos - home.averageNanos) * weight);
          home.nanos = Math.max(excessNanos, home.averageNanos);
        });
  }

  long nanos(Region home) {
    return homes.get(home) instanceof Home it ? it.nanos : 0;
  }

  boolean isSlight() {
    return homes.values().stream().allMatch(home -> home.nanos < NOISE_NANOS / 5);
  }
}
