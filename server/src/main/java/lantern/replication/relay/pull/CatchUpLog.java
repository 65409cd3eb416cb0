package lantern.replication.relay.pull;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.EnumMap;
import java.util.Map;
import lantern.base.cluster.LaneId;

/** Logs how long a puller took to clear a large backlog, and what it waited for. */
final class CatchUpLog {
  enum Wait {
    /** The next entry had not arrived. */
    LINK,
    /** The pace waited for the neighbours' answers. */
    NEIGHBOURS,
    /** This replica's own index or disk was behind. */
    STORAGE
  }

  private static final long BEHIND_NANOS = SECONDS.toNanos(5);
  private static final long LEVEL_NANOS = SECONDS.toNanos(1);
  private static final System.Logger LOG = System.getLogger(CatchUpLog.class.getName());

  private final LaneId lane;
  private final Map<Wait, Long> waitedNanos = new EnumMap<>(Wait.class);
  private Wait waiting = Wait.LINK;
  private long notedAtNanos;

  /** Zero unless it is catching up. */
  private long firstLagNanos;

  CatchUpLog(LaneId lane) {
    this.lane = lane;
  }

  /** Says why the lane can go no further for now. */
  void note(Wait wait, boolean hasMoved, long lagNanos, long nowNanos) {
    if (firstLagNanos > 0) waitedNanos.merge(waiting, nowNanos - notedAtNanos, Long::sum);
    else if (hasMoved && lagNanos > BEHIND_NANOS) firstLagNanos = lagNanos;
    waiting = wait;
    notedAtNanos = nowNanos;
    if (firstLagNanos == 0 || lagNanos > LEVEL_NANOS) return;
    LOG.log(
        System.Logger.Level.INFO,
        "lane {0} has caught up by {1} s; it waited {2} s for the link, {3} s for neighbours and {4} s for its index or disk",
        lane,
        seconds(firstLagNanos),
        seconds(Wait.LINK),
        seconds(Wait.NEIGHBOURS),
        seconds(Wait.STORAGE));
    forget();
  }

  void forget() {
    firstLagNanos = 0;
    waitedNanos.clear();
  }

  private double seconds(Wait wait) {
    return seconds(waitedNanos.getOrDefault(wait, 0L));
  }

  private static double seconds(long nanos) {
    return Math.round((double) nanos / 1e8) / 10.0;
  }
}
