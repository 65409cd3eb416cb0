package lantern.edge.delivery;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sessions that have a live event and wait for more to share its write. A write costs the same with
 * one frame or eight, so this saves the processor when it is short. At other times nobody waits.
 */
final class Linger {
  private final ArrayDeque<Session> sessions = new ArrayDeque<>();
  private long maxNanos;
  private long turnNanos;

  /**
   * @param maxNanos by when a session should have had its turn
   * @param turnNanos about how long one turn takes
   */
  void set(long maxNanos, long turnNanos) {
    this.maxNanos = maxNanos;
    this.turnNanos = turnNanos;
  }

  boolean isOn() {
    return maxNanos > 0;
  }

  boolean isEmpty() {
    return sessions.isEmpty();
  }

  void add(Session session) {
    sessions.addLast(session);
  }

  /** Moves up to that many sessions whose wait is over to a line. */
  void release(Queue<Session> line, int most, long nowNanos) {
    for (int i = 0; i < most && hasDue(nowNanos); i++) {
      line.add(sessions.removeFirst());
    }
  }

  boolean hasDue(long nowNanos) {
    return !isEmpty() && nowNanos - firstDueNanos() >= 0;
  }

  /** After an event with many viewers, the first must go early for the last to be in time. */
  private long firstDueNanos() {
    long forFirst = sessions.getFirst().liveSinceNanos;
    long forLast = sessions.getLast().liveSinceNanos - (sessions.size() - 1) * turnNanos;
    return (forLast - forFirst < 0 ? forLast : forFirst) + maxNanos;
  }
}
