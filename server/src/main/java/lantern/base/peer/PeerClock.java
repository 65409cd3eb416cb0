package lantern.base.peer;

/** Bounds on a peer's monotonic clock, from the two numbers that lead every frame. */
public final class PeerClock {
  /** Stands for no bound. */
  public static final long UNKNOWN = Long.MIN_VALUE;

  /** Two clocks are taken to drift apart by at most one part in this many. */
  private static final long DRIFT = 2_000;

  /** Bounds that cross by more than this mean that a clock has jumped, or stood still. */
  private static final long CROSSED_NANOS = 10_000_000;

  // The peer's clock minus ours lies between these two.
  private long aheadAtLeastNanos = UNKNOWN;
  private long aheadAtMostNanos = UNKNOWN;

  private long receivedAtNanos;
  private long peerSentAtNanos;
  private long toldAtNanos;

  public boolean isKnown() {
    return aheadAtMostNanos != UNKNOWN;
  }

  public boolean hasJumped() {
    return aheadAtLeastNanos - aheadAtMostNanos > CROSSED_NANOS;
  }

  /** The bound to put in a frame that is sent now. */
  public long tell(long nowNanos) {
    toldAtNanos = nowNanos;
    return aheadAtLeastNanos == UNKNOWN ? UNKNOWN : aheadAtLeastNanos - driftNanos(nowNanos);
  }

  public long toldAtNanos() {
    return toldAtNanos;
  }

  public long receivedAtNanos() {
    return receivedAtNanos;
  }

  public void learn(long sentAtNanos, long peersBoundNanos, long nowNanos) {
    long seen = sentAtNanos - nowNanos;
    aheadAtLeastNanos =
        aheadAtLeastNanos == UNKNOWN
            ? seen
            : Math.max(seen, aheadAtLeastNanos - driftNanos(nowNanos));
    if (peersBoundNanos != UNKNOWN) aheadAtMostNanos = -peersBoundNanos;
    peerSentAtNanos = sentAtNanos;
    receivedAtNanos = nowNanos;
  }

  /** Zero until the peer has answered. */
  public long roundTripNanos() {
    return isKnown() ? Math.max(0, aheadAtMostNanos - aheadAtLeastNanos) : 0;
  }

  public long queueDelayNanos() {
    return aheadAtLeastNanos - (peerSentAtNanos - receivedAtNanos);
  }

  public long toPeerNanos(long localNanos) {
    return localNanos + aheadAtLeastNanos - driftNanos(localNanos);
  }

  public long toLocalNanos(long peerNanos) {
    return peerNanos - aheadAtMostNanos - Math.abs(peerSentAtNanos - peerNanos) / DRIFT;
  }

  private long driftNanos(long nowNanos) {
    return Math.abs(nowNanos - receivedAtNanos) / DRIFT;
  }
}
