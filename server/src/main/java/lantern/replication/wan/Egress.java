package lantern.replication.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import lantern.base.cluster.Region;

/**
 * Tells, from the nearest receivers' grants, when the way out of this region overflows. That is
 * half a second before a planner can know, and a second before its plan can land. Meanwhile the
 * home may <b>shed</b>: it sends nothing to the regions that another can feed.
 *
 * <p>An alarm needs a queue on the way to two regions, and drops on the way to one. Shedding makes
 * a region late by one repair, which those drops have done already. A region that has had time to
 * report the same queue, and has not, ends the alarm.
 */
public final class Egress {
  /** Time for a plan to land. If none does, rate control shares the egress again. */
  private static final long ALARM_NANOS = SECONDS.toNanos(3);

  /** From one alarm to the next, so that an egress which no plan fits is seldom shed. */
  private static final long REST_NANOS = 3 * ALARM_NANOS;

  /** Reports of one queue come this far apart, beside the difference in their round trips. */
  private static final long SKEW_NANOS = MILLISECONDS.toNanos(250);

  /** A backlog fills queues by design, and yields by itself within this time. */
  private static final long BACKLOG_NANOS = SECONDS.toNanos(1);

  private static final System.Logger LOG = System.getLogger(Egress.class.getName());

  private final Collection<WanLink> links;
  private final Map<Region, Long> queuedAtNanos = new HashMap<>();
  private long backlogAtNanos;
  private long alarmAtNanos;
  private long alarmRoundTripNanos;
  private boolean isAlarmed;
  private boolean isShedding;

  Egress(Collection<WanLink> links, long nowNanos) {
    this.links = links;
    this.backlogAtNanos = nowNanos;
    this.alarmAtNanos = nowNanos - REST_NANOS;
  }

  /** Whether some region is being left to another. */
  public boolean isShedding() {
    return isShedding;
  }

  /** Whether to leave a region to another. Ask only for one that has another. */
  public boolean sheds(long nowNanos) {
    if (isAlarmed && !isShedding) {
      isShedding = true;
      LOG.log(
          System.Logger.Level.INFO,
          "the egress overflows, so nearer regions feed the others for now");
      for (var link : links) link.takeFreedRoom(nowNanos);
    }
    return isShedding;
  }

  /** Says that some region is being sent a backlog. */
  public void catchesUp(long nowNanos) {
    backlogAtNanos = nowNanos;
  }

  void hear(WanLink link, RateGrant grant, long nowNanos) {
    if (grant.queue() == RateGrant.Queue.SHORT) return;
    queuedAtNanos.put(link.region(), nowNanos);
    if (!grant.overflowing() || nowNanos - alarmAtNanos < REST_NANOS) return;
    if (nowNanos - backlogAtNanos < BACKLOG_NANOS) return;
    if (queuedAtNanos.values().stream().filter(at -> nowNanos - at < SKEW_NANOS).count() < 2)
      return;
    isAlarmed = true;
    alarmAtNanos = nowNanos;
    alarmRoundTripNanos = 2 * link.steadyDelayNanos();
    tick(nowNanos);
  }

  void tick(long nowNanos) {
    if (!isAlarmed) return;
    isAlarmed = nowNanos - alarmAtNanos < ALARM_NANOS;
    for (var link : links) isAlarmed &= !contradicts(link, nowNanos);
    isShedding &= isAlarmed;
  }

  private boolean contradicts(WanLink link, long nowNanos) {
    if (link.demand() == 0) return false;
    long dueAtNanos = alarmAtNanos + 2 * link.steadyDelayNanos() - alarmRoundTripNanos + SKEW_NANOS;
    boolean hasHadItsSay = nowNanos - link.silenceNanos(nowNanos) > dueAtNanos;
    return hasHadItsSay
        && queuedAtNanos.getOrDefault(link.region(), Long.MIN_VALUE) < alarmAtNanos - SKEW_NANOS;
  }
}
