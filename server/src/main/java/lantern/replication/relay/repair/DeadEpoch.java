package lantern.replication.relay.repair;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import lantern.base.log.LogId;
import lantern.base.meter.Streak;
import lantern.base.topic.Epoch;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.Neighbour;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;

/**
 * Tells that a copy of another home's lane is in an epoch which its region has left, while that
 * home is unheard. If a neighbour's copy proves it, this one starts over from there. Otherwise the
 * replica keeps its copy, and takes no clients, whose cursors it would reset. Dates may be wrong,
 * so they only ever put out a minority.
 */
public final class DeadEpoch {
  /** While the home is heard, a new epoch reaches every replica sooner. */
  private static final long LASTING_NANOS = SECONDS.toNanos(2);

  private final Streak outnumbered = new Streak();
  private Epoch judged = Epoch.NONE;

  public void review(LocalLane copy, Peers peers, Collection<Neighbour> heard, long nowNanos) {
    var own = copy.mark().epoch();
    boolean isStale = isUnheard(copy, nowNanos);
    if (isStale && peers.all().stream().anyMatch(peer -> hasCutOff(peer, copy.mark()))) {
      copy.lane().yieldToOtherHistory();
      isStale = false;
    }
    // Neighbours that fall silent have not come back to this epoch.
    boolean wasLeft = own.equals(judged) && isLasting(nowNanos);
    judged = own;
    outnumbered.note(isStale && (wasLeft || haveMostLeft(copy, peers, heard)), nowNanos);
  }

  /** Whether it holds something of another home, which it does not hear now. */
  public static boolean isUnheard(LocalLane copy, long nowNanos) {
    return !copy.isHome()
        && copy.lane().isKept()
        && !copy.mark().epoch().equals(Epoch.NONE)
        && !LocalLane.isFed(copy.unfedNanos(nowNanos));
  }

  /** The home ended this mark's epoch at an earlier position, as after a restore. */
  private static boolean hasCutOff(Peer peer, LogId mark) {
    var end = peer.status().formerEnd().end();
    return end.epoch().equals(mark.epoch()) && end.position() < mark.position();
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
