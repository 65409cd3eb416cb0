package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.base.log.LaneLog;
import lantern.base.log.RegionRoom;
import lantern.base.log.ReportTimes;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.base.topic.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * Says how far each home lane has expired: an event does so {@code retention} after the last
 * counted region received it. Every home replica keeps this up to date, since any may come to lead.
 * A region counts, or is absent, for each lane by itself.
 */
public final class Retention {
  /**
   * @param maxHold how long a region may lack an event, or be out of reach, and still count
   */
  public record Policy(Duration retention, Duration maxHold) {
    /** One part in this many is 500 per million, the most that NTP changes a clock's rate. */
    private static final int DRIFT_DIVISOR = 2000;

    static Policy read(WireReader in) {
      return new Policy(Duration.ofNanos(in.count()), Duration.ofNanos(in.count()));
    }

    void write(WireWriter out) {
      out.number(retention.toNanos()).number(maxHold.toNanos());
    }

    Policy orLonger(Policy other) {
      return new Policy(
          Collections.max(List.of(retention, other.retention)),
          Collections.max(List.of(maxHold, other.maxHold)));
    }

    /** How long a clock that runs fast must wait for {@code retention} to have passed. */
    private Duration safeRetention() {
      return retention.plusMillis(retention.toMillis() / DRIFT_DIVISOR);
    }
  }

  record Limits(long reachedThrough, long expiredThrough) {}

  /**
   * An entry's {@code reachedThrough} was already this old when it was written, since it is
   * confirmed first. That takes longer; the rest is a margin for the lane's clock.
   */
  private static final long REACHED_AGE_MILLIS =
      NANOSECONDS.toMillis(Receipts.CONFIRM_NANOS) * 3 / 4;

  /** A region that keeps up may seem this far behind, since reports are late or lost. */
  private static final long LAG_MILLIS = NANOSECONDS.toMillis(Receipts.SILENT_NANOS);

  /** Which of a lane's histories a position is in. A dropped lane may return in the same epoch. */
  private record History(long drops, Epoch epoch) {}

  private record Kept(History history, Map<Region, Receipts> byRegion) {}

  private Policy policy;
  private final Topology topology;
  private final Region home;
  private List<Region> neighboursRegions = List.of();
  private boolean isRelistDue;

  // Both by the lane's number.
  private final List<Lane> lanes;
  private final List<Kept> kept = new ArrayList<>();

  Retention(Policy policy, Topology topology, Region home, List<Lane> lanes, long nowNanos) {
    this.policy = policy;
    this.topology = topology;
    this.home = home;
    this.lanes = lanes;
    for (var lane : lanes) kept.add(noReceipts(historyOf(lane), nowNanos));
    topology.follow(this::relist, nowNanos);
  }

  Policy policy() {
    return policy;
  }

  /** What has expired stays so. */
  void adopt(Policy next) {
    if (next.equals(policy)) return;
    policy = next;
    for (var lane : kept) lane.byRegion.values().forEach(it -> it.retain(next.safeRetention()));
  }

  /**
   * This replica cannot hear one that its own file lacks, so it never calls that one absent. Only
   * an order or a shortage of disk ends such a hold.
   */
  void alsoHoldFor(List<Region> regions) {
    isRelistDue |= !regions.equals(neighboursRegions);
    neighboursRegions = regions;
  }

  private List<Region> regions() {
    return Stream.concat(topology.regionsKeeping(home).stream(), neighboursRegions.stream())
        .distinct()
        .toList();
  }

  /** A new region has received nothing, so events are held for it. */
  private void relist(long nowNanos) {
    isRelistDue = false;
    for (var lane : kept) {
      lane.byRegion.keySet().retainAll(regions());
      noReceipts(lane.history, nowNanos).byRegion.forEach(lane.byRegion::putIfAbsent);
    }
  }

  /**
   * A region, or the home itself, has a lane through this position. What it has past the end of
   * this log may be a branch that the home has lost, so that does not count.
   */
  void heard(
      Region region, int lane, long position, RegionRoom room, ReportTimes times, long nowNanos) {
    var receipts = receiptsOf(lane, nowNanos).get(region);
    long held = Math.min(position, lanes.get(lane).log().last().position());
    if (receipts != null) receipts.heard(held, room, times, nowNanos);
  }

  void heardAtSecondHand(Region region, int lane, long through, long nowNanos) {
    var receipts = receiptsOf(lane, nowNanos).get(region);
    if (receipts != null) receipts.heardAtSecondHand(through);
  }

  /**
   * How far a region has confirmed the lane, if that includes the entry which records this absence,
   * so that it has been back since. Otherwise 0.
   */
  long returnedThrough(int lane, Absence absence, long nowNanos) {
    var receipts = receiptsOf(lane, nowNanos).get(absence.region());
    long through = receipts == null ? 0 : receipts.presentThrough();
    if (through <= absence.receivedThrough()) return 0;
    var recorded = lanes.get(lane).log().configurationAt(through).map(Configuration::decode);
    return recorded.filter(it -> it.absences().contains(absence)).isPresent() ? through : 0;
  }

  /**
   * The lane's absences as they should now stand. Only news of a region ends its absence. One that
   * reports and receives nothing has one too, since the next process may never hear where it
   * stands.
   */
  List<Absence> absences(int lane, List<Absence> recorded, long clockMillis, long nowNanos) {
    var absences = new ArrayList<Absence>();
    var log = lanes.get(lane).log();
    for (var each : receiptsOf(lane, nowNanos).entrySet()) {
      var region = each.getKey();
      var receipts = each.getValue();
      if (region.equals(home) || !topology.keeps(region, home)) continue;
      boolean isStalled = receipts.isStill(nowNanos) && lags(receipts, log, clockMillis, nowNanos);
      if (receipts.isPresent(nowNanos) && !isStalled) continue;
      var absence = absenceOf(region, recorded);
      boolean isAbsentAnew =
          absence != null
              && receipts.isAbsent(nowNanos)
              && returnedThrough(lane, absence, nowNanos) > 0;
      if (absence != null && !isAbsentAnew) {
        absences.add(absence);
      } else if (isStalled || receipts.isAbsent(nowNanos)) {
        // A working leader would have recorded a longer one, so the silence was the home's.
        long absentNanos = Math.min(receipts.absentNanos(nowNanos), Receipts.SILENT_NANOS);
        long sinceMillis = clockMillis - NANOSECONDS.toMillis(absentNanos);
        absences.add(new Absence(region, sinceMillis, receipts.presentThrough()));
      }
    }
    return absences;
  }

  /**
   * For the lane's next entry. Receipts do not survive a restart, so each entry also records what
   * was reached when it was written, and a new leader reads that back.
   *
   * <p>A shortage of disk lets events expire while it lasts. It has no part in what was reached,
   * which never goes back, so the hold goes on afterwards for all that is left.
   *
   * <p>A region that has lacked an event for {@code max_hold} is left out of what was reached,
   * once. Its next hold starts there, so the log then stands still for it to be copied. If expiry
   * crept on instead, it would overtake each snapshot that the region began.
   */
  Limits limits(
      Lane lane, List<Absence> absences, Outages outages, long clockMillis, long nowNanos) {
    var byRegion = receiptsOf(lane.id().number(), nowNanos);
    boolean holds = !isShortOfDisk(byRegion, nowNanos);
    var log = lane.log();
    long reached = log.committedThrough();
    long expired = reached;
    long holdsFromMillis = outages.countBack(clockMillis, policy.maxHold.toMillis());
    long overdueBeforeMillis = outages.countBack(clockMillis, longestHoldMillis());
    for (var each : byRegion.entrySet()) {
      var receipts = each.getValue();
      long has = receipts.confirmedThrough();
      long had = receipts.aRetentionAgo(nowNanos);
      var absence = absenceOf(each.getKey(), absences);
      if (absence != null) {
        long absentMillis = clockMillis - absence.sinceClockMillis();
        if (absence.sinceClockMillis() < holdsFromMillis && !receipts.isPresent(nowNanos)) continue;
        has = Math.max(has, absence.receivedThrough());
        if (absentMillis >= policy.safeRetention().toMillis()) {
          had = Math.max(had, absence.receivedThrough());
        }
      }
      boolean isAway = !each.getKey().equals(home);
      if (!isAway || !isOverdue(receipts, absence, log, overdueBeforeMillis, nowNanos)) {
        reached = Math.min(reached, has);
      }
      boolean isUnheard = absence != null || !topology.keeps(each.getKey(), home);
      boolean givesWay =
          !holds && isAway && (isUnheard || lags(receipts, log, clockMillis, nowNanos));
      if (!givesWay) expired = Math.min(expired, had);
    }
    var last = log.last();
    return new Limits(
        Math.max(reached, last.reachedThrough()),
        Math.max(Math.max(expired, expiredByClock(log, clockMillis)), last.expiredThrough()));
  }

  /** What had reached every counted region a retention before this lane time, by the log alone. */
  long expiredByClock(LaneLog log, long clockMillis) {
    return log.reachedAsOf(clockMillis - policy.safeRetention().toMillis() + REACHED_AGE_MILLIS);
  }

  private static boolean lags(Receipts receipts, LaneLog log, long clockMillis, long nowNanos) {
    return receipts.isHeard(nowNanos)
        && receipts.pastLag.beginBefore(clockMillis - LAG_MILLIS, receipts.furthestThrough(), log);
  }

  /**
   * Whether a region has lacked an event for {@code max_hold}, of those that are still held for it.
   * Not if its position is unknown: the log may have been held back by another.
   */
  private boolean isOverdue(
      Receipts receipts, @Nullable Absence absence, LaneLog log, long beforeMillis, long nowNanos) {
    long known =
        Math.max(receipts.furthestThrough(), absence == null ? 0 : absence.receivedThrough());
    if (!receipts.isHeard(nowNanos) && (absence == null || known == 0)) return false;
    long has = Math.max(known, log.last().reachedThrough());
    return receipts.pastHold.beginBefore(beforeMillis, has, log);
  }

  /** How long a region may seem to lack an event, and still count. */
  long longestHoldMillis() {
    return LAG_MILLIS + policy.maxHold.toMillis();
  }

  /** Receipts are bare positions, so they end with the history that they were given for. */
  private Map<Region, Receipts> receiptsOf(int lane, long nowNanos) {
    if (isRelistDue) relist(nowNanos);
    var history = historyOf(lanes.get(lane));
    if (!kept.get(lane).history.equals(history)) kept.set(lane, noReceipts(history, nowNanos));
    return kept.get(lane).byRegion;
  }

  private Kept noReceipts(History history, long nowNanos) {
    var byRegion = new LinkedHashMap<Region, Receipts>();
    regions().forEach(it -> byRegion.put(it, new Receipts(policy.safeRetention(), nowNanos)));
    return new Kept(history, byRegion);
  }

  private static History historyOf(Lane lane) {
    return new History(lane.drops(), lane.log().last().epoch());
  }

  private boolean isShortOfDisk(Map<Region, Receipts> byRegion, long nowNanos) {
    for (var each : byRegion.entrySet()) {
      if (each.getValue().hasLastingShortage(nowNanos) && topology.has(each.getKey())) return true;
    }
    return false;
  }

  private static @Nullable Absence absenceOf(Region region, List<Absence> absences) {
    for (var absence : absences) if (absence.region().equals(region)) return absence;
    return null;
  }
}
