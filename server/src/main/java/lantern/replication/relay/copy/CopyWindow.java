package lantern.replication.relay.copy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.meter.RecentRate;

/**
 * How far ahead of the log a copy's sender may be. All else that the sender says waits behind those
 * bytes, so on a slow link a wide window would make it look silent.
 */
final class CopyWindow {
  /** Enough for an eighth of a home. */
  private static final long NARROW_BYTES = 1 << 20;

  /** A sender may have to queue this much for each of a lane's keepers. */
  private static final long WIDE_BYTES = 4 << 20;

  /** It widens only to what the copy takes in this time. */
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(500);

  private final long maxBytes;
  private final RecentRate rate = new RecentRate(QUEUE_NANOS);
  private long takenBytes;

  CopyWindow(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The most for a lane that carries this many eighths of its home. */
  static long maxBytes(int weight) {
    return Math.min(WIDE_BYTES, weight * NARROW_BYTES);
  }

  long bytes(long takenBytes, long nowNanos) {
    rate.add(takenBytes - this.takenBytes, nowNanos);
    this.takenBytes = takenBytes;
    long lately = (long) (rate.perSecond(nowNanos) * QUEUE_NANOS / 1e9);
    return Math.min(maxBytes, Math.max(NARROW_BYTES, lately));
  }
}
