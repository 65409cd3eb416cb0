package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.base.meter.Streak;
import lantern.replication.relay.message.LaneStatus.Fitness;

/**
 * Whether this replica's own way in from other regions is too thin for pulling. One lane's finding
 * holds for all, or the replica would take others as soon as it had given that one up.
 *
 * <p>But one that has been left its neighbours' lanes may have room for its own, so it gives up
 * only theirs at first. Otherwise each yield would cause the next.
 */
public final class ThinEnd {
  private static final System.Logger LOG = System.getLogger(ThinEnd.class.getName());

  /** Only pulling again shows whether it has been mended, and that makes lanes seconds late. */
  private static final long YIELD_NANOS = MINUTES.toNanos(10);

  /** Longer than a sound neighbour is behind for after a stall. */
  private static final long NONE_FIT_NANOS = SECONDS.toNanos(5);

  /** Time for the neighbours to hear of a finding, so that theirs run out first. */
  private static final long NEW_NANOS = SECONDS.toNanos(2);

  /** Where neighbours have proved no better, a backlog must grow by this much to try them again. */
  private static final long WARY_GROWTH_MILLIS = 3000;

  private long untilNanos = Long.MIN_VALUE;
  private long newUntilNanos = Long.MIN_VALUE;
  private long hopesUntilNanos = Long.MIN_VALUE;
  private long waryUntilNanos = Long.MIN_VALUE;
  private long coveredAtNanos = Long.MIN_VALUE;
  private boolean keepsOwnLanes;
  private boolean isYielding;
  private long growthMillis;
  private long leastGrowthMillis;

  /** What the backlogs of all lanes have gained, in sum, on flows that have no room. */
  public long growthMillis() {
    return growthMillis;
  }

  public void noteGrowth(long millis) {
    growthMillis += millis;
    leastGrowthMillis = Math.min(leastGrowthMillis, growthMillis);
  }

  /** Too little has arrived from one moment until now. */
  public void found(long sinceNanos, long nowNanos) {
    boolean isFirst = nowNanos >= untilNanos;
    boolean wasCovering = coveredAtNanos >= sinceNanos;
    if (isFirst || (keepsOwnLanes && !wasCovering)) {
      if (wasCovering) beWary(nowNanos);
      else if (isWary(nowNanos)) return;
      isYielding = false;
      keepsOwnLanes = wasCovering;
    }
    untilNanos = nowNanos + YIELD_NANOS;
    newUntilNanos = nowNanos + NEW_NANOS;
  }

  /** What the finding means for one lane. */
  public final class InLane {
    private final Streak leftWithIt = new Streak();

    /**
     * It begins to yield only to a neighbour that is fit, and goes on through that one's sickness.
     * The finding is dropped once no neighbour has been as good for a while: in any lane, or in one
     * that this replica is left to pull.
     *
     * <p>A new finding also yields to neighbours that are yielding themselves, and may have been
     * mended since. Then none is fit, and the older findings are dropped first.
     *
     * @param turn this replica's place in the lane's succession
     * @param isPulling it is the lane's puller, and has a source
     */
    public boolean yieldsTo(Peers peers, int turn, boolean isPulling, long nowNanos) {
      boolean isCover =
          peers.any(it -> it.rank().turn() < turn && it.status().fitness() == Fitness.UNFED);
      if (isCover && isPulling) coveredAtNanos = nowNanos;
      if (nowNanos >= untilNanos || (keepsOwnLanes && !isCover)) {
        leftWithIt.reset();
        return false;
      }
      // Those whom it covers for must drop their findings first.
      long patienceNanos = keepsOwnLanes ? 2 * NONE_FIT_NANOS : NONE_FIT_NANOS;
      boolean hasHope = hasHope(peers, nowNanos);
      if (hasHope) hopesUntilNanos = nowNanos + patienceNanos;
      leftWithIt.note(isPulling && !hasHope, nowNanos);
      if (nowNanos >= hopesUntilNanos || leftWithIt.hasLasted(patienceNanos, nowNanos)) {
        untilNanos = nowNanos;
        if (isYielding) beWary(nowNanos);
        return false;
      }
      if (!isYielding) warn();
      isYielding = true;
      return true;
    }
  }

  private void beWary(long nowNanos) {
    waryUntilNanos = nowNanos + YIELD_NANOS;
    leastGrowthMillis = growthMillis;
  }

  private boolean isWary(long nowNanos) {
    return nowNanos < waryUntilNanos && growthMillis - leastGrowthMillis < WARY_GROWTH_MILLIS;
  }

  private boolean hasHope(Peers peers, long nowNanos) {
    var enough = isYielding ? Fitness.SICK : Fitness.FIT;
    return peers.any(peer -> peer.status().fitness().compareTo(enough) <= 0)
        || (nowNanos < newUntilNanos && peers.any(ThinEnd::mayBeYielding));
  }

  private void warn() {
    LOG.log(
        System.Logger.Level.WARNING,
        "too little arrives here from other regions, though their links have room, so {0} for the"
            + " next 10 minutes. Check this machine''s network",
        keepsOwnLanes ? "it pulls only its own share" : "the neighbours pull");
  }

  private static boolean mayBeYielding(Peer peer) {
    return peer.status().fitness() == Fitness.UNFED && peer.status().hasSource();
  }
}
