package lantern.replication.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;
import lantern.base.admission.Dismissals;

/**
 * The one rule by which a replica sends viewers to its neighbours: as many as would be served
 * better there, and no faster than the neighbours say that they have processor time for.
 */
final class Shedding {
  /** Viewers go in proportion to their lag over the limit. At this much, all go in a second. */
  private static final long ALL_IN_A_SECOND_NANOS = SECONDS.toNanos(1);

  /**
   * A host's stops, or a duty that it is handing over, may explain this much lag over the limit.
   * Closing its viewers would delay them for longer.
   */
  private static final long BORNE_NANOS = SECONDS.toNanos(1);

  /** Few enough for one neighbour to take, since no more may have room on their disks. */
  private static final int OVERTAKEN_PER_SECOND = 500;

  /** However busy the neighbours, this many do them no harm. */
  private static final int FEW_PER_SECOND = 50;

  /**
   * @param lateNanos how far its lag is over the limit, if it is unready for that
   * @param isOvertaken a lane has stopped here for want of room, and goes on at a neighbour
   * @param isSlow it would hold up the publishes that it passes on
   */
  record Trouble(long lateNanos, boolean isOvertaken, boolean isSlow) {}

  private final Evening evening = new Evening();
  private long eveningPerSecond;
  private long evenAtNanos;

  /** How many it had when its lag went over the limit. */
  private long viewersAtFirst;

  Shedding(long nowNanos) {
    this.evenAtNanos = nowNanos;
  }

  /**
   * @param mean the region's viewers for each replica; empty unless all are well
   * @param arrivalsPerSecond this replica's share of those that the neighbours have time for
   */
  Dismissals decide(
      Trouble trouble,
      long viewers,
      OptionalLong mean,
      int replicas,
      long arrivalsPerSecond,
      long nowNanos) {
    if (nowNanos >= evenAtNanos || mean.isEmpty()) {
      evenAtNanos = nowNanos + SECONDS.toNanos(1);
      eveningPerSecond = evening.toSendAway(viewers, mean, replicas);
    }
    long lateNanos = Math.clamp(trouble.lateNanos - BORNE_NANOS, 0, ALL_IN_A_SECOND_NANOS);
    viewersAtFirst = lateNanos > 0 ? Math.max(viewersAtFirst, Math.max(1, viewers)) : 0;
    long forLag = Math.ceilDiv(viewersAtFirst * lateNanos, ALL_IN_A_SECOND_NANOS);
    long forTrouble = Math.max(forLag, trouble.isOvertaken ? OVERTAKEN_PER_SECOND : 0);
    long wanted = forTrouble > 0 ? forTrouble : eveningPerSecond;
    long budget = Math.max(FEW_PER_SECOND, arrivalsPerSecond);
    return new Dismissals((int) Math.min(wanted, budget), forTrouble == 0, trouble.isSlow);
  }
}
