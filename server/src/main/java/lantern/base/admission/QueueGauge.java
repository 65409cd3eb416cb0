package lantern.base.admission;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Tells a leader how much of a publish's time was spent in queues, for {@link Outcome.Stored}.
 *
 * <p>With no queue, a publish waits for at most the commit under way, and then for its own. Large
 * batches make commits long, and that is queueing too. So the gauge counts two <i>unloaded</i>
 * commits, which only the leader can time, since only it sees the publishes of all doors.
 */
public final class QueueGauge {
  /** So little in flight, in all the leader's lanes, explains no delay. */
  private static final long LITTLE_BYTES = 128 << 10;

  private long inFlightBytes;
  private long gapNanos;
  private long commitNanos;
  private long syncNanos;
  private long unloadedNanos;

  /** The gap that the leader leaves between batches is no queue either. */
  public void setGap(long nanos) {
    gapNanos = nanos;
  }

  /** Returns what is then in flight, for {@link #noteCommit}. */
  public long noteWritten(long bytes) {
    return inFlightBytes += bytes;
  }

  /** A batch is no longer in flight, whatever its fate. */
  public void noteSettled(long bytes) {
    inFlightBytes -= bytes;
  }

  /**
   * @param tookNanos from taking the batch's publishes until answering them
   * @param ownSyncNanos the part of that in which it waited for the leader's own disk
   * @param loadBytes what was in flight once it was written
   */
  public void noteCommit(long tookNanos, long ownSyncNanos, long loadBytes) {
    boolean isFirst = commitNanos == 0;
    commitNanos = isFirst ? tookNanos : (3 * commitNanos + tookNanos) / 4;
    syncNanos = isFirst ? ownSyncNanos : (3 * syncNanos + ownSyncNanos) / 4;
    if (loadBytes <= LITTLE_BYTES) unloadedNanos = (unloadedNanos + tookNanos) / 2;
    else unloadedNanos = Math.min(unloadedNanos, commitNanos);
  }

  /**
   * @param ageNanos since the publish was read
   */
  public int queuedMillis(long ageNanos) {
    long neededNanos = gapNanos + 2 * Math.max(unloadedNanos, syncNanos);
    return (int) NANOSECONDS.toMillis(Math.max(0, ageNanos - neededNanos));
  }
}
