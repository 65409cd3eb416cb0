package lantern.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import lantern.cluster.Region;

/**
 * The regions whose links have lately failed a lane. Each hold is stretched at random, so that the
 * lanes try a link again one at a time.
 */
final class HoldDowns {
  private static final long AFTER_SILENCE_NANOS = SECONDS.toNanos(12);

  /** Only a lane's moving back can show whether a full link has room, and that may cost 0.6 s. */
  private static final long AFTER_FULL_NANOS = 5 * AFTER_SILENCE_NANOS;

  private static final int MAX_DOUBLINGS = 3;

  private static final class Hold {
    long untilNanos;
    long fullUntilNanos;
    int doublings;

    Hold(long nowNanos) {
      untilNanos = nowNanos;
      fullUntilNanos = nowNanos - AFTER_FULL_NANOS;
    }
  }

  private final RandomGenerator random;
  private final Map<Region, Hold> holds = new HashMap<>();

  HoldDowns(RandomGenerator random) {
    this.random = random;
  }

  boolean isHeld(Region region, long nowNanos) {
    var hold = holds.get(region);
    return hold != null && nowNanos < hold.untilNanos;
  }

  void fellSilent(Region region, long nowNanos) {
    var hold = holds.computeIfAbsent(region, _ -> new Hold(nowNanos));
    hold.untilNanos = Math.max(hold.untilNanos, nowNanos + stretched(AFTER_SILENCE_NANOS));
  }

  /** A link that is full again soon after its hold has ended is held for twice as long. */
  void wasFull(Region region, long nowNanos) {
    var hold = holds.computeIfAbsent(region, _ -> new Hold(nowNanos));
    if (nowNanos < hold.fullUntilNanos) return;
    boolean again = nowNanos - hold.fullUntilNanos < AFTER_FULL_NANOS;
    hold.doublings = again ? Math.min(MAX_DOUBLINGS, hold.doublings + 1) : 0;
    hold.fullUntilNanos = nowNanos + stretched(AFTER_FULL_NANOS << hold.doublings);
    hold.untilNanos = Math.max(hold.untilNanos, hold.fullUntilNanos);
  }

  private long stretched(long nanos) {
    return nanos + random.nextLong(nanos / 2);
  }
}
