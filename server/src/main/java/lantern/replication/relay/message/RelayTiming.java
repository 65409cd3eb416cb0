package lantern.replication.relay.message;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** How often the two ends of a lane's link speak. None of these depends on the link's length. */
public final class RelayTiming {
  /** How often each lane checks its timers. */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  /** How soon to look again at work that waits for a disk, the index or the backlogs' pace. */
  public static final long RETRY_NANOS = MILLISECONDS.toNanos(4);

  /** Progress of a busy lane. */
  public static final long FAST_NANOS = MILLISECONDS.toNanos(25);

  /**
   * Progress of an idle lane, which is just over the time between its no-op entries; and retries.
   */
  public static final long SLOW_NANOS = MILLISECONDS.toNanos(120);

  /** Reports, orders and adverts. */
  public static final long POLL_NANOS = MILLISECONDS.toNanos(250);

  /**
   * A puller waits this long for a sender that may only have paused. A sender that has paused for
   * longer sends nothing more until it is asked again, since another may have taken its place.
   */
  public static final long PAUSE_NANOS = 12 * FAST_NANOS;

  /** A sender that has not heard its puller for this long stops by itself. */
  public static final long LEASE_NANOS = 4 * POLL_NANOS;

  /** An end that has not spoken of the lane for this long has lost interest. */
  public static final long FORGET_NANOS = 16 * POLL_NANOS;

  private RelayTiming() {}

  /** Whether a poll is due. All lanes agree on the moment, so that they share datagrams. */
  public static boolean isPollDue(long lastNanos, long nowNanos) {
    return Math.floorDiv(nowNanos, POLL_NANOS) != Math.floorDiv(lastNanos, POLL_NANOS);
  }
}
