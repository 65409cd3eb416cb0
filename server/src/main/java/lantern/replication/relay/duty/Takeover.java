package lantern.replication.relay.duty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import lantern.base.meter.Streak;
import lantern.base.peer.Link;
import lantern.replication.relay.state.Neighbourhood;
import lantern.replication.relay.state.Peer;
import lantern.replication.relay.state.Peers;

/**
 * Whether a new puller can be sure that no other keeper took the duty with it. {@link Duty}'s waits
 * see to that among those who hear each other promptly. One that is heard late is called, and any
 * claim of its own comes ahead of its answer.
 */
public final class Takeover {
  private static final long LATE_NANOS = MILLISECONDS.toNanos(100);

  /** A neighbour that is heard, but does not answer, must not hold the lane up for ever. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private final Neighbourhood neighbourhood;
  private final Streak claimed = new Streak();
  private List<Link> called = List.of();
  private long call;
  private boolean isSure;

  public Takeover(Neighbourhood neighbourhood) {
    this.neighbourhood = neighbourhood;
  }

  /**
   * Call it before the status that tells of a new claim is sent.
   *
   * @param isHeir the last puller has named this replica to all, so no other has taken the duty
   */
  public void review(boolean hasDuty, boolean isHeir, Peers peers, long nowNanos) {
    if (hasDuty && !claimed.holds()) {
      called = peers.all().stream().map(Peer::link).filter(it -> !isHeir && isLate(it)).toList();
      call = neighbourhood.rollCall().open(called);
    }
    claimed.note(hasDuty, nowNanos);
    isSure = hasDuty && (claimed.hasLasted(PATIENCE_NANOS, nowNanos) || !peers.any(this::owes));
  }

  public boolean isSure() {
    return isSure;
  }

  private boolean owes(Peer peer) {
    return called.contains(peer.link()) && !neighbourhood.rollCall().hasAnswered(peer.id(), call);
  }

  private static boolean isLate(Link link) {
    return link.roundTripNanos() + link.behindNanos() > LATE_NANOS;
  }
}
