package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Bounds the wait in a queue behind the doors. A door sees all of a home's lanes together, and may
 * miss that one leader or link is offered too much. As in CoDel, a queue counts as standing only if
 * it is being served and still does not empty, so a burst or a stall is not refused.
 */
final class ProposalQueueLimit {
  private static final long STANDING_NANOS = MILLISECONDS.toNanos(500);
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(300);
  private static final long SWEEP_EVERY_NANOS = MILLISECONDS.toNanos(50);

  /** One large batch may take all that time, and be followed by a small one. */
  private static final int STANDING_SERVINGS = 3;

  private long sweepAtNanos = Long.MAX_VALUE;
  private int servings;

  /** Call it after serving from the queue. If true, refuse those that are {@link #isOverdue}. */
  boolean needsSweep(boolean isEmpty, long nowNanos) {
    servings = Math.min(servings + 1, STANDING_SERVINGS);
    if (isEmpty) clear();
    else if (sweepAtNanos == Long.MAX_VALUE) sweepAtNanos = nowNanos + STANDING_NANOS;
    if (nowNanos < sweepAtNanos || servings < STANDING_SERVINGS) return false;
    sweepAtNanos = nowNanos + SWEEP_EVERY_NANOS;
    return true;
  }

  /** The queue has been emptied without being served. */
  void clear() {
    sweepAtNanos = Long.MAX_VALUE;
    servings = 0;
  }

  static boolean isOverdue(Proposal proposal, long nowNanos) {
    return nowNanos - proposal.cameAtNanos > PATIENCE_NANOS;
  }
}
