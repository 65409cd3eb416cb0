package lantern.replication.relay.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import lantern.base.meter.Streak;
import lantern.base.topic.Epoch;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Neighbour;
import lantern.replication.relay.state.Peers;

/**
 * Tells that a copy of another home's lane is in an epoch which its region has left. Only the home
 * can prove that and have the copy replaced. Until then the replica keeps it, and takes no clients,
 * whose cursors it would reset. Dates may be wrong, so they only ever put out a minority.
 */
public final class DeadEpoch {
  /** While the home is heard, a new epoch reaches every replica sooner. */
  private static final long LASTING_NANOS = SECONDS.toNanos(2);

  private final Streak outnumbered = new Streak();
  private Epoch judged = Epoch.NONE;

  public void review(LocalLane copy, Peers peers, Collection<Neighbour> heard, long nowNanos) {
    var own = copy.mark().epoch();
    boolean isStale =
        !copy.isHome()
            && copy.lane().isKept()
            && !own.equals(Epoch.NONE)
            && !LocalLane.isFed(copy.unfedNanos(nowNanos));
    // Neighbours that fall silent have not come back to this epoch.
    boolean wasLeft = own.equals(judged) && isLasting(nowNanos);
    judged = own;
    outnumbered.note(isStale && (wasLeft || haveMostLeft(copy, peers, heard)), nowNanos);
  }

  public boolean isSuspected() {
    return outnumbered.holds();
  }

  public boolean isLasting(long nowNanos) {
    return outnumbered.hasLasted(LASTING_NANOS, nowNanos);
  }

  /** Most of the lane's keepers have, or some of them and most of the region. */
  private static boolean haveMostLeft(LocalLane copy, Peers peers, Collection<Neighbour> heard) {
    var own = copy.mark().epoch();
    var newer =
        peers.all().stream()
            .map(peer -> peer.status().mark().epoch())
            .filter(epoch -> epoch.isLikelyLaterThan(own))
            .toList();
    long later = newer.size();
    if (later == 0) return false;
    if (2 * later > peers.all().size() + 1) return true;
    // A home's lanes draw their epochs together, though not always in the same second.
    long inOtherColumns =
        heard.stream()
            .filter(neighbour -> neighbour.in(copy.id()) == null)
            .filter(
                neighbour ->
                    neighbour
                        .epochsOf(copy.id().home())
                        .anyMatch(epoch -> epoch.isPastHalfway(own, newer.getFirst())))
            .count();
    return 2 * (later + inOtherColumns) > heard.size() + 1;
  }
}
