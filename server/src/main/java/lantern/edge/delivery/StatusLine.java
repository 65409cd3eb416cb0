package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Sessions that have only a status or a seal to send. A home's news is for most of them at once,
 * and as one burst it would hold up every event and overflow the host's queue of packets. So they
 * leave at an even pace, and many are told first by a write that is made anyway.
 */
final class StatusLine {
  /** The pace would take all of a thread's sessions in this time, and none waits longer. */
  private static final long SPREAD_NANOS = MILLISECONDS.toNanos(400);

  /** So many make no burst, and need not wait. */
  private static final int FEW = 32;

  private final ArrayDeque<Session> waiting = new ArrayDeque<>();

  // Since it was last empty.
  private long beganNanos;
  private long taken;

  void add(Session session, long nowNanos) {
    if (session.isInStatusLine) return;
    if (waiting.isEmpty()) {
      beganNanos = nowNanos;
      taken = 0;
    }
    session.isInStatusLine = true;
    session.statusSinceNanos = nowNanos;
    waiting.addLast(session);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /**
   * @param sessions how many the thread has
   */
  boolean hasDue(int sessions, long nowNanos) {
    return hasOverdue(nowNanos)
        || (!isEmpty() && taken < FEW + sessions * (nowNanos - beganNanos) / SPREAD_NANOS);
  }

  boolean hasOverdue(long nowNanos) {
    return !isEmpty() && nowNanos - waiting.getFirst().statusSinceNanos >= SPREAD_NANOS;
  }

  /** Null if the first has been told meanwhile. */
  @Nullable Session take() {
    Session first = waiting.removeFirst();
    first.isInStatusLine = false;
    taken++;
    return first.awaitsReview() ? first : null;
  }
}
