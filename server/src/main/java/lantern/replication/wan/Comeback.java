package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * A ceiling on the backlog for a region that has been away, as a multiple of the flow's demand. All
 * its flows start at once, and would overflow an egress before their own receivers could say so.
 * Other regions report that queue sooner, and each report lowers the ceiling.
 *
 * <p>A report may also come from a thin link's own queue. So the lowest that the ceiling can go
 * rises with time, until the receiver's grant is all that counts.
 */
final class Comeback {
  private static final long LASTS_NANOS = SECONDS.toNanos(15);

  /** Several regions report the same queue within this time. */
  private static final long SAME_QUEUE_NANOS = MILLISECONDS.toNanos(150);

  private static final double BACK_OFF = 0.7;
  private static final double FIRST_FLOOR = 0.5;

  // What each is multiplied by in a second.
  private static final double FIRST_GROWTH = 2;
  private static final double LATER_GROWTH = 1.5;
  private static final double FLOOR_GROWTH = 1.25;

  /** A lane that is quiet now may still have a backlog. */
  private static final double MIN_DEMAND = 40_000;

  private long sinceNanos;
  private long setAtNanos;
  private long grownAtNanos;
  private double multiple;
  private double growth;
  private double mostGrowth = FIRST_GROWTH;

  Comeback(long nowNanos) {
    this.sinceNanos = nowNanos - LASTS_NANOS;
  }

  void begin(long nowNanos) {
    sinceNanos = nowNanos;
    setAtNanos = nowNanos;
    grownAtNanos = nowNanos;
    multiple = 1;
    growth = FIRST_GROWTH;
  }

  /**
   * The less room the plan leaves in this region's egress, the slower the ceiling grows.
   *
   * @param room its capacity over its feeds
   */
  void follow(double room, long nowNanos) {
    if (!isOver(nowNanos)) multiple = multiple(nowNanos);
    grownAtNanos = nowNanos;
    mostGrowth = Math.max(FLOOR_GROWTH, room);
  }

  /** In bytes a second. */
  long ceiling(long demand, long nowNanos) {
    if (isOver(nowNanos)) return Long.MAX_VALUE;
    return (long) (Math.max(MIN_DEMAND, (double) demand) * multiple(nowNanos));
  }

  /** Another region has reported a queue, while this flow was sending at this rate. */
  void backOff(double rate, long demand, long nowNanos) {
    if (isOver(nowNanos) || nowNanos - setAtNanos < SAME_QUEUE_NANOS) return;
    double used = rate / Math.max(MIN_DEMAND, (double) demand);
    double floor = grown(FIRST_FLOOR, FLOOR_GROWTH, nowNanos - sinceNanos);
    multiple = Math.max(floor, BACK_OFF * Math.min(used, multiple(nowNanos)));
    setAtNanos = nowNanos;
    grownAtNanos = nowNanos;
    growth = LATER_GROWTH;
  }

  private boolean isOver(long nowNanos) {
    return nowNanos - sinceNanos >= LASTS_NANOS;
  }

  private double multiple(long nowNanos) {
    return grown(multiple, Math.min(growth, mostGrowth), nowNanos - grownAtNanos);
  }

  private static double grown(double value, double growth, long nanos) {
    return value * Math.pow(growth, nanos / 1e9);
  }
}
