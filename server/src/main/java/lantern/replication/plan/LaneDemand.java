package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/** How much room one lane needs: its rate, and more while it is catching up too slowly. */
final class LaneDemand {
  /** A lane's rate is noisy, so it is averaged over this long. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(3);

  /** A home's rate must exceed its average by this much to be more than chance. */
  private static final double BURST = 1.25;

  private static final double BEHIND_MILLIS = 2 * LaneFeed.LIVE_MILLIS;

  /** A lane that is behind should gain this many seconds each second. */
  private static final double MIN_GAIN = 0.5;

  private static final double MAX_URGENCY = 2;

  /** What a lane counts for while every region has a backlog of it. */
  private static final double RETURN_WEIGHT = 1.4;

  private final Average rate;
  private final Average pastLagMillis;
  private final Average urgency;
  private double burstRate;
  private boolean isBehindEverywhere;

  LaneDemand(long nowNanos) {
    this.rate = new Average(MEMORY_NANOS, 0, nowNanos - 10 * MEMORY_NANOS);
    this.pastLagMillis = new Average(Capacity.MEMORY_NANOS, 0, nowNanos);
    this.urgency = new Average(2 * MEMORY_NANOS, 1, nowNanos);
  }

  /** When a whole home bursts, its lanes' averages are out of date. */
  static void followBurst(List<LaneDemand> ofOneHome) {
    double usual = ofOneHome.stream().mapToDouble(LaneDemand::rate).sum();
    if (ofOneHome.stream().mapToDouble(it -> it.burstRate).sum() <= BURST * usual) return;
    for (var it : ofOneHome) it.rate.raise(Math.max(0, it.burstRate - it.rate()));
  }

  static double meanUrgency(List<LaneDemand> all) {
    double weighted = all.stream().mapToDouble(it -> it.rate() * it.urgency.value()).sum();
    return weighted / all.stream().mapToDouble(LaneDemand::rate).sum();
  }

  /** In bytes a second. */
  double rate() {
    return Math.max(1, rate.value());
  }

  /**
   * As when its home has been away. The backlog then runs through the whole tree, whose fullest
   * part sets the pace, and no region is live for a move to disturb.
   */
  boolean isBehindEverywhere() {
    return isBehindEverywhere;
  }

  /**
   * @param leastLagMillis of the regions that are heard. Zero if none is, or the home is not
   */
  void readLeastLag(double leastLagMillis) {
    isBehindEverywhere = leastLagMillis > BEHIND_MILLIS;
  }

  /** What the lane counts for in a search. If all lanes are urgent, none is. */
  double weight(double meanUrgency) {
    if (isBehindEverywhere) return RETURN_WEIGHT * rate();
    return rate() * Math.max(1, urgency.value() / meanUrgency);
  }

  /**
   * @param atHome the home's report
   * @param lagMillis the worst of any region that is heard
   */
  void read(LaneFeed atHome, double lagMillis, long nowNanos) {
    rate.add((double) atHome.rate(), nowNanos);
    burstRate = (double) atHome.burstRate();
    // An average trails a steady trend by its memory.
    double gainedMillis = pastLagMillis.add(lagMillis, nowNanos) - lagMillis;
    boolean isSlow = gainedMillis < MIN_GAIN * Capacity.MEMORY_NANOS / 1e6;
    urgency.add(lagMillis < BEHIND_MILLIS ? 1 : isSlow ? MAX_URGENCY : urgency.value(), nowNanos);
  }
}
