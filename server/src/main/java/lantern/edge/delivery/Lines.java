package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The two lines in which sessions wait for a turn. Those that have only live events to send go
 * first, in the order that they came. Those with requests or replays go project by project. One
 * that makes a request while in the live line, or is overdue there, is in both. A turn from either
 * does all that the session has to do.
 */
final class Lines {
  // While any live delivery waits, sessions that are catching up get a small share.
  private static final int LIVE_TURNS = 128;
  private static final int OTHER_TURNS_WHEN_IDLE = 32;
  private static final int OTHER_TURNS_WHEN_BUSY = 16;

  /** Turns with this much to write take some milliseconds, in which no socket is read. */
  private static final int LIVE_BYTES = 512 << 10;

  private static final int OTHER_BYTES = 256 << 10;

  /** A live line that is this long is some project's flood, which the others need not wait out. */
  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(250);

  /** The way into the live line while writes are dear. */
  final Linger linger = new Linger();

  private final Counts counts;
  private final Runnable wake;
  private final ArrayDeque<Session> live = new ArrayDeque<>();
  private final Rota<Session> catchingUp = new Rota<>();
  private @Nullable Session served;
  private long liveTurns;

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
    if (session.equals(served) || session.isCatchingUp) return;
    boolean isOverdue = session.isInLiveLine && nowNanos - session.liveSinceNanos > OVERDUE_NANOS;
    if (isOverdue || !session.isLive()) joinCatchingUp(session);
    else if (!session.isInLiveLine) joinLive(session, mayLinger, nowNanos);
  }

  /** Gives a bounded number of turns. Returns how many were on offer to those catching up. */
  int giveTurns(long nowNanos) {
    linger.release(live, LIVE_TURNS, nowNanos);
    long untilBytes = counts.deliveredBytes() + LIVE_BYTES;
    for (int i = 0;
        i < LIVE_TURNS && !live.isEmpty() && counts.deliveredBytes() < untilBytes;
        i++) {
      liveTurns++;
      Session session = live.removeFirst();
      session.isInLiveLine = false;
      serve(session, nowNanos);
    }
    int others = live.isEmpty() ? OTHER_TURNS_WHEN_IDLE : OTHER_TURNS_WHEN_BUSY;
    untilBytes = counts.deliveredBytes() + OTHER_BYTES;
    for (int i = 0; i < others && counts.deliveredBytes() < untilBytes; i++) {
      if (!(catchingUp.next(_ -> true) instanceof String project)) break;
      Session session = catchingUp.take(project);
      session.isCatchingUp = false;
      serve(session, nowNanos);
    }
    return others;
  }

  /** Sessions that linger do not count. */
  boolean areEmpty() {
    return live.isEmpty() && catchingUp.isEmpty();
  }

  boolean hasLive() {
    return !live.isEmpty();
  }

  long takeLiveTurns() {
    long turns = liveTurns;
    liveTurns = 0;
    return turns;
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
    boolean wantsAnother = session.takeTurn(nowNanos);
    served = null;
    if (wantsAnother) add(session, false, nowNanos);
  }
}
