package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * The evidence that this replica stays so far behind most neighbours that its viewers should use
 * those. A backlog that the neighbours had too is no evidence while this replica gains on it.
 */
final class LagEvidence {
  private static final Limit LAG = new Limit(2, MILLISECONDS.toNanos(150));

  /** Among strained or starved neighbours, any replica's lanes may be late for a while. */
  private static final Limit LAG_AMONG_STRAINED = new Limit(4, MILLISECONDS.toNanos(2000));

  /** The usual lag is mostly distance, and a starved host's viewers need not wait twice that. */
  private static final Limit LAG_WHILE_STARVED = new Limit(1, MILLISECONDS.toNanos(300));

  /** Time enough to catch up after a pause, or after a split has healed. */
  private static final long PROVEN_IN_NANOS = MILLISECONDS.toNanos(2000);

  /** A lag over this is a backlog. Work on one may also stand still for this long. */
  private static final long BACKLOG_NANOS = SECONDS.toNanos(1);

  /** To gain on a backlog is to clear a second of it in this many. */
  private static final int GAIN_ONE_IN = 10;

  private final Evidence lanes;
  private final Evidence viewers;

  /** By the key of a lag, how much may be left by now of a backlog that was shared. */
  private final Map<String, Long> sharedNanos = new HashMap<>();

  private long excessNanos;
  private boolean isStarvedAndLate;
  private boolean isExcused;
  private long notedAtNanos;

  LagEvidence(long nowNanos) {
    this.lanes = new Evidence(LAG.marginNanos(), PROVEN_IN_NANOS, nowNanos);
    this.viewers = new Evidence(LAG.marginNanos(), PROVEN_IN_NANOS, nowNanos);
    this.notedAtNanos = nowNanos;
  }

  /**
   * @param wasBehind then strain excuses nothing, since its own viewers' move may be the cause
   */
  void note(
      HostJudge.OwnFigures reading,
      Usual usual,
      boolean wasBehind,
      boolean isStarved,
      long nowNanos) {
    var own = reading.waits();
    boolean isUsuallyLive = usual.median().lagNanos(Waits.VIEWERS) < BACKLOG_NANOS;
    var viewersLimit = isStarved && isUsuallyLive ? LAG_WHILE_STARVED : LAG;
    boolean mayBeHeldUp = usual.isStrained() || (usual.isAnyStarved() && !isStarved);
    var lanesLimit = mayBeHeldUp && !wasBehind ? LAG_AMONG_STRAINED : LAG;
    long lanesNanos = -LAG.marginNanos();
    long viewersNanos = lanesNanos;
    isExcused = reading.gainsOn().stream().anyMatch(home -> sharedNanos.getOrDefault(home, 0L) > 0);
    sharedNanos.keySet().retainAll(own.lagNanos().keySet());
    for (String key : own.lagNanos().keySet()) {
      if (key.equals(Waits.VIEWERS))
        viewersNanos = excessNanos(key, own, usual, viewersLimit, nowNanos);
      else lanesNanos = Math.max(lanesNanos, excessNanos(key, own, usual, lanesLimit, nowNanos));
    }
    excessNanos = Math.max(0, Math.max(lanesNanos, viewersNanos));
    isStarvedAndLate = isStarved && excessNanos > 0;
    lanes.note(lanesNanos, nowNanos);
    viewers.note(viewersNanos, nowNanos);
    notedAtNanos = nowNanos;
  }

  private long excessNanos(String key, Waits own, Usual usual, Limit limit, long nowNanos) {
    long ownNanos = own.lagNanos(key);
    long usualNanos = usual.median().lagNanos(key);
    long overNanos = limit.excessNanos(ownNanos, usualNanos);
    long leftNanos = sharedNanos.getOrDefault(key, 0L) - (nowNanos - notedAtNanos) / GAIN_ONE_IN;
    boolean isShared =
        overNanos <= 0
            && Math.min(ownNanos, usualNanos) > BACKLOG_NANOS
            && usualNanos < Waits.UNKNOWN;
    leftNanos = isShared ? ownNanos : Math.clamp(leftNanos, 0, ownNanos);
    sharedNanos.put(key, leftNanos);
    if (overNanos <= 0 || leftNanos == 0) return overNanos;
    isExcused = true;
    return Math.min(overNanos, ownNanos - leftNanos - BACKLOG_NANOS);
  }

  /**
   * A starved host will not catch up, so it needs no further proof. On a well one, viewers that lag
   * are a hot topic's, and would lag on any other too.
   */
  boolean isProof(boolean isSick) {
    return isStarvedAndLate || lanes.isProof() || (isSick && viewers.isProof());
  }

  boolean isGone() {
    return lanes.isGone() && viewers.isGone() && excessNanos == 0;
  }

  /** How far its worst lag is over the limit at this moment. */
  long excessNanos() {
    return excessNanos;
  }

  /** It gains on a backlog that its neighbours had too, and trails them in nothing else. */
  boolean isCatchingUp() {
    return isExcused && excessNanos == 0;
  }
}
