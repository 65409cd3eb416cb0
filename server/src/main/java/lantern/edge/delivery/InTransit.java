package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * What a session has sent, and its client's TCP has yet to acknowledge. On a slow link the socket
 * and the network can hold seconds of it. A session has one of these only while there is some.
 */
final class InTransit {
  /** TCP is asked only once a session has sent this much, so that most never ask. */
  static final int WORTH_ASKING_BYTES = 8 << 10;

  private static final long LATE_NANOS = MILLISECONDS.toNanos(HomeStanding.LAGGING_AFTER_MILLIS);
  private static final int MAX_MARKS = 8;

  /** Until that many bytes have arrived, the client lacks something that was due by then. */
  private record Mark(long throughBytes, long dueNanos) {}

  /** The oldest first. */
  private final ArrayDeque<Mark> marks = new ArrayDeque<>(2);

  private boolean isLate;

  /** The client also lacks all that has been sent so far, the last of which was due by then. */
  void add(long sentBytes, long dueNanos) {
    if (marks.size() == MAX_MARKS) marks.removeLast();
    marks.addLast(new Mark(sentBytes, dueNanos));
  }

  /** False if nothing is left. */
  boolean review(long arrivedBytes, long nowNanos) {
    marks.removeIf(mark -> mark.throughBytes <= arrivedBytes);
    if (marks.isEmpty()) return false;
    // A delay that hovers at the limit must not flip the state at each review.
    isLate = nowNanos - marks.getFirst().dueNanos > (isLate ? LATE_NANOS / 2 : LATE_NANOS);
    return true;
  }

  /** Whether that is enough to make the client {@code lagging}. */
  boolean isLate() {
    return isLate;
  }

  /** How long the client has been waiting for it, or 0 unless it is late. */
  long delayNanos(long nowNanos) {
    return isLate ? nowNanos - marks.getFirst().dueNanos : 0;
  }
}
