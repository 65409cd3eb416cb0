package lantern.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lantern.cluster.Region;
import lantern.cluster.Topology;
import lantern.log.Lane;
import lantern.log.RegionRoom;
import org.jspecify.annotations.Nullable;

/**
 * Says how far each home lane has expired: an event does so {@code retention} after the last
 * counted region received it. Every home replica keeps this up to date, since any may come to lead.
 */
public final class Retention {
  /**
   * @param maxHold how long a region that cannot be reached still counts
   */
  public record Policy(Duration retention, Duration maxHold) {}

  record Limits(long reachedThrough, long expiredThrough) {}

  private static final long SILENT_NANOS = SECONDS.toNanos(5);
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(400);
  private static final int SAMPLES_PER_WINDOW = 4096;

  private record Sample(long atNanos, long[] positions) {}

  private static final class Holder {
    /** Oldest first, and none of them yet a whole retention old. */
    final Deque<Sample> samples = new ArrayDeque<>();

    long[] latest;
    long[] aRetentionAgo;
    long shortUntilNanos;

    /** Since this process started, the region has been heard with room on some disk. */
    boolean wasPresent;

    long presentAtNanos;

    Holder(int lanes, long nowNanos) {
      latest = new long[lanes];
      aRetentionAgo = latest;
      shortUntilNanos = nowNanos;
      presentAtNanos = nowNanos;
    }
  }

  private final Policy policy;
  private final Region home;
  private final Map<Region, Holder> holders = new LinkedHashMap<>();

  Retention(Policy policy, Topology topology, Region home, long nowNanos) {
    this.policy = policy;
    this.home = home;
    topology
        .regions()
        .forEach(region -> holders.put(region, new Holder(topology.lanesPerHome(), nowNanos)));
  }

  /** A region, or the home itself, has each lane through these positions. */
  void heard(Region region, long[] positions, RegionRoom room, long nowNanos) {
    var holder = holders.get(region);
    if (holder == null) return;
    holder.latest = positions;
    holder.shortUntilNanos = room.mostAreShort() ? nowNanos + SILENT_NANOS : nowNanos;
    if (!room.allAreFull()) {
      holder.wasPresent = true;
      holder.presentAtNanos = nowNanos;
    }
    long spacing = Math.max(SAMPLE_NANOS, policy.retention.toNanos() / SAMPLES_PER_WINDOW);
    if (holder.samples.isEmpty() || nowNanos - holder.samples.getLast().atNanos >= spacing) {
      holder.samples.add(new Sample(nowNanos, positions));
    }
    age(holder, nowNanos);
  }

  /** The lane's absences as they should now stand. Only news of a region ends its absence. */
  List<Absence> absences(int lane, List<Absence> recorded, long clockMillis, long nowNanos) {
    var absences = new ArrayList<Absence>();
    holders.forEach(
        (region, holder) -> {
          long silentNanos = nowNanos - holder.presentAtNanos;
          boolean silent = silentNanos > SILENT_NANOS;
          if (region.equals(home) || (holder.wasPresent && !silent)) return;
          var absence = absenceOf(region, recorded);
          if (absence != null) {
            absences.add(absence);
          } else if (silent) {
            long sinceMillis = clockMillis - NANOSECONDS.toMillis(silentNanos);
            absences.add(new Absence(region, sinceMillis, holder.latest[lane]));
          }
        });
    return absences;
  }

  /**
   * For the lane's next entry. Samples do not survive a restart, so each entry also records what
   * was reached when it was written, and a new leader reads that back.
   *
   * @param homeIsShort most of the home's disks are short of room
   */
  Limits limits(
      Lane lane, List<Absence> absences, long clockMillis, boolean homeIsShort, long nowNanos) {
    boolean holds = !homeIsShort && !isShortElsewhere(nowNanos);
    var log = lane.log();
    int number = lane.id().number();
    long reached = log.committedThrough();
    long expired = reached;
    for (var region : holders.entrySet()) {
      var holder = region.getValue();
      age(holder, nowNanos);
      long has = holder.latest[number];
      long had = holder.aRetentionAgo[number];
      var absence = absenceOf(region.getKey(), absences);
      if (absence != null) {
        long absentMillis = clockMillis - absence.sinceClockMillis();
        if (!holds || absentMillis > policy.maxHold.toMillis()) continue;
        has = Math.max(has, absence.receivedThrough());
        if (absentMillis >= policy.retention.toMillis()) {
          had = Math.max(had, absence.receivedThrough());
        }
      }
      reached = Math.min(reached, has);
      expired = Math.min(expired, had);
    }
    expired = Math.max(expired, log.reachedAsOf(clockMillis - policy.retention.toMillis()));
    var last = log.last();
    return new Limits(
        Math.max(reached, last.reachedThrough()), Math.max(expired, last.expiredThrough()));
  }

  private boolean isShortElsewhere(long nowNanos) {
    for (var holder : holders.values()) if (nowNanos < holder.shortUntilNanos) return true;
    return false;
  }

  private static @Nullable Absence absenceOf(Region region, List<Absence> absences) {
    for (var absence : absences) if (absence.region().equals(region)) return absence;
    return null;
  }

  private void age(Holder holder, long nowNanos) {
    long retentionNanos = policy.retention.toNanos();
    while (!holder.samples.isEmpty()
        && nowNanos - holder.samples.getFirst().atNanos >= retentionNanos) {
      holder.aRetentionAgo = holder.samples.removeFirst().positions;
    }
  }
}
