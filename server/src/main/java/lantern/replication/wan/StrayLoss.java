package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Whether the way from one region loses more than the odd datagram. Its replicas' flows are counted
 * together, since until this is known a thin flow has too little parity.
 */
final class StrayLoss {
  // It is lossy once it has lost this many of about so many datagrams: one in 500.
  private static final int LOSSY_COUNT = 2;
  private static final double SAMPLE = 1000;

  private static final long DROPS_FOR_NANOS = SECONDS.toNanos(10);

  private long dropsUntilNanos = Long.MIN_VALUE;
  private double recentlyLost;
  private boolean lossy;

  boolean isLossy() {
    return lossy;
  }

  /**
   * Whether a datagram has lately stayed away for good, so that the next gap is likely a loss too.
   */
  boolean drops(long nowNanos) {
    return nowNanos < dropsUntilNanos;
  }

  void noteDropped(long atNanos) {
    dropsUntilNanos = atNanos + DROPS_FOR_NANOS;
  }

  /** One that was missing has come after all. */
  void noteOvertaken() {
    dropsUntilNanos = Long.MIN_VALUE;
  }

  /** A window counts once, so that a burst of loss at a full link does not linger. */
  void note(Gauge.Window window) {
    recentlyLost *= Math.exp(-window.sent() / SAMPLE);
    if (window.lost() + window.stray() > 0) recentlyLost++;
    lossy = recentlyLost >= (lossy ? LOSSY_COUNT / 2.0 : LOSSY_COUNT);
  }
}
