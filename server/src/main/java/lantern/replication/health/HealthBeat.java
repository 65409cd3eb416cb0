package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Objects;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells its neighbours of its health.
 *
 * @param isBusy its turns come late, so its silence proves less
 * @param duties how many lanes it leads or pulls
 * @param diskStillNanos its disk has had work and ended none of it for no longer than this
 * @param load null from release 0.5.0, which does not say
 * @param lobbyNanos how long its client port will take to start the sockets that wait there
 */
record HealthBeat(
    boolean isBusy,
    State state,
    int duties,
    Waits waits,
    long diskStillNanos,
    @Nullable Load load,
    Allotment allotment,
    long lobbyNanos) {
  static final HealthBeat UNHEARD =
      new HealthBeat(
          false, State.AWAY, 0, Waits.NONE, Waits.UNKNOWN, null, Allotment.UNTOLD, Waits.UNKNOWN);

  // Each heartbeat is a packet to every neighbour, so only a large change is told at once.
  private static final Waits.Tolerance LARGE =
      new Waits.Tolerance(
          60, MILLISECONDS.toNanos(10), MILLISECONDS.toNanos(50), MILLISECONDS.toNanos(60));
  private static final Waits.Tolerance SMALL =
      new Waits.Tolerance(
          25, MICROSECONDS.toNanos(30), MILLISECONDS.toNanos(20), MILLISECONDS.toNanos(30));

  /** A storm then costs each neighbour about a dozen heartbeats. */
  private static final int LOBBY_NEWS_PART = 5;

  private static final long LOBBY_NEWS_NANOS = MILLISECONDS.toNanos(250);

  /** The order is part of the peer format. */
  enum State {
    WELL,
    SICK,
    /** Sick, and so far behind that its viewers would be better off elsewhere. */
    BEHIND,
    /** Starting or stopping. */
    AWAY
  }

  /**
   * @param lanesLed how many of its duties are leads
   * @param viewers how many it had a few seconds ago
   */
  record Load(int lanesLed, int viewers) {}

  /**
   * A beat as one neighbour gets it.
   *
   * @param attention what the sender asks of that neighbour
   * @param isDistrusted the sender has seen that neighbour fall silent {@linkplain Absences often}
   */
  record Addressed(HealthBeat beat, Attention attention, boolean isDistrusted) {}

  /** Each release has added to the end. The two unused figures were those of earlier ones. */
  static Addressed read(WireReader in) {
    boolean isBusy = in.flag();
    in.count();
    var state = in.choice(State.values());
    int duties = in.below(Integer.MAX_VALUE);
    in.count();
    var waits = Waits.read(in);
    long diskStillNanos = Waits.readFigure(in);
    var load =
        in.hasMore() ? new Load(in.below(Integer.MAX_VALUE), in.below(Integer.MAX_VALUE)) : null;
    var attention = in.hasMore() ? in.choice(Attention.values()) : Attention.ALERT;
    var allotment = in.hasMore() ? Allotment.read(in) : Allotment.UNTOLD;
    boolean isDistrusted = in.hasMore() && in.flag();
    long lobbyNanos = in.hasMore() ? Waits.readFigure(in) : Waits.UNKNOWN;
    return new Addressed(
        new HealthBeat(isBusy, state, duties, waits, diskStillNanos, load, allotment, lobbyNanos),
        attention,
        isDistrusted);
  }

  byte[] encode(Attention attention, boolean isDistrusted) {
    var out = new WireWriter().flag(isBusy).number(0).choice(state).number(duties);
    waits.write(out.number(0));
    out.number(diskStillNanos);
    if (load == null) return out.toBytes();
    allotment.write(out.number(load.lanesLed).number(load.viewers).choice(attention));
    return out.flag(isDistrusted).number(lobbyNanos).toBytes();
  }

  /**
   * @param isSmallDue whether a small change is worth telling by now
   */
  boolean isNewsAfter(HealthBeat told, boolean isSmallDue) {
    return isBusy != told.isBusy
        || state != told.state
        || duties != told.duties
        || !Objects.equals(load, told.load)
        || !allotment.isNear(told.allotment, isSmallDue ? SMALL : LARGE)
        || diskStillNanos != told.diskStillNanos
        || Math.abs(lobbyNanos - told.lobbyNanos)
            > Math.min(lobbyNanos, told.lobbyNanos) / LOBBY_NEWS_PART + LOBBY_NEWS_NANOS
        || !waits.isNear(told.waits, isSmallDue ? SMALL : LARGE);
  }
}
