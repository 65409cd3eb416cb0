package lantern.replication.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.base.topic.Epoch;

/**
 * Tells that a copy of another home's lane is in an epoch which its region has left. Only the home
 * can prove that and have the copy replaced. Until then the replica keeps it, and takes no clients,
 * whose cursors it would reset. Dates may be wrong, so they only ever put out a minority.
 */
final class DeadEpoch {
  /** While the home is heard, a new epoch reaches every replica sooner. */
  private static final long LASTING_NANOS = SECONDS.toNanos(2);

  private final Streak outnumbered = new Streak();

  void review(LocalLane copy, Peers peers, long nowNanos) {
    var own = copy.mark().epoch();
    boolean isStale =
        !copy.isHome()
            && copy.lane().isKept()
            && !own.equals(Epoch.NONE)
            && !LocalLane.isFed(copy.unfedNanos(nowNanos));
    outnumbered.note(isStale && haveMostLeft(own, peers), nowNanos);
  }

  boolean isSuspected() {
    return outnumbered.holds();
  }

  boolean isLasting(long nowNanos) {
    return outnumbered.hasLasted(LASTING_NANOS, nowNanos);
  }

  private static boolean haveMostLeft(Epoch own, Peers peers) {
    long later =
        peers.all().stream()
            .filter(peer -> peer.status().mark().epoch().isLikelyLaterThan(own))
            .count();
    return 2 * later > peers.all().size() + 1;
  }
}
