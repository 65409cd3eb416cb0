package lantern.replication.rooms;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.fairness.Shares;
import lantern.base.log.Lane;
import lantern.base.peer.WireReader;
import lantern.base.presence.MemberNote;
import lantern.base.topic.Topics;
import org.jspecify.annotations.Nullable;

/** The rooms of the lanes that this replica leads. With no members it asks for no turn. */
public final class Rooms {
  /** Of rosters, shared evenly among the home's lanes. */
  private static final long HOME_BYTES_PER_SECOND = 4 << 20;

  /** A roster that expires sooner is still on disk for a new leader, for at least 15 s. */
  private static final long LEAST_RENEWAL_NANOS = SECONDS.toNanos(5);

  /**
   * What rooms need of their replica.
   *
   * @param stored this replica's own copy of its home
   * @param maxBytes of the heap
   */
  public record Means(
      Topics stored, Supplier<Duration> retention, LongSupplier wallMillis, long maxBytes) {}

  private final List<Lane> homeLanes;
  private final Means means;
  private final List<RosterArchive> archives;
  private final @Nullable LaneRooms[] lanes;
  private final IntPredicate leads;
  private final PublishService writer;
  private final Shares<String> memory;

  /**
   * @param writer stores drafts of one lane, but only while this replica leads it
   */
  public Rooms(List<Lane> homeLanes, IntPredicate leads, PublishService writer, Means means) {
    this.homeLanes = homeLanes;
    this.means = means;
    this.archives = homeLanes.stream().map(_ -> new RosterArchive(means.stored)).toList();
    this.lanes = new LaneRooms[homeLanes.size()];
    this.leads = leads;
    this.writer = writer;
    this.memory = new Shares<>(means.maxBytes);
  }

  /** Takes a {@link MemberNote} for a lane that this replica leads. */
  public Outcome take(int lane, Draft note, long nowNanos) {
    try {
      return of(lane, nowNanos).take(MemberNote.in(note), nowNanos);
    } catch (WireReader.Malformed unreadable) {
      return new Outcome.Unknown();
    }
  }

  /** Call it many times a second, whether or not this replica leads. */
  public void tick(long nowNanos) {
    long wallMillis = means.wallMillis.getAsLong();
    long renewalNanos = means.retention.get().toNanos() / 2;
    for (int lane = 0; lane < lanes.length; lane++) {
      Lane copy = homeLanes.get(lane);
      archives.get(lane).observe(copy.committed(), copy.workingAtNanos(), wallMillis, nowNanos);
      if (lanes[lane] instanceof LaneRooms led) {
        led.storeHandovers(Math.max(renewalNanos, LEAST_RENEWAL_NANOS));
      }
    }
  }

  /** Call it in every turn, so that it sees each change of leader. Returns the next one's time. */
  public long turn(long nowNanos) {
    long next = Long.MAX_VALUE;
    for (int lane = 0; lane < lanes.length; lane++) {
      if (leads.test(lane)) {
        next = Math.min(next, of(lane, nowNanos).turn(nowNanos));
      } else if (lanes[lane] instanceof LaneRooms former) {
        former.close();
        lanes[lane] = null;
      }
    }
    return next;
  }

  private LaneRooms of(int lane, long nowNanos) {
    if (lanes[lane] instanceof LaneRooms known) return known;
    var rooms =
        new LaneRooms(
            memory, writer, archives.get(lane), HOME_BYTES_PER_SECOND / lanes.length, nowNanos);
    lanes[lane] = rooms;
    return rooms;
  }
}
