package lantern.replication.relay.state;

import java.util.ArrayList;
import java.util.List;
import lantern.base.peer.Link;
import lantern.replication.relay.message.RelayMessage.Answer;
import lantern.replication.relay.message.RelayMessage.Call;
import lantern.replication.relay.message.RelayTiming;

/**
 * Calls a few neighbours at once, each in its turn, whenever the {@link BacklogPace} waits for a
 * round trip. The first answer ends a round, so no neighbour's bad host holds this one back. If
 * this replica's own host queues, every answer is late. With no neighbour, a round ends in the next
 * turn.
 */
public final class RoundTrips {
  private static final int CALLS = 5;

  /** Calls with lower numbers ask for receipts of a status. */
  private static final long FIRST_NUMBER = 1L << 40;

  private final BacklogPace pace;
  private final Neighbourhood neighbourhood;
  private long number = FIRST_NUMBER;
  private int next;
  private long endsAtNanos = Long.MAX_VALUE;

  public RoundTrips(BacklogPace pace, Neighbourhood neighbourhood) {
    this.pace = pace;
    this.neighbourhood = neighbourhood;
  }

  /** Starts a turn, and returns whether a round has just ended. */
  public boolean advance(long nowNanos) {
    if (nowNanos < endsAtNanos) return false;
    endsAtNanos = Long.MAX_VALUE;
    number++;
    pace.noteRoundTrip();
    return true;
  }

  /** Ends a turn, so that the calls follow its copies. Returns the latest time for the next. */
  public long callIfDue(long nowNanos) {
    if (endsAtNanos != Long.MAX_VALUE || !pace.awaitsRoundTrip()) return endsAtNanos;
    List<Link> links = new ArrayList<>();
    for (var neighbour : neighbourhood.heard()) links.add(neighbour.link());
    int calls = Math.min(CALLS, links.size());
    for (int i = 0; i < calls; i++) {
      next = (next + 1) % links.size();
      new Call(number).sendOn(links.get(next), nowNanos);
    }
    endsAtNanos = nowNanos + (calls == 0 ? RelayTiming.RETRY_NANOS : RelayTiming.LEASE_NANOS);
    return endsAtNanos;
  }

  /** False if the call was not one of these. */
  public boolean receive(Answer answer, long nowNanos) {
    if (answer.number() == number) endsAtNanos = nowNanos;
    return answer.number() >= FIRST_NUMBER;
  }
}
