package lantern.replication.relay.pull;

import lantern.base.meter.RecentRate;
import lantern.replication.relay.message.RelayTiming;

/**
 * How much of a backlog a puller asks for. Receiving costs its host too, and a parent hears a round
 * trip late that it should stop. So the puller asks for a multiple of what has just come, and while
 * whole entries wait here, for little more than it stores.
 */
final class BacklogCredit {
  /** A backlog is first asked for at this many times its lane's rate. */
  private static final int FIRST_SPEED = 4;

  /** In bytes a second, for each eighth of a home. A quiet lane may still have a backlog. */
  private static final long FIRST_RATE = 125_000;

  private static final int GROWTH = 3;
  private static final double HELD_UP_GROWTH = 1.5;

  private final long firstRate;
  private final RecentRate arrived = new RecentRate(RelayTiming.POLL_NANOS);
  private final RecentRate stored = new RecentRate(RelayTiming.POLL_NANOS);
  private boolean isHeldUp;

  /**
   * @param weight how many eighths of its home the lane carries
   */
  BacklogCredit(int weight) {
    this.firstRate = weight * FIRST_RATE;
  }

  void noteArrived(int bytes, long nowNanos) {
    arrived.add(bytes, nowNanos);
  }

  void noteStored(int bytes, long nowNanos) {
    stored.add(bytes, nowNanos);
  }

  /** Says whether the next entry is whole, and waits for this host. */
  void setHeldUp(boolean isHeldUp) {
    this.isHeldUp = isHeldUp;
  }

  /**
   * In bytes a second.
   *
   * @param laneRate how fast the lane grows now. The backlog may have been written faster
   */
  long rate(long laneRate, long nowNanos) {
    if (isHeldUp) {
      double storedRate = Math.max((double) laneRate, stored.perSecond(nowNanos));
      return Math.max(FIRST_RATE, (long) (HELD_UP_GROWTH * storedRate));
    }
    long leastRate = Math.max(FIRST_SPEED * laneRate, firstRate);
    return Math.max(leastRate, (long) (GROWTH * arrived.perSecond(nowNanos)));
  }

  /** What may be on its way. Bytes that wait behind a hole do not count against it. */
  long roomBytes(long laneRate, long roundTripNanos, long heldBytes, long nowNanos) {
    double seconds = (double) (roundTripNanos + RelayTiming.POLL_NANOS) / 1e9;
    return (long) (seconds * (double) rate(laneRate, nowNanos)) - (isHeldUp ? heldBytes : 0);
  }
}
