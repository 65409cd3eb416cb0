package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import lantern.base.cluster.LaneId;
import lantern.base.meter.Streak;

/**
 * How many lanes this replica's way in from other regions carries, and so which it should pull. The
 * unit is a lane: three lanes whose backlogs grow by a second in each second, in sum, show room for
 * two. The replica keeps the lanes that fit, its own first, and offers to pull no other.
 */
public final class PullCapacity {
  private static final System.Logger LOG = System.getLogger(PullCapacity.class.getName());

  /** A lane needs its own rate, and enough more to clear its backlog in this time. */
  private static final double CLEAR_WITHIN_MILLIS = 10_000;

  /** However long its backlog, half as much again is enough. */
  private static final double MAX_NEED = 1.5;

  /** After a lane has found room nowhere, a slow gain is better than passing lanes round. */
  private static final double MAX_NEED_IF_SCARCE = 1.1;

  private static final long SCARCE_NANOS = MINUTES.toNanos(1);

  /** Only pulling more shows whether it has been mended, and that makes lanes seconds late. */
  private static final long HOLDS_NANOS = MINUTES.toNanos(10);

  /** Longer than a sound neighbour is behind for after a stall, and than a measurement takes. */
  private static final long UNWANTED_NANOS = SECONDS.toNanos(5);

  private static final class Need {
    /** Neither this replica nor any neighbour has room for the lane. */
    final Streak unwanted = new Streak();

    int turn;
    boolean isPulled;
    boolean fits;
    long backlogMillis;

    double lanes(double most) {
      return Math.clamp(1 + backlogMillis / CLEAR_WITHIN_MILLIS, 1, most);
    }
  }

  /** The start of a measurement. */
  public record Baseline(long growthMillis, long atNanos) {}

  private final Map<LaneId, Need> needs = new LinkedHashMap<>();
  private long growthMillis;
  private long limitedUntilNanos = Long.MIN_VALUE;
  private long scarceUntilNanos = Long.MIN_VALUE;
  private long relievedAtNanos = Long.MIN_VALUE;

  public Baseline start(long nowNanos) {
    return new Baseline(growthMillis, nowNanos);
  }

  /** Notes a lane's backlog on a flow that has no room, and its growth since the last call. */
  public void noteBacklog(LaneId lane, long backlogMillis, long grownMillis) {
    need(lane).backlogMillis = backlogMillis;
    growthMillis += grownMillis;
  }

  /** Call it when this replica's own way in has been what held its lanes back, since that start. */
  public void measure(Baseline start, long nowNanos) {
    if (relievedAtNanos > start.atNanos) return;
    var pulled =
        needs.values().stream()
            .filter(it -> it.isPulled)
            .sorted(Comparator.comparingInt(it -> it.turn))
            .toList();
    double room =
        pulled.size() - (growthMillis - start.growthMillis) * 1e6 / (nowNanos - start.atNanos);
    double most = nowNanos < scarceUntilNanos ? MAX_NEED_IF_SCARCE : MAX_NEED;
    if (pulled.stream().mapToDouble(it -> it.lanes(most)).sum() <= room) return;
    if (nowNanos >= limitedUntilNanos) warn(room);
    for (var need : needs.values()) {
      need.fits = false;
      need.unwanted.reset();
    }
    for (var need : pulled) {
      room -= need.lanes(most);
      need.fits = room >= 0;
    }
    limitedUntilNanos = nowNanos + HOLDS_NANOS;
  }

  /**
   * Call it whenever a lane's duty is reviewed. A lane that nobody has room for ends the limit,
   * since this replica may be the one that has been mended. One that is still thin measures again.
   *
   * @param turn this replica's place in the lane's succession
   * @param hasTaker some neighbour would pull it
   */
  public void review(LaneId lane, int turn, boolean isPulled, boolean hasTaker, long nowNanos) {
    var need = need(lane);
    if (need.isPulled && !isPulled) relievedAtNanos = nowNanos;
    need.turn = turn;
    need.isPulled = isPulled;
    need.unwanted.note(!hasTaker && !hasRoomFor(lane, nowNanos), nowNanos);
    if (!need.unwanted.hasLasted(UNWANTED_NANOS, nowNanos)) return;
    limitedUntilNanos = nowNanos;
    scarceUntilNanos = nowNanos + SCARCE_NANOS;
  }

  public boolean hasRoomFor(LaneId lane, long nowNanos) {
    return nowNanos >= limitedUntilNanos || need(lane).fits;
  }

  private Need need(LaneId lane) {
    return needs.computeIfAbsent(lane, _ -> new Need());
  }

  private static void warn(double room) {
    LOG.log(
        System.Logger.Level.WARNING,
        "too little arrives here from other regions, though their links have room: enough for"
            + " {0,number,0.0} lanes. Neighbours with room pull the rest for the next 10 minutes."
            + " Check this machine''s network",
        Math.max(0, room));
  }
}
