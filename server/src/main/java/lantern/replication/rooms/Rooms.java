package lantern.replication.rooms;

import java.util.function.IntPredicate;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.fairness.Shares;
import lantern.base.peer.WireReader;
import lantern.base.presence.MemberNote;
import org.jspecify.annotations.Nullable;

/** The rooms of the lanes that this replica leads. With no members it asks for no turn. */
public final class Rooms {
  /** Of rosters, shared evenly among the home's lanes. */
  private static final long HOME_BYTES_PER_SECOND = 4 << 20;

  private final @Nullable LaneRooms[] lanes;
  private final IntPredicate leads;
  private final PublishService writer;
  private final Shares<String> memory;

  /**
   * @param writer stores drafts of one lane, but only while this replica leads it
   */
  public Rooms(int homeLanes, IntPredicate leads, PublishService writer, long maxBytes) {
    this.lanes = new LaneRooms[homeLanes];
    this.leads = leads;
    this.writer = writer;
    this.memory = new Shares<>(maxBytes);
  }

  /** Takes a {@link MemberNote} for a lane that this replica leads. */
  public Outcome take(int lane, Draft note, long nowNanos) {
    try {
      return of(lane, nowNanos).take(MemberNote.in(note), nowNanos);
    } catch (WireReader.Malformed unreadable) {
      return new Outcome.Unknown();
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
    var rooms = new LaneRooms(memory, writer, HOME_BYTES_PER_SECOND / lanes.length, nowNanos);
    lanes[lane] = rooms;
    return rooms;
  }
}
