package lantern.replication.relay;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.replication.relay.LaneStatus.Fitness;

/**
 * Whether this replica's own way in from other regions is too thin for pulling. One lane's finding
 * holds for all, or the replica would take others as soon as it had given that one up.
 */
final class ThinEnd {
  private static final System.Logger LOG = System.getLogger(ThinEnd.class.getName());

  /** Only pulling again shows whether it has been mended, and that makes lanes seconds late. */
  private static final long YIELD_NANOS = MINUTES.toNanos(10);

  /** Longer than a sound neighbour is behind for after a stall. */
  private static final long NONE_FIT_NANOS = SECONDS.toNanos(5);

  /** Time for the neighbours to hear of a finding, so that theirs run out first. */
  private static final long NEW_NANOS = SECONDS.toNanos(2);

  private long untilNanos = Long.MIN_VALUE;
  private long newUntilNanos = Long.MIN_VALUE;
  private long hopesUntilNanos = Long.MIN_VALUE;
  private boolean isYielding;

  void found(long nowNanos) {
    if (nowNanos >= untilNanos) isYielding = false;
    untilNanos = nowNanos + YIELD_NANOS;
    newUntilNanos = nowNanos + NEW_NANOS;
  }

  /**
   * It begins to yield only to a neighbour that is fit, and goes on through that one's sickness.
   * The finding is dropped once no neighbour has been as good, in any lane, for a while.
   *
   * <p>A new finding also yields to neighbours that are yielding themselves, and may have been
   * mended since. Then none is fit, and the older findings are dropped first.
   */
  boolean yieldsTo(Peers peers, long nowNanos) {
    if (nowNanos >= untilNanos) return false;
    var enough = isYielding ? Fitness.SICK : Fitness.FIT;
    if (peers.any(peer -> peer.status().fitness().compareTo(enough) <= 0)
        || (nowNanos < newUntilNanos && peers.any(ThinEnd::mayBeYielding)))
      hopesUntilNanos = nowNanos + NONE_FIT_NANOS;
    if (nowNanos >= hopesUntilNanos) {
      untilNanos = nowNanos;
      return false;
    }
    if (!isYielding) {
      LOG.log(
          System.Logger.Level.WARNING,
          "too little arrives here from other regions, though their links have room, so the"
              + " neighbours pull for the next 10 minutes. Check this machine's network");
    }
    isYielding = true;
    return true;
  }

  private static boolean mayBeYielding(Peer peer) {
    return peer.status().fitness() == Fitness.UNFED && peer.status().hasSource();
  }
}
