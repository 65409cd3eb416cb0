package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The lines in which sessions wait for a turn. Those that have only live events to send go first,
 * in the order that they came, so none waits for more than one turn of each other. Those with
 * requests or replays go project by project. A session may be in several lines, and a turn from any
 * does all that it has to do.
 */
final class Lines {
  // While any live delivery waits, sessions that are catching up get a small share.
  private static final int LIVE_TURNS = 128;
  private static final int OTHER_TURNS_WHEN_IDLE = 32;
  private static final int OTHER_TURNS_WHEN_BUSY = 16;

  /** Turns with this much to write take some milliseconds, in which no socket is read. */
  private static final int LIVE_BYTES = 512 << 10;

  private static final int OTHER_BYTES = 256 << 10;

  /** A live line that is this long may be some project's flood, which others need not wait out. */
  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(250);

  /** Half of the time by which a page lets its heartbeat be late. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(1000);

  /** A line this long may have grown past a page's patience by the end of its next round. */
  private static final long AT_RISK_NANOS = MILLISECONDS.toNanos(500);

  /** A starved thread's line comes and goes, so it is taken to be at risk for this long. */
  private static final long RISK_LASTS_NANOS = MILLISECONDS.toNanos(5000);

  /** The way into the live line while writes are dear. */
  final Linger linger = new Linger();

  /** The way into the live line for those with no event. */
  final StatusLine statuses = new StatusLine();

  private final Counts counts;
  private final Runnable wake;
  private final ArrayDeque<Session> live = new ArrayDeque<>();

  /** Those whose ping is due, and who have yet to be asked to wait. They go before all others. */
  private final ArrayDeque<Session> urgent = new ArrayDeque<>();

  private final Rota<Session> catchingUp = new Rota<>();

  /**
   * A second way to a turn while the live line is overdue, which only a light project finds short.
   */
  private final Rota<Session> overdue = new Rota<>();

  private @Nullable Session served;
  private long liveTurns;
  private long liveWaitNanos;
  private boolean isAtRisk;
  private long riskSeenNanos;

  Lines(Counts counts, Runnable wake) {
    this.counts = counts;
    this.wake = wake;
  }

  /**
   * Sees that a session will have a turn, unless it is having one.
   *
   * @param mayLinger it has only just fallen behind, in this call to {@link Delivery#work}
   */
  void add(Session session, boolean mayLinger, long nowNanos) {
    if (session.equals(served)) return;
    if (session.wasPassedOver || !session.isLive()) {
      if (!session.isCatchingUp) joinCatchingUp(session);
      return;
    }
    if (!session.isInLiveLine) joinLive(session, mayLinger, nowNanos);
    if (tryJoinOverdue(session)) overdue.add(session.project(), session);
  }

  /** For a session that also has a place in another line. */
  void hurry(Session session) {
    if (!session.isInUrgentLine) urgent.addLast(session);
    session.isInUrgentLine = true;
  }

  /** While events wait, only a small share joins them, and those that can wait no longer. */
  void admitStatuses(int sessions, long nowNanos) {
    int room = live.isEmpty() ? LIVE_TURNS : OTHER_TURNS_WHEN_BUSY;
    while (room > 0 ? statuses.hasDue(sessions, nowNanos) : statuses.hasOverdue(nowNanos)) {
      if (!(statuses.take() instanceof Session session)) continue;
      room--;
      session.askForTurn();
    }
  }

  /** Gives a bounded number of turns. Returns how many were on offer to those catching up. */
  int giveTurns(long nowNanos) {
    linger.release(live, LIVE_TURNS, nowNanos);
    serveLive(nowNanos);
    liveWaitNanos = live.isEmpty() ? 0 : nowNanos - live.getFirst().liveSinceNanos;
    if (liveWaitNanos > AT_RISK_NANOS) riskSeenNanos = nowNanos;
    isAtRisk =
        liveWaitNanos > AT_RISK_NANOS || (isAtRisk && nowNanos - riskSeenNanos < RISK_LASTS_NANOS);
    serveOverdue(nowNanos);
    int others = live.isEmpty() ? OTHER_TURNS_WHEN_IDLE : OTHER_TURNS_WHEN_BUSY;
    long untilBytes = counts.deliveredBytes() + OTHER_BYTES;
    for (int i = 0; i < others && counts.deliveredBytes() < untilBytes; i++) {
      if (!(catchingUp.next(_ -> true) instanceof String project)) break;
      Session session = catchingUp.take(project);
      session.isCatchingUp = false;
      serve(session, nowNanos);
    }
    return others;
  }

  /** How long the first in the live line had waited, after the last turns. */
  long liveWaitNanos() {
    return liveWaitNanos;
  }

  long lateByNanos() {
    return Math.max(0, liveWaitNanos - LATE_NANOS);
  }

  boolean isLate() {
    return liveWaitNanos > LATE_NANOS;
  }

  /** Whether a session's next turn may come too late for its heartbeat. */
  boolean isAtRisk() {
    return isAtRisk;
  }

  /** Sessions that linger do not count. */
  boolean areEmpty() {
    return live.isEmpty() && urgent.isEmpty() && catchingUp.isEmpty() && overdue.isEmpty();
  }

  boolean hasLive() {
    return !live.isEmpty();
  }

  long takeLiveTurns() {
    long turns = liveTurns;
    liveTurns = 0;
    return turns;
  }

  private void serveLive(long nowNanos) {
    long untilBytes = counts.deliveredBytes() + LIVE_BYTES;
    long untilTurns = liveTurns + LIVE_TURNS;
    while (liveTurns < untilTurns && !urgent.isEmpty() && counts.deliveredBytes() < untilBytes) {
      Session session = urgent.removeFirst();
      session.isInUrgentLine = false;
      if (session.asksForPatience() || session.isAboutToGiveUp(nowNanos)) continue;
      liveTurns++;
      serve(session, nowNanos);
    }
    while (liveTurns < untilTurns && !live.isEmpty() && counts.deliveredBytes() < untilBytes) {
      Session session = live.removeFirst();
      session.isInLiveLine = false;
      if (tryPassOver(session, nowNanos)) continue;
      liveTurns++;
      serve(session, nowNanos);
    }
  }

  /**
   * Those who have had their turn meanwhile are passed over, since a second would be half empty.
   */
  private void serveOverdue(long nowNanos) {
    long untilBytes = counts.deliveredBytes() + OTHER_BYTES;
    for (int turns = 0; turns < OTHER_TURNS_WHEN_BUSY && counts.deliveredBytes() < untilBytes; ) {
      if (!(overdue.next(_ -> true) instanceof String project)) return;
      Session session = overdue.take(project);
      session.isInOverdueLine = false;
      if (session.wasSatisfied || tryPassOver(session, nowNanos)) continue;
      turns++;
      serve(session, nowNanos);
    }
  }

  /** If so, the caller must give it a place there. */
  private boolean tryJoinOverdue(Session session) {
    if (liveWaitNanos <= OVERDUE_NANOS || session.isInOverdueLine) return false;
    session.isInOverdueLine = true;
    session.wasSatisfied = false;
    return true;
  }

  /**
   * A line that outlasts its clients' patience would give every turn to one that has left. So those
   * who would be served too late wait with the newcomers, and the rest stay connected.
   */
  private boolean tryPassOver(Session session, long nowNanos) {
    if (!isLate() || !session.isAboutToGiveUp(nowNanos)) return false;
    session.wasPassedOver = true;
    if (!session.isCatchingUp) joinCatchingUp(session);
    return true;
  }

  private void joinLive(Session session, boolean mayLinger, long nowNanos) {
    session.isInLiveLine = true;
    session.liveSinceNanos = nowNanos;
    if (mayLinger && linger.isOn()) {
      linger.add(session);
    } else {
      if (areEmpty()) wake.run();
      live.addLast(session);
    }
  }

  private void joinCatchingUp(Session session) {
    session.isCatchingUp = true;
    if (areEmpty()) wake.run();
    catchingUp.add(session.project(), session);
  }

  private void serve(Session session, long nowNanos) {
    served = session;
    session.wasPassedOver = false;
    boolean wantsAnother = session.takeTurn(nowNanos);
    served = null;
    session.wasSatisfied = !wantsAnother;
    if (!wantsAnother) return;
    // With one write in each long round, the viewer of a busy topic would fall behind without end.
    if (session.isLive() && tryJoinOverdue(session)) overdue.addFirst(session.project(), session);
    add(session, false, nowNanos);
  }
}
