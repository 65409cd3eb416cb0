package lantern.replication.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.Region;
import org.jspecify.annotations.Nullable;

/**
 * One region's egress and outgoing links, and which of them is to blame for a queue.
 *
 * <p>A full egress delays all that leaves the region, even control messages on links that carry no
 * lane. So the queue that all its links share is the egress's, and the rest is a link's own.
 */
final class Outbound {
  /** The egress is to blame if its part of a full link's queue is at least this. */
  private static final double SHARED = 0.4;

  /** Anything shorter may be a busy host. */
  private static final double MIN_QUEUE_MILLIS = 5;

  /** While the egress is tight, its links' queues differ by up to this much anyway. */
  private static final double NOISE_MILLIS = 35;

  /** Two regions at one distance may report the same moment this far apart. */
  private static final double SKEW_MILLIS = 200;

  /** At least what control messages take of a link, each second. */
  static final double CONTROL_RATE = 100_000;

  /** The link to one other region. */
  static final class Link {
    final Capacity capacity;
    final ProbeSchedule probes;
    final FlapDamping flaps;
    final Average queueMillis;
    double delayMillis;

    /** When a lane was last moved off it for being full. */
    long leftAtNanos;

    private @Nullable LinkSample worst;
    private long worstAtNanos;
    private long suspectSinceNanos;
    private long suspectAtNanos;

    Link(long nowNanos) {
      capacity = new Capacity(nowNanos);
      probes = new ProbeSchedule(capacity, CONTROL_RATE, nowNanos);
      flaps = new FlapDamping(nowNanos);
      queueMillis = new Average(Capacity.MEMORY_NANOS / 2, 0, nowNanos);
      suspectAtNanos = nowNanos - Capacity.MEMORY_NANOS;
      leftAtNanos = nowNanos - Capacity.MEMORY_NANOS;
    }

    /** Gives the recent report with the longest queue, which shedding keeps from growing old. */
    private LinkSample noteWorst(LinkSample inflow, boolean isShedding, long nowNanos) {
      boolean isOld = !isShedding && nowNanos - worstAtNanos > Capacity.MEMORY_NANOS;
      if (worst == null || isOld || inflow.queueMillis() >= worst.queueMillis()) {
        worst = inflow;
        worstAtNanos = nowNanos;
      }
      return worst;
    }

    /** Returns for how long it has been, allowing for short breaks. */
    private double suspect(long nowNanos) {
      if (nowNanos - suspectAtNanos >= Capacity.MEMORY_NANOS) suspectSinceNanos = nowNanos;
      suspectAtNanos = nowNanos;
      return (nowNanos - suspectSinceNanos) / 1e6;
    }
  }

  private record Reading(Link link, LinkSample inflow) {}

  private final Capacity egress;
  private final ProbeSchedule egressProbes;
  private final List<Link> links = new ArrayList<>();

  Outbound(int regions, long nowNanos) {
    this.egress = new Capacity(nowNanos);
    this.egressProbes = new ProbeSchedule(egress, (regions - 1) * CONTROL_RATE, nowNanos);
    for (int to = 0; to < regions; to++) links.add(new Link(nowNanos));
  }

  Capacity egress() {
    return egress;
  }

  Link link(int to) {
    return links.get(to);
  }

  /**
   * @param inflows what each region receives from this one, if that is known
   * @param isShedding the region has emptied its queue itself, by leaving some links idle
   */
  void learn(@Nullable LinkSample[] inflows, boolean isShedding, long nowNanos) {
    var readings = new ArrayList<Reading>();
    double total = 0;
    for (int to = 0; to < inflows.length; to++) {
      var inflow = inflows[to];
      var link = link(to);
      link.capacity.read(inflow == null ? 0 : (double) inflow.rate(), nowNanos);
      if (inflow == null) continue;
      total += (double) inflow.rate();
      link.delayMillis = (double) inflow.delayMillis();
      var worst = link.noteWorst(inflow, isShedding, nowNanos);
      if (isShedding) inflow = worst.asFull();
      link.queueMillis.add((double) inflow.queueMillis(), nowNanos);
      readings.add(new Reading(link, inflow));
    }
    egress.read(total, nowNanos);
    blame(readings, nowNanos);
  }

  /**
   * Returns whether any finding has been dropped.
   *
   * @param allFeeds the rate of all homes together
   */
  boolean reviewProbes(Map<Long, Long> delayMicros, double allFeeds, long nowNanos) {
    double ampleRate = allFeeds / TreeSearch.FREE_SHARE;
    boolean hasDropped = egressProbes.review(delayMicros, (links.size() - 1) * ampleRate, nowNanos);
    for (var link : links) hasDropped |= link.probes.review(delayMicros, ampleRate, nowNanos);
    return hasDropped;
  }

  /** One at a time, since they share the egress. That is probed through the widest link. */
  @Nullable LinkProbe probe(Region from, List<Region> regions, long nowNanos) {
    if (egress.isFull(nowNanos)) return null;
    Link widest = null;
    var schedules = new LinkedHashMap<ProbeSchedule, Link>();
    for (var link : links) {
      if (!link.flaps.isUp()) continue;
      schedules.put(link.probes, link);
      if (widest == null || link.capacity.rate() > widest.capacity.rate()) widest = link;
    }
    if (widest != null) schedules.put(egressProbes, widest);
    for (var it : schedules.keySet()) if (it.pending() != null) return it.pending();
    var next = schedules.keySet().stream().min(Comparator.comparingLong(ProbeSchedule::dueAtNanos));
    if (next.isEmpty() || nowNanos < next.get().dueAtNanos()) return null;
    return next.get().start(from, regions.get(links.indexOf(schedules.get(next.get()))), nowNanos);
  }

  private void blame(List<Reading> readings, long nowNanos) {
    double total = readings.stream().mapToDouble(it -> it.inflow.rate()).sum();
    double sharedMillis = readings.size() < 2 ? 0 : Double.MAX_VALUE;
    double meanNowMillis = 0;
    for (var it : readings) {
      sharedMillis = Math.min(sharedMillis, it.link.queueMillis.value());
      meanNowMillis += (double) it.inflow.queueMillis() / readings.size();
    }
    boolean isTight = egress.isTight(nowNanos);
    boolean isEgressFull = false;
    for (var it : readings) {
      if (!it.inflow.full()) continue;
      double queueMillis = it.link.queueMillis.value();
      double ownMillis = queueMillis - sharedMillis;
      if (sharedMillis > Math.max(MIN_QUEUE_MILLIS, SHARED * queueMillis)) {
        isEgressFull = true;
      } else if (ownMillis > (isTight ? NOISE_MILLIS : MIN_QUEUE_MILLIS)
          && it.link.suspect(nowNanos) >= (isTight ? 2 * SKEW_MILLIS : skewMillis(it, readings))) {
        double nowMillis = Math.min(ownMillis, (double) it.inflow.queueMillis());
        it.link.capacity.foundFull((double) it.inflow.rate(), nowMillis, nowNanos);
      }
    }
    // Reports of different moments count twice what moved between links. An average does not.
    double believed = Math.min(total, Math.max(egress.rate(), egress.peak()));
    if (isEgressFull) egress.foundFull(believed, meanNowMillis, nowNanos);
  }

  /** A link with no queue clears the egress only once its region has reported the same moment. */
  private static double skewMillis(Reading full, List<Reading> readings) {
    return readings.stream()
        .filter(it -> it.link.queueMillis.value() <= SHARED * full.link.queueMillis.value())
        .mapToDouble(it -> 2 * (it.link.delayMillis - full.link.delayMillis) + SKEW_MILLIS)
        .min()
        .orElse(0);
  }
}
