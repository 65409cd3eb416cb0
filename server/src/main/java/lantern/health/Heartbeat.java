package lantern.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import lantern.peer.WireReader;
import lantern.peer.WireWriter;

/**
 * What a replica tells its neighbours of its health.
 *
 * @param isBusy its turns come late, so its silence proves less
 * @param lostNanos to pauses, lately. The release that has no waits judges itself against this.
 * @param duties how many lanes it leads or pulls
 */
record Heartbeat(boolean isBusy, long lostNanos, State state, int duties, Waits waits) {
  static final Heartbeat UNHEARD = new Heartbeat(false, 0, State.AWAY, 0, Waits.NONE);

  /** A release that has no waits notices none shorter, so it is taken to wait this long. */
  private static final long UNNOTICED_NANOS = MILLISECONDS.toNanos(10);

  /** The order is part of the peer format. */
  enum State {
    WELL,
    SICK,
    /** Sick, and so far behind that its viewers would be better off elsewhere. */
    BEHIND,
    /** Starting or stopping. */
    AWAY
  }

  static Heartbeat read(WireReader in) {
    boolean isBusy = in.flag();
    long lostNanos = Math.min(in.count(), Waits.UNKNOWN);
    if (!in.hasMore()) {
      long waitNanos = Math.max(UNNOTICED_NANOS, lostNanos / 4);
      return new Heartbeat(
          isBusy, lostNanos, State.WELL, 0, new Waits(waitNanos, waitNanos, Map.of()));
    }
    return new Heartbeat(
        isBusy, lostNanos, in.choice(State.values()), in.below(Integer.MAX_VALUE), Waits.read(in));
  }

  byte[] encode() {
    var out = new WireWriter().flag(isBusy).number(lostNanos).choice(state).number(duties);
    waits.write(out);
    return out.toBytes();
  }

  boolean isNewsAfter(Heartbeat told) {
    return isBusy != told.isBusy
        || lostNanos != told.lostNanos
        || state != told.state
        || duties != told.duties
        || !waits.isNear(told.waits);
  }
}
