package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How fast viewers may be sent events. There is no limit until the host's network overflows, and
 * one lasts only while that goes on, or queues return. See journal/holding-viewers-back.md.
 */
final class RateLimit {
  static final double NONE = Double.POSITIVE_INFINITY;

  /** Bytes a second. A process that sends less is not what fills a network. */
  private static final double LEAST = 125_000;

  /** Viewers yield no further than to this share of their peers' bytes. */
  private static final double SHARE_OF_PEERS = 0.5;

  /** Losses and rates are counted over so long. */
  static final long ROUND_NANOS = MILLISECONDS.toNanos(190);

  // A limit begins after so many rounds of overflow in a row. At viewers' usual rate, those must
  // outlast an oversold host's bad spell.
  private static final int ROUNDS_IN_A_SURGE = 3;
  private static final int ROUNDS_AT_THE_USUAL_RATE = 25;

  // A surge is so many times viewers' average over so many seconds, without those that overflowed.
  private static final double SURGE = 2;
  private static final double USUAL_SECONDS = 5;

  /** A few bulk transfers keep a queue too, but cost the others less. */
  static final double LOST_SHARE = 0.02;

  /** What viewers must lose to begin a limit with no queue to show, as under a policer. */
  private static final double LOST_SHARE_ALONE = 0.1;

  /** Such losses that outlast so many cuts are not a policer's, and are ignored until they end. */
  private static final int VAIN_CUTS_MAX = 12;

  /** For so long after a stall, losses are taken for its own, or those of briefer ones. */
  private static final long STALL_EXPLAINS_NANOS = MILLISECONDS.toNanos(3000);

  /** Peers may send so few packets that a round misses their losses. */
  private static final double KEPT_EACH_ROUND = 0.8;

  /** A queue that lasts so long is not a burst's. */
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(100);

  private static final double CUT = 0.8;

  /** The limit doubles each second once the last overflow is this old, and more slowly before. */
  private static final double WARY_NANOS = MILLISECONDS.toNanos(6000);

  private static final long UNNEEDED_NANOS = MILLISECONDS.toNanos(1000);

  private double limit = NONE;
  private double floor = LEAST;
  private double usualRate;
  private double peersLostShare;
  private long sinceStallNanos = STALL_EXPLAINS_NANOS;
  private int vainCuts;
  private long queueNanos;
  private long sinceOverflowNanos;
  private long unneededNanos;

  // Of this round.
  private long roundNanos;
  private long viewersBytes;
  private Acks peers = Acks.NONE;
  private Acks viewers = Acks.NONE;

  // Of the rounds in a row that overflowed.
  private int overflows;
  private double overflowRates;

  /** While a queue overflows, what TCP already holds must leave first. */
  double bytesPerSecond() {
    return limit != NONE && overflows > 0 && queueNanos > 0 ? floor : limit;
  }

  /**
   * @param nanos since the last look, in which viewers were sent those bytes
   * @param hasHeldBack some viewer waited for the limit in that time
   */
  void look(Acks ofPeers, Acks ofViewers, long nanos, long bytes, boolean hasHeldBack) {
    peers = peers.plus(ofPeers);
    viewers = viewers.plus(ofViewers);
    viewersBytes += bytes;
    roundNanos += nanos;
    Acks all = ofPeers.plus(ofViewers);
    // Viewers alone may just be distant, or all have been sent a burst.
    boolean isStalled = ofPeers.packets() > 0 && all.showAStall();
    sinceStallNanos = isStalled ? 0 : sinceStallNanos + nanos;
    if (isStalled && queueNanos < QUEUE_NANOS) limit = NONE;
    if (roundNanos >= ROUND_NANOS) endRound();
    noteQueue(all, nanos);
    sinceOverflowNanos = overflows > 0 ? 0 : sinceOverflowNanos + nanos;
    double boldness = Math.min(1, sinceOverflowNanos / WARY_NANOS);
    limit *= Math.pow(2, boldness * boldness * nanos / 1e9);
    unneededNanos = hasHeldBack || overflows > 0 ? 0 : unneededNanos + nanos;
    if (unneededNanos >= UNNEEDED_NANOS) limit = NONE;
  }

  /** Each queue cuts once, since one that stays and loses nothing may be another program's. */
  private void noteQueue(Acks all, long nanos) {
    if (all.prompt() > 0) queueNanos = 0;
    if (!all.showAQueue()) return;
    if (queueNanos < QUEUE_NANOS && queueNanos + nanos >= QUEUE_NANOS) cut();
    queueNanos += nanos;
  }

  private void endRound() {
    double seconds = roundNanos / 1e9;
    double peersRate = Math.max(peers.sentBytes(), peers.receivedBytes()) / seconds;
    floor = Math.max(LEAST, SHARE_OF_PEERS * peersRate);
    peersLostShare = Math.max(peers.lostShare(), KEPT_EACH_ROUND * peersLostShare);
    if (hasOverflowed()) {
      overflowRates += viewersBytes / seconds;
      double rate = overflowRates / ++overflows;
      int rounds = rate > SURGE * usualRate ? ROUNDS_IN_A_SURGE : ROUNDS_AT_THE_USUAL_RATE;
      if (limit == NONE && overflows >= rounds && rate > floor) limit = rate;
      cut();
    } else {
      overflowRates = overflows = 0;
      usualRate += (viewersBytes / seconds - usualRate) * Math.min(1, seconds / USUAL_SECONDS);
    }
    roundNanos = viewersBytes = 0;
    peers = viewers = Acks.NONE;
  }

  /** Losses on one side alone are those of its own paths. */
  private boolean hasOverflowed() {
    if (limit == NONE && sinceStallNanos < STALL_EXPLAINS_NANOS) return false;
    Acks all = peers.plus(viewers);
    if (all.showAQueue()) return all.lostShare() > LOST_SHARE;
    if (viewers.lostShare() <= LOST_SHARE_ALONE) vainCuts = 0;
    else if (limit != NONE) vainCuts++;
    if (vainCuts >= VAIN_CUTS_MAX) {
      limit = NONE;
      return false;
    }
    double share = limit == NONE ? LOST_SHARE_ALONE : LOST_SHARE;
    return peersLostShare > LOST_SHARE && viewers.lostShare() > share;
  }

  private void cut() {
    limit = Math.max(floor, CUT * limit);
  }
}
