package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.base.log.RegionRoom;
import lantern.base.topic.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * Says how far each home lane has expired: an event does so {@code retention} after the last
 * counted region received it. Every home replica keeps this up to date, since any may come to lead.
 * A region counts, or is absent, for each lane by itself.
 */
public final class Retention {
  /**
   * @param maxHold how long a region that cannot be reached still counts
   */
  public record Policy(Duration retention, Duration maxHold) {}

  record Limits(long reachedThrough, long expiredThrough) {}

  /**
   * An entry's {@code reachedThrough} was already this old when it was written, since it is
   * confirmed first. That takes longer; the rest is a margin for the lane's clock.
   */
  private static final long REACHED_AGE_MILLIS =
      NANOSECONDS.toMillis(Receipts.CONFIRM_NANOS) * 3 / 4;

  /** Which of a lane's histories a position is in. A dropped lane may return in the same epoch. */
  private record History(long drops, Epoch epoch) {}

  private record Kept(History history, Map<Region, Receipts> byRegion) {}

  private final Policy policy;
  private final Topology topology;
  private final Region home;

  // Both by the lane's number.
  private final List<Lane> lanes;
  private final List<Kept> kept = new ArrayList<>();

  Retention(Policy policy, Topology topology, Region home, List<Lane> lanes, long nowNanos) {
    this.policy = policy;
    this.topology = topology;
    this.home = home;
    this.lanes = lanes;
    for (var lane : lanes) kept.add(noReceipts(historyOf(lane), nowNanos));
  }

  /**
   * A region, or the home itself, has a lane through this position. What it has past the end of
   * this log may be a branch that the home has lost, so that does not count.
   */
  void heard(Region region, int lane, long position, RegionRoom room, long nowNanos) {
    var receipts = receiptsOf(lane, nowNanos).get(region);
    long held = Math.min(position, lanes.get(lane).log().last().position());
    if (receipts != null) receipts.heard(held, room, nowNanos);
  }

  /** The lane's absences as they should now stand. Only news of a region ends its absence. */
  List<Absence> absences(int lane, List<Absence> recorded, long clockMillis, long nowNanos) {
    var absences = new ArrayList<Absence>();
    for (var each : receiptsOf(lane, nowNanos).entrySet()) {
      var region = each.getKey();
      var receipts = each.getValue();
      if (region.equals(home) || receipts.isPresent(nowNanos)) continue;
      var absence = absenceOf(region, recorded);
      if (absence != null) {
        absences.add(absence);
      } else if (receipts.isAbsent(nowNanos)) {
        long sinceMillis = clockMillis - NANOSECONDS.toMillis(receipts.absentNanos(nowNanos));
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
   */
  Limits limits(Lane lane, List<Absence> absences, long clockMillis, long nowNanos) {
    var byRegion = receiptsOf(lane.id().number(), nowNanos);
    boolean holds = !isShortOfDisk(byRegion, nowNanos);
    var log = lane.log();
    long reached = log.committedThrough();
    long expired = reached;
    for (var each : byRegion.entrySet()) {
      long has = each.getValue().confirmedThrough();
      long had = each.getValue().aRetentionAgo(nowNanos);
      var absence = absenceOf(each.getKey(), absences);
      if (absence != null) {
        long absentMillis = clockMillis - absence.sinceClockMillis();
        if (absentMillis > policy.maxHold.toMillis()) continue;
        has = Math.max(has, absence.receivedThrough());
        if (absentMillis >= policy.retention.toMillis()) {
          had = Math.max(had, absence.receivedThrough());
        }
      }
      reached = Math.min(reached, has);
      if (absence == null || holds) expired = Math.min(expired, had);
    }
    long readBackMillis = clockMillis - policy.retention.toMillis() + REACHED_AGE_MILLIS;
    var last = log.last();
    return new Limits(
        Math.max(reached, last.reachedThrough()),
        Math.max(Math.max(expired, log.reachedAsOf(readBackMillis)), last.expiredThrough()));
  }

  /** Receipts are bare positions, so they end with the history that they were given for. */
  private Map<Region, Receipts> receiptsOf(int lane, long nowNanos) {
    var history = historyOf(lanes.get(lane));
    if (!kept.get(lane).history.equals(history)) kept.set(lane, noReceipts(history, nowNanos));
    return kept.get(lane).byRegion;
  }

  private Kept noReceipts(History history, long nowNanos) {
    var byRegion = new LinkedHashMap<Region, Receipts>();
    topology.regions().forEach(it -> byRegion.put(it, new Receipts(policy.retention, nowNanos)));
    return new Kept(history, byRegion);
  }

  private static History historyOf(Lane lane) {
    return new History(lane.drops(), lane.log().last().epoch());
  }

  /** One disk never ends another home's hold, even if it is all that its region has. */
  private boolean isShortOfDisk(Map<Region, Receipts> byRegion, long nowNanos) {
    for (var each : byRegion.entrySet()) {
      if (!each.getValue().hasLastingShortage(nowNanos)) continue;
      if (each.getKey().equals(home) || topology.replicas(each.getKey()).size() > 1) return true;
    }
    return false;
  }

  private static @Nullable Absence absenceOf(Region region, List<Absence> absences) {
    for (var absence : absences) if (absence.region().equals(region)) return absence;
    return null;
  }
}
