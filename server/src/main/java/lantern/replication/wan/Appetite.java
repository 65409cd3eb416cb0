package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.LaneId;

/** How fast the lanes that are catching up over one link can be taken in, as their puller says. */
final class Appetite {
  /** A lane that has not been named for this long has caught up, or comes another way. */
  private static final long LASTS_NANOS = MILLISECONDS.toNanos(500);

  private record Wish(long spareRate, long atNanos) {}

  private final Map<LaneId, Wish> wishes = new HashMap<>();

  void note(LaneId lane, long spareRate, long nowNanos) {
    wishes.put(lane, new Wish(spareRate, nowNanos));
  }

  /** The most that the link should carry, in bytes a second, beside feeds of this rate. */
  long ceiling(long demand, long nowNanos) {
    wishes.values().removeIf(wish -> nowNanos - wish.atNanos > LASTS_NANOS);
    if (wishes.isEmpty()) return RateControl.MAX_RATE;
    long rate = demand;
    for (var wish : wishes.values()) rate += wish.spareRate;
    return Math.clamp(rate, RateControl.MIN_RATE, RateControl.MAX_RATE);
  }
}
