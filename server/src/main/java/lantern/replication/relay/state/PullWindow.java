package lantern.replication.relay.state;

import lantern.base.cluster.Topology;

/**
 * How far one lane's parent may be ahead of its log. That bounds what is in flight as well as what
 * is held out of order or for a slow disk, so a lane carries at most one window in a round trip. A
 * lane that is too busy for its share therefore borrows from a reserve.
 */
public final class PullWindow {
  /** What all of a replica's lanes may borrow together. */
  public static final class Reserve {
    private static final long MIN_LANE_BYTES = 64 << 10;

    private final long sizeBytes;
    private long laneBytes;
    private long lentBytes;

    public Reserve(long sizeBytes, long laneBytes) {
      this.sizeBytes = sizeBytes;
      setLaneBytes(laneBytes);
    }

    public void setLaneBytes(long bytes) {
      laneBytes = Math.max(MIN_LANE_BYTES, bytes);
    }

    /** Behind a hung disk every lane's window fills, so each is held to its part of a budget. */
    public long fitInHeap(long windowBytes) {
      return Math.min(windowBytes, laneBytes);
    }
  }

  /** The shares of a replica's pullers together, if each has its usual lanes. */
  private static final long BUDGET_BYTES = 64 << 20;

  /** For each eighth of a home that the lane carries. */
  private static final long MIN_SHARE_BYTES = 2 << 20;

  private static final long MAX_SHARE_BYTES = 8 << 20;

  /** One in flight, one behind a hole that is being repaired, and one to catch up with. */
  private static final int ROUND_TRIPS = 3;

  /** Credit that has been given is still used, so a loan goes back by this part at a time. */
  private static final int REPAID_PART = 64;

  private final Reserve reserve;
  private final long fullShareBytes;
  private long loanBytes;

  public PullWindow(RelayContext context, LocalLane lane) {
    var topology = context.topology();
    long share =
        BUDGET_BYTES * topology.replicas(context.region()).size() / foreignEighths(topology);
    this.reserve = context.reserve();
    this.fullShareBytes = lane.weight() * Math.clamp(share, MIN_SHARE_BYTES, MAX_SHARE_BYTES);
  }

  private long shareBytes() {
    return reserve.fitInHeap(fullShareBytes);
  }

  public long bytes() {
    return shareBytes() + loanBytes;
  }

  /**
   * Credit counts only what has arrived, so the holes that are then filled come on top of it. So do
   * entries that are larger than a small heap's share.
   */
  public long mostHeldBytes() {
    return 3 * fullShareBytes + 2 * loanBytes;
  }

  /** The last puller may have borrowed all that it could. */
  public long mostInheritedBytes() {
    return 3 * fullShareBytes + 2 * reserve.sizeBytes;
  }

  /** Call it whenever the lane is tended. */
  public void fit(long bytesPerRoundTrip, long heldBytes) {
    long inUseBytes = Math.min(loanBytes, heldBytes - shareBytes());
    long keptBytes = Math.max(inUseBytes, loanBytes - Math.ceilDiv(loanBytes, REPAID_PART));
    long freeBytes = reserve.sizeBytes - reserve.lentBytes;
    borrow(
        Math.clamp(
            ROUND_TRIPS * bytesPerRoundTrip - shareBytes(), keptBytes, loanBytes + freeBytes));
  }

  public void repay() {
    borrow(0);
  }

  private static long foreignEighths(Topology topology) {
    return Math.max(1, topology.regions().size() - 1L) * Topology.LANES_PER_HOME;
  }

  private void borrow(long bytes) {
    reserve.lentBytes += bytes - loanBytes;
    loanBytes = bytes;
  }
}
