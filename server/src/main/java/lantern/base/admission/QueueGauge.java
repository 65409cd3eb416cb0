package lantern.base.admission;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Tells a leader how much of a publish's time was spent in queues, for {@link Outcome.Stored}.
 *
 * <p>With no queue, a publish waits for at most the commit under way, and then for its own. Large
 * batches make commits long, and that is queueing too. So the gauge counts two <i>unloaded</i>
 * commits, which only the leader can time, since only it sees the publishes of all doors. If it
 * takes them for too short, the doors hold back, the load falls, and it sees its mistake.
 */
public final class QueueGauge {
  /** So little in flight, in all the leader's lanes, explains no delay. */
  private static final long LITTLE_BYTES = 128 << 10;

  /** What is left of the peak after each commit. */
  private static final double PEAK_FADE = 0.99;

  private long inFlightBytes;
  private long gapNanos;
  private double unloadedNanos;

  // Averages of the last few commits.
  private double commitNanos;
  private double syncNanos;
  private double usualLoadBytes;

  // The same, as of the highest load of late.
  private double peakLoadBytes;
  private double peakCommitNanos;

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
    double weight = commitNanos == 0 ? 1 : 0.25;
    commitNanos += weight * (tookNanos - commitNanos);
    syncNanos += weight * (ownSyncNanos - syncNanos);
    usualLoadBytes += weight * (loadBytes - usualLoadBytes);
    peakLoadBytes *= PEAK_FADE;
    boolean isNoQuickerForHalfTheLoad =
        usualLoadBytes < peakLoadBytes / 2 && commitNanos > 0.8 * peakCommitNanos;
    if (isNoQuickerForHalfTheLoad) unloadedNanos = commitNanos;
    else if (loadBytes <= LITTLE_BYTES)
      unloadedNanos += Math.min(1, 2 * weight) * (tookNanos - unloadedNanos);
    else if (commitNanos < unloadedNanos) unloadedNanos += (commitNanos - unloadedNanos) / 16;
    if (isNoQuickerForHalfTheLoad || usualLoadBytes > peakLoadBytes) {
      peakLoadBytes = usualLoadBytes;
      peakCommitNanos = commitNanos;
    }
  }

  /**
   * @param ageNanos since the publish was read
   */
  public int queuedMillis(long ageNanos) {
    long neededNanos = gapNanos + (long) (2 * Math.max(unloadedNanos, syncNanos));
    return (int) NANOSECONDS.toMillis(Math.max(0, ageNanos - neededNanos));
  }
}
