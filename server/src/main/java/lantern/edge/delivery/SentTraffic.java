package lantern.edge.delivery;

/**
 * What the whole host has sent since some moment, whichever program sent it.
 *
 * @param bytes that left the host, including any that the network then dropped
 * @param packets that were offered to the network
 * @param lostPackets of those, whether the host's own queue or the network dropped them
 */
public record SentTraffic(long bytes, long packets, long lostPackets) {
  public static final SentTraffic NONE = new SentTraffic(0, 0, 0);

  /** From a system that does not tell: all has left, and nothing was lost. */
  public static final SentTraffic UNKNOWN = new SentTraffic(1L << 40, 0, 0);

  SentTraffic plus(SentTraffic more) {
    return new SentTraffic(
        bytes + more.bytes, packets + more.packets, lostPackets + more.lostPackets);
  }

  long carriedBytes() {
    return (long) (bytes * (1 - lostShare()));
  }

  double lostShare() {
    return Math.min(1, (double) lostPackets / Math.max(1, packets));
  }
}
