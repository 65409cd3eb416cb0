package lantern.replication.relay;

import static java.util.concurrent.TimeUnit.MINUTES;

import lantern.replication.relay.LaneStatus.Fitness;

/**
 * Whether this replica's own way in from other regions is too thin for pulling. One lane's finding
 * holds for all, or the replica would take others as soon as it had given that one up.
 */
final class ThinEnd {
  private static final System.Logger LOG = System.getLogger(ThinEnd.class.getName());

  /** Only pulling again shows whether it has been mended, and that makes lanes seconds late. */
  private static final long YIELD_NANOS = MINUTES.toNanos(10);

  private long untilNanos = Long.MIN_VALUE;
  private boolean isLogged;

  void found(long nowNanos) {
    if (nowNanos >= untilNanos) isLogged = false;
    untilNanos = nowNanos + YIELD_NANOS;
  }

  /** The finding is dropped once no neighbour would do better. */
  boolean yieldsTo(Peers peers, long nowNanos) {
    if (nowNanos >= untilNanos) return false;
    if (!peers.any(peer -> peer.status().fitness() == Fitness.FIT)) {
      untilNanos = nowNanos;
      return false;
    }
    if (!isLogged) {
      LOG.log(
          System.Logger.Level.WARNING,
          "too little arrives here from other regions, though their links have room, so the"
              + " neighbours pull for the next 10 minutes. Check this machine's network");
    }
    isLogged = true;
    return true;
  }
}
