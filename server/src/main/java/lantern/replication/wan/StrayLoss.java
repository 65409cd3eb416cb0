package lantern.replication.wan;

/**
 * Whether the way from one region loses more than the odd datagram. Its replicas' flows are counted
 * together, since until this is known a thin flow has too little parity.
 */
final class StrayLoss {
  // It is lossy once it has lost this many of about so many datagrams: one in 500.
  private static final int LOSSY_COUNT = 2;
  private static final double SAMPLE = 1000;

  private double recentlyLost;
  private boolean lossy;

  boolean isLossy() {
    return lossy;
  }

  /** A window counts once, so that a burst of loss at a full link does not linger. */
  void note(Gauge.Window window) {
    recentlyLost *= Math.exp(-window.sent() / SAMPLE);
    if (window.lost() + window.stray() > 0) recentlyLost++;
    lossy = recentlyLost >= (lossy ? LOSSY_COUNT / 2.0 : LOSSY_COUNT);
  }
}
