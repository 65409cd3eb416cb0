package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Bounds the wait in a queue behind the doors. A door sees all of a home's lanes together, and may
 * miss that one leader or link is offered too much. As in CoDel, a queue counts as standing only if
 * it is being served and still does not empty, so a burst or a stall is not refused.
 */
final class ProposalQueueLimit {
  private static final long STANDING_NANOS = MILLISECONDS.toNanos(500);
  private static final long HICCUP_NANOS = MILLISECONDS.toNanos(2500);
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(300);
  private static final long SWEEP_EVERY_NANOS = MILLISECONDS.toNanos(50);

  /** One large batch may take all that time, and be followed by a small one. */
  private static final int STANDING_SERVINGS = 3;

  private final long firstStandNanos;
  private long sweepAtNanos = Long.MAX_VALUE;
  private long strictUntilNanos = Long.MIN_VALUE;

  /** Who came earlier is spared, since its turn is near, and its refusal would not be quick. */
  private long sparesUntilNanos;

  private int servings;

  /** For a link. */
  ProposalQueueLimit() {
    this(STANDING_NANOS);
  }

  private ProposalQueueLimit(long firstStandNanos) {
    this.firstStandNanos = firstStandNanos;
  }

  /**
   * Hosts that are slow for a moment make a leader's queue stand, so at first it may do so long.
   */
  static ProposalQueueLimit forLeader() {
    return new ProposalQueueLimit(HICCUP_NANOS);
  }

  /** Call it after serving from the queue. If true, refuse those that are {@link #isOverdue}. */
  boolean needsSweep(boolean isEmpty, long nowNanos) {
    servings = Math.min(servings + 1, STANDING_SERVINGS);
    if (isEmpty) {
      clear();
    } else if (sweepAtNanos == Long.MAX_VALUE) {
      sweepAtNanos = nowNanos + (nowNanos < strictUntilNanos ? STANDING_NANOS : firstStandNanos);
      sparesUntilNanos = sweepAtNanos - STANDING_NANOS - PATIENCE_NANOS;
    }
    if (nowNanos < sweepAtNanos || servings < STANDING_SERVINGS) return false;
    sweepAtNanos = nowNanos + SWEEP_EVERY_NANOS;
    strictUntilNanos = nowNanos + HICCUP_NANOS;
    return true;
  }

  /** The queue has been emptied without being served. */
  void clear() {
    sweepAtNanos = Long.MAX_VALUE;
    servings = 0;
  }

  boolean isOverdue(Proposal proposal, long nowNanos) {
    return proposal.cameAtNanos > sparesUntilNanos
        && nowNanos - proposal.cameAtNanos > PATIENCE_NANOS;
  }
}
