package lantern.replication.wan;

/**
 * A receiver's verdict on one direction of a link.
 *
 * @param rate the bytes a second that the sender may send
 * @param limited the link has lately been found full. Otherwise the rate holds only for backlogs,
 *     and what is fresh goes at once
 * @param lossy it has lately lost more than the odd datagram
 * @param queue how long the queue is at this moment
 * @param overflowing that queue is dropping datagrams, or is longer than a repair would take
 * @param yieldsAt the queue, on a link of the sender's to another region, at which this flow is to
 *     hold back
 * @param extraDelayNanos how much longer datagrams now take than the quickest ever did
 */
public record RateGrant(
    long rate,
    boolean limited,
    boolean lossy,
    Queue queue,
    boolean overflowing,
    Queue yieldsAt,
    long extraDelayNanos) {
  /** The order is part of the peer format. */
  public enum Queue {
    SHORT,
    LONG,
    NEARLY_FULL,
    /** No queue is this long, so a flow that yields only here never does. */
    ENDLESS
  }

  private static final long THIN_RATE = 40_000;

  static final RateGrant INITIAL =
      new RateGrant(RateControl.START_RATE, false, false, Queue.SHORT, false, Queue.LONG, 0);

  /** The rate for a backlog, given the rate that would only keep up. */
  public long backlogRate(long demand, long roundTripNanos) {
    return limited ? rate : Math.max(rate, RateControl.startRate(demand, roundTripNanos));
  }

  /** Whether control messages are a large part of what the link can carry. */
  public boolean isThin() {
    return isFull(THIN_RATE);
  }

  /** Whether the link cannot keep up with this many bytes a second. */
  public boolean isFull(long demand) {
    return limited && rate < demand;
  }
}
