package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import lantern.base.peer.Link;
import lantern.replication.relay.message.RelayMessage.Answer;
import lantern.replication.relay.message.RelayMessage.Call;
import lantern.replication.relay.message.RelayTiming;

/**
 * Times calls to a few neighbours at once, each in its turn, for the {@link BacklogPace}. A round
 * does not wait for its slowest answer, so one bad host holds nobody back. If this replica's own
 * host queues, every answer is late.
 */
public final class RoundTrips {
  private static final int CALLS = 5;
  private static final long CALM_EVERY_NANOS = SECONDS.toNanos(2);

  /** Calls with lower numbers ask for receipts of a status. */
  private static final long FIRST_NUMBER = 1L << 40;

  private final BacklogPace pace;
  private long number = FIRST_NUMBER;
  private int awaited;
  private int next;
  private long calledAtNanos;

  public RoundTrips(BacklogPace pace, long nowNanos) {
    this.pace = pace;
    this.calledAtNanos = nowNanos;
  }

  public void tick(Collection<Neighbour> heard, long nowNanos) {
    long ageNanos = nowNanos - calledAtNanos;
    if (awaited > 0) {
      pace.noteUnanswered(ageNanos, nowNanos);
      if (ageNanos < RelayTiming.POLL_NANOS) return;
      finish(nowNanos);
    }
    if (ageNanos < (pace.isInUse(nowNanos) ? RelayTiming.FAST_NANOS : CALM_EVERY_NANOS)) return;

    List<Link> links = new ArrayList<>();
    for (var neighbour : heard) links.add(neighbour.link());
    int calls = Math.min(CALLS, links.size());
    number++;
    calledAtNanos = nowNanos;
    awaited = Math.max(1, calls - 1);
    for (int i = 0; i < calls; i++) {
      next = (next + 1) % links.size();
      new Call(number).sendOn(links.get(next), nowNanos);
    }
    if (calls == 0) finish(nowNanos);
  }

  /** False if the call was not one of these. */
  public boolean receive(Answer answer, long nowNanos) {
    if (answer.number() == number && awaited > 0 && --awaited == 0) finish(nowNanos);
    return answer.number() > FIRST_NUMBER;
  }

  private void finish(long nowNanos) {
    awaited = 0;
    pace.steer(nowNanos - calledAtNanos, nowNanos);
  }
}
