package lantern.edge.delivery;

/**
 * How fast a host's viewers may be sent events. There is no limit until the host loses packets. The
 * limit then starts a little under what the network carried, falls with each spell of losses, and
 * rises between them. If holding back does not stop the losses, they are not the host's, and the
 * limit ends. See journal/room-for-peers.md.
 */
final class RateLimit {
  static final double NONE = Double.POSITIVE_INFINITY;

  /** Bytes a second. A host that sends less is not taken to be full. */
  private static final double LEAST = 125_000;

  // A round is lossy past these. The second share applies while viewers wait for the limit.
  private static final int FEW_PACKETS = 8;
  private static final double LOST_SHARE = 0.03;
  private static final double LOST_SHARE_AT_THE_LIMIT = 0.015;

  private static final double BACKGROUND_LOST_SHARE_MAX = 0.05;

  /** What was learnt of the network is half forgotten in about a minute. */
  private static final double KEPT_EACH_ROUND = 0.998;

  /** Losses at a rate that was lately safe may be a hiccup, unless they last so many rounds. */
  private static final int HICCUP_ROUNDS = 5;

  /** A rate counts as safe up to this many times the highest that lost nothing. */
  private static final double SAFE_MARGIN = 1.2;

  /** Viewers who get under this many times their usual rate are not what filled the network. */
  private static final double UNUSUAL = 2;

  private static final double USUAL_OVER_SECONDS = 10;

  private static final double CUT = 0.85;

  /** While losses last, viewers get this share of the limit, so that TCP's backlog can leave. */
  private static final double WHILE_LOSING = 0.5;

  /** Lost packets are still being sent again for so many rounds. */
  private static final int ROUNDS_TO_SETTLE = 3;

  // Losses that last cut the limit again, until it is this share of what the network carried.
  private static final double CUT_AGAIN = 0.7;
  private static final double LEAST_SHARE = 0.15;

  // Holding back is in vain if the host sends this share of what was carried, or after so long.
  private static final double SENT_IN_VAIN = 0.8;
  private static final int LONGEST_SPELL_ROUNDS = 15;

  /** Viewers who have less of the host's traffic are not the first to be held back. */
  private static final double MINOR_SHARE = 0.25;

  /** A limit that is this many times what viewers were sent has held nobody back for long. */
  private static final double FAR_TOO_HIGH = 2;

  // A limit that may be a mistake rises fast. One that further losses confirm rises slowly.
  private static final double RISE_MAX = 0.15;
  private static final double RISE_MIN = 0.003;
  private static final double RISE_GROWTH = 1.05;
  private static final double RISE_KEPT_AT_A_CUT = 0.1;

  private static final int ROUNDS_UNNEEDED = 25;

  private double limit = NONE;
  private double rise;
  private double safeRate;

  /** Of viewers' events. A round of losses or waiting counts as nothing, which wears it down. */
  private double usualRate;

  private double backgroundLostShare;
  private int roundsUnneeded;

  // Of the present spell of losses.
  private int lossyRounds;
  private double mostCarried;
  private double lastCarried;
  private boolean hasCut;
  private int roundsSinceCut;
  private int roundsInVain;
  private int unexplainedRounds;

  double bytesPerSecond() {
    return hasCut ? WHILE_LOSING * limit : limit;
  }

  boolean isLosing() {
    return lossyRounds > 0;
  }

  /**
   * @param viewersRate what this process sent its viewers. Others may share the host
   * @param hasHeldBack some viewer waited for the limit in this round
   * @param isDraining large events that began earlier explain any losses, whatever the limit is
   */
  void endRound(
      SentTraffic round,
      double seconds,
      double viewersRate,
      boolean hasHeldBack,
      boolean isDraining) {
    double carried = round.carriedBytes() / seconds;
    backgroundLostShare *= KEPT_EACH_ROUND;
    safeRate *= KEPT_EACH_ROUND;
    boolean isClean = carried < LEAST || !isLossy(round, hasHeldBack);
    double weight = Math.min(1, seconds / USUAL_OVER_SECONDS);
    usualRate += weight * ((isClean && !hasHeldBack ? viewersRate : 0) - usualRate);
    if (isClean) {
      endCleanRound(carried, hasHeldBack);
      return;
    }
    lossyRounds++;
    roundsUnneeded = 0;
    // A burst's losses are seen a round late, so one round alone may seem to have carried far more.
    mostCarried = lossyRounds == 1 ? 0 : Math.max(mostCarried, Math.min(carried, lastCarried));
    lastCarried = carried;
    if (!hasCut) {
      boolean isPastSafe = round.bytes() / seconds > SAFE_MARGIN * safeRate;
      boolean isFull = hasHeldBack || isPastSafe || lossyRounds >= HICCUP_ROUNDS;
      if (isFull && viewersRate >= UNUSUAL * usualRate) cut(viewersRate, round.lostShare());
    } else {
      if (++roundsSinceCut % (ROUNDS_TO_SETTLE + 1) == 0 && limit > LEAST_SHARE * mostCarried)
        limit = Math.max(LEAST, CUT_AGAIN * limit);
      if (isDraining) limit = Math.clamp(CUT * carried, LEAST, Math.max(LEAST, limit));
      else giveUpIfInVain(round.bytes() / seconds, round.lostShare());
    }
  }

  private boolean isLossy(SentTraffic round, boolean hasHeldBack) {
    double share = hasHeldBack ? LOST_SHARE_AT_THE_LIMIT : LOST_SHARE;
    return round.lostPackets() >= FEW_PACKETS
        && round.lostShare() > share + 2 * backgroundLostShare;
  }

  private void endCleanRound(double carried, boolean hasHeldBack) {
    safeRate = Math.max(safeRate, carried);
    // Stalls cut the limit as a full network does, so only what was lately safe tells them apart.
    boolean hasRoom = SAFE_MARGIN * carried < safeRate;
    if (hasHeldBack && !hasCut) limit *= 1 + (hasRoom ? RISE_MAX : rise);
    rise = Math.min(RISE_MAX, rise * RISE_GROWTH);
    roundsUnneeded = hasHeldBack ? 0 : roundsUnneeded + 1;
    if (roundsUnneeded >= ROUNDS_UNNEEDED) limit = NONE;
    endSpell();
  }

  private void cut(double viewersRate, double lostShare) {
    double viewersCarried = viewersRate * (1 - lostShare);
    double share = Math.clamp(viewersCarried, MINOR_SHARE * lastCarried, lastCarried);
    boolean isFirst = limit > FAR_TOO_HIGH * Math.max(viewersRate, lastCarried / 2);
    limit = Math.max(LEAST, CUT * (isFirst ? share : limit));
    rise = isFirst ? RISE_MAX : Math.max(RISE_MIN, rise * RISE_KEPT_AT_A_CUT);
    hasCut = true;
  }

  private void giveUpIfInVain(double sentRate, double lostShare) {
    roundsInVain = sentRate < SENT_IN_VAIN * mostCarried ? roundsInVain + 1 : 0;
    // Losses that are too heavy to be ignored would only start the limit again.
    if (lostShare < LOST_SHARE + 2 * BACKGROUND_LOST_SHARE_MAX) unexplainedRounds++;
    if (roundsInVain < ROUNDS_TO_SETTLE && unexplainedRounds < LONGEST_SPELL_ROUNDS) return;
    backgroundLostShare = Math.min(BACKGROUND_LOST_SHARE_MAX, lostShare);
    limit = NONE;
    endSpell();
  }

  private void endSpell() {
    lossyRounds = roundsSinceCut = roundsInVain = unexplainedRounds = 0;
    mostCarried = 0;
    hasCut = false;
  }
}
