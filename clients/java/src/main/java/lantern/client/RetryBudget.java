package lantern.client;

/**
 * How many events may be sent again to a home that is short of capacity. Waiting longer slows each
 * topic, but only a budget bounds them all together. A retry that succeeds is given back, so a
 * backlog drains at full speed once the trouble is over.
 */
final class RetryBudget {
  /** A full request in each of a home's four slots, so that one failover never waits. */
  private static final double BURST_EVENTS = 4_000;

  /** What is allowed while nothing gets through: a full request every 2 s. */
  private static final double FLOOR_EVENTS_PER_MILLI = 0.5;

  private static final double SHARE_OF_STORED = 0.1;

  private double events = BURST_EVENTS;

  /** The steady clock may start anywhere, so before its first reading the budget is just full. */
  private double atMillis = Double.NEGATIVE_INFINITY;

  void stored(boolean wasRetried) {
    events += SHARE_OF_STORED + (wasRetried ? 1 : 0);
  }

  boolean tryTake(int wanted, long nowMillis) {
    events = Math.min(BURST_EVENTS, events + (nowMillis - atMillis) * FLOOR_EVENTS_PER_MILLI);
    atMillis = (double) nowMillis;
    if (wanted > events) return false;
    events -= wanted;
    return true;
  }
}
