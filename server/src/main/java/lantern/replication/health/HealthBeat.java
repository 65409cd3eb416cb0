package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * What a replica tells its neighbours of its health.
 *
 * @param isBusy its turns come late, so its silence proves less
 * @param duties how many lanes it leads or pulls
 * @param diskStillNanos its disk has had work and ended none of it for no longer than this
 * @param lobbyNanos how long its client port will take to start the sockets that wait there
 */
record HealthBeat(
    boolean isBusy,
    State state,
    int duties,
    Waits waits,
    long diskStillNanos,
    Load load,
    Allotment allotment,
    long lobbyNanos) {
  static final HealthBeat UNHEARD =
      new HealthBeat(
          false,
          State.AWAY,
          0,
          Waits.NONE,
          Waits.UNKNOWN,
          new Load(0, 0),
          Allotment.UNTOLD,
          Waits.UNKNOWN);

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
    var load = new Load(in.below(Integer.MAX_VALUE), in.below(Integer.MAX_VALUE));
    var attention = in.choice(Attention.values());
    long withheldNanos = readIfTold(in);
    int arrivals = in.hasMore() ? in.below(Integer.MAX_VALUE) : Allotment.MOST_ARRIVALS;
    boolean isDistrusted = in.hasMore() && in.flag();
    long lobbyNanos = readIfTold(in);
    var allotment = new Allotment(withheldNanos, readIfTold(in), readIfTold(in), arrivals);
    return new Addressed(
        new HealthBeat(isBusy, state, duties, waits, diskStillNanos, load, allotment, lobbyNanos),
        attention,
        isDistrusted);
  }

  private static long readIfTold(WireReader in) {
    return in.hasMore() ? Waits.readFigure(in) : Waits.UNKNOWN;
  }

  byte[] encode(Attention attention, boolean isDistrusted) {
    var out = new WireWriter().flag(isBusy).number(0).choice(state).number(duties);
    waits.write(out.number(0));
    out.number(diskStillNanos).number(load.lanesLed).number(load.viewers).choice(attention);
    out.number(allotment.withheldNanos()).number(allotment.arrivalsPerSecond());
    out.flag(isDistrusted).number(lobbyNanos);
    return out.number(allotment.stolenNanos()).number(allotment.delayNanos()).toBytes();
  }

  /**
   * @param isSmallDue whether a small change is worth telling by now
   */
  boolean isNewsAfter(HealthBeat told, boolean isSmallDue) {
    return isBusy != told.isBusy
        || state != told.state
        || duties != told.duties
        || !load.equals(told.load)
        || !allotment.isNear(told.allotment, isSmallDue ? SMALL : LARGE)
        || diskStillNanos != told.diskStillNanos
        || Math.abs(lobbyNanos - told.lobbyNanos)
            > Math.min(lobbyNanos, told.lobbyNanos) / LOBBY_NEWS_PART + LOBBY_NEWS_NANOS
        || !waits.isNear(told.waits, isSmallDue ? SMALL : LARGE);
  }
}
