package lantern.storage.replay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import lantern.base.log.Entry;
import lantern.base.topic.Epoch;

/**
 * What a lane's entries say of its past, on this process's clock: how far it had expired at each
 * recent moment, and when its epoch began. Safe on any thread.
 *
 * <p>It counts back from the newest entry by the lane's clock, so a replica that has just caught up
 * knows the past as well as one that was there. That clock never runs faster than real time, so any
 * error is in a cursor's favour.
 */
public final class LaneTimeline {
  private static final long MIN_STEP_MILLIS = 100;

  /** They reach back at least 50 s. An expired event seldom stays on disk for so long. */
  private static final int MAX_EXPIRIES = 512;

  private record Expiry(long clockMillis, long throughPosition) {}

  /** The oldest first. */
  private final ArrayDeque<Expiry> expiries = new ArrayDeque<>();

  private Epoch epoch = Epoch.NONE;
  private long epochFromClockMillis;
  private long lastClockMillis;
  private long lastExpiredThrough;
  private long lastAddedNanos;

  public synchronized void add(Entry entry, long nowNanos) {
    lastClockMillis = entry.clockMillis();
    lastExpiredThrough = entry.expiredThrough();
    lastAddedNanos = nowNanos;
    if (!entry.epoch().equals(epoch)) {
      epoch = entry.epoch();
      epochFromClockMillis = lastClockMillis;
    }
    var newest = expiries.peekLast();
    if (newest != null
        && (newest.throughPosition == lastExpiredThrough
            || lastClockMillis - newest.clockMillis < MIN_STEP_MILLIS)) return;
    expiries.addLast(new Expiry(lastClockMillis, lastExpiredThrough));
    if (expiries.size() > MAX_EXPIRIES) expiries.removeFirst();
  }

  /** Events through this position had expired by then. Before all that it knows, its earliest. */
  public synchronized long expiredThroughAt(long nanos) {
    if (expiries.isEmpty() || nanos - lastAddedNanos >= 0) return lastExpiredThrough;
    long clockMillis = lastClockMillis - Math.ceilDiv(lastAddedNanos - nanos, 1_000_000);
    for (var expiry : expiries.reversed()) {
      if (expiry.clockMillis <= clockMillis) return expiry.throughPosition;
    }
    return expiries.getFirst().throughPosition;
  }

  /** The newest entry's epoch had begun by then. */
  public synchronized long epochBeganByNanos() {
    return lastAddedNanos - MILLISECONDS.toNanos(lastClockMillis - epochFromClockMillis);
  }
}
