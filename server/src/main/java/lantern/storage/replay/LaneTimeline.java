package lantern.storage.replay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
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

  /** They reach back at least 200 s, which is longer than a replay can hold an expired event. */
  private static final int MAX_EXPIRIES = 2048;

  private record Expiry(long clockMillis, long throughPosition) {}

  private static final Comparator<Expiry> BY_CLOCK = Comparator.comparingLong(Expiry::clockMillis);

  /** The oldest first. */
  private final List<Expiry> expiries = new ArrayList<>();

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
    var newest = expiries.isEmpty() ? null : expiries.getLast();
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
    int found = Collections.binarySearch(expiries, new Expiry(clockMillis, 0), BY_CLOCK);
    return expiries.get(found >= 0 ? found : Math.max(0, -found - 2)).throughPosition;
  }

  /** The newest entry's epoch had begun by then. */
  public synchronized long epochBeganByNanos() {
    return lastAddedNanos - MILLISECONDS.toNanos(lastClockMillis - epochFromClockMillis);
  }
}
