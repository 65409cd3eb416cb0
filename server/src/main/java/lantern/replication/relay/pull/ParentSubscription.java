package lantern.replication.relay.pull;

import lantern.base.log.LogId;
import lantern.base.topic.Epoch;
import lantern.replication.relay.message.LeftAhead;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.Ranges;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanMessage.Order;
import lantern.replication.relay.message.WanMessage.Piece;
import lantern.replication.relay.message.WanMessage.Progress;
import lantern.replication.relay.message.WanMessage.Shedding;
import lantern.replication.relay.message.WanMessage.Stop;
import lantern.replication.relay.message.WanMessage.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * A puller's end of a subscription. The parent owes all from its cursor to the fence, and only the
 * parent sets the fence, so the next subscription can start there without a second copy.
 */
final class ParentSubscription {
  private final int id;
  private final Epoch askedIn;
  private int succeeds;
  private long next;
  private long fence = Offsets.END;
  private Verdict verdict = Verdict.PARKED;
  private Stop stop = Stop.NO;
  private Shedding shedding = Shedding.NOBODY;
  private LeftAhead left = LeftAhead.NONE;
  private long passedBytes;
  private long beatNanos;
  private long movedAtNanos;

  private @Nullable Order sent;
  private long orderAtNanos;

  /**
   * @param askedIn the epoch that the puller's copy ends in
   */
  ParentSubscription(int id, Epoch askedIn, long from, long nowNanos) {
    this.id = id;
    this.askedIn = askedIn;
    this.next = from;
    this.movedAtNanos = nowNanos;
    this.orderAtNanos = nowNanos;
  }

  /** It is to start where a neighbour's ends. The parent passes what lies before, as if lost. */
  void succeed(int subscription) {
    succeeds = subscription;
  }

  int id() {
    return id;
  }

  Verdict verdict() {
    return verdict;
  }

  /** Whether the parent has shown that its log passes through this epoch, as the puller's does. */
  boolean wasAcceptedIn(Epoch epoch) {
    return verdict == Verdict.ACCEPTED && askedIn.equals(epoch);
  }

  Shedding shedding() {
    return shedding;
  }

  long next() {
    return next;
  }

  /** Zero until the parent has answered. */
  long beatNanos() {
    return beatNanos;
  }

  /** The last position of which the parent has passed anything, or zero. */
  long lastPosition() {
    return passedBytes > 0 ? Offsets.position(next - 1) : 0;
  }

  long stalledNanos(long nowNanos) {
    return nowNanos - movedAtNanos;
  }

  boolean isStopping() {
    return stop != Stop.NO || fence != Offsets.END;
  }

  boolean isDone() {
    return next >= fence;
  }

  void stop(Stop when) {
    if (when.compareTo(stop) > 0) stop = when;
  }

  /** Pieces come in order, so each also tells that those before it have been passed. */
  void receive(Piece piece, Reassembly reassembly, long nowNanos) {
    movedAtNanos = nowNanos;
    if (piece.tag() != Piece.tagOf(id) || verdict == Verdict.NEEDS_SNAPSHOT) return;
    verdict = Verdict.ACCEPTED;
    advance(piece.until(), reassembly, nowNanos);
  }

  void receive(Progress progress, Reassembly reassembly, long nowNanos) {
    verdict = progress.verdict();
    shedding = progress.shedding();
    passedBytes = progress.passedBytes();
    beatNanos = progress.beatNanos();
    advance(progress.next(), reassembly, nowNanos);
    endAt(progress.fence(), reassembly);
    leave(left.and(progress.left(), next), reassembly);
  }

  void writeOff(Reassembly reassembly) {
    endAt(next, reassembly);
  }

  /**
   * The order to send now, if any. One that changes something goes twice in quick succession.
   *
   * @param roomBytes how much more the puller could hold
   */
  @Nullable Order order(
      LogId mark,
      long roomBytes,
      long skipRate,
      boolean mayBeShed,
      int stripesToLeave,
      long nowNanos) {
    if (roomBytes <= 0) movedAtNanos = nowNanos;
    if (verdict != Verdict.PARKED || stop != Stop.NO) succeeds = 0;
    var order =
        new Order(
            id,
            mark,
            next,
            succeeds == 0 ? stop : Stop.NOW,
            Math.max(0, passedBytes + roomBytes),
            skipRate,
            mayBeShed,
            stripesToLeave,
            left,
            succeeds);
    boolean isNews =
        sent == null
            || sent.stop() != order.stop()
            || sent.succeeds() != succeeds
            || (sent.skipRate() == 0) != (skipRate == 0)
            || sent.mayBeShed() != mayBeShed
            || sent.stripesToLeave() != stripesToLeave;
    boolean needsCredit =
        sent != null && roomBytes > 0 && order.creditBytes() - sent.creditBytes() > roomBytes / 8;
    if (!isNews && !needsCredit && nowNanos < orderAtNanos) return null;
    boolean isAnswered = beatNanos > 0 && stop == Stop.NO && skipRate == 0;
    long waitNanos =
        isNews
            ? RelayTiming.FAST_NANOS
            : isAnswered ? RelayTiming.LEASE_NANOS : RelayTiming.SLOW_NANOS;
    orderAtNanos = nowNanos + waitNanos;
    sent = order;
    return order;
  }

  /** Brings the next order forward. */
  void repeatOrder(long atNanos) {
    orderAtNanos = Math.min(orderAtNanos, atNanos);
  }

  long orderAtNanos() {
    return orderAtNanos;
  }

  private void advance(long offset, Reassembly reassembly, long nowNanos) {
    long reached = Math.min(offset, fence);
    if (reached <= next) return;
    release(next, reached, reassembly);
    reassembly.reached(reached);
    next = reached;
    movedAtNanos = nowNanos;
  }

  private void endAt(long offset, Reassembly reassembly) {
    long end = Math.max(offset, next);
    if (end >= fence) return;
    release(end, fence, reassembly);
    fence = end;
  }

  private void leave(LeftAhead more, Reassembly reassembly) {
    if (more.equals(left)) return;
    var owed = Ranges.of(more.owed(next, fence));
    for (var gap : owed.gaps(next, fence)) release(gap.from(), gap.until(), reassembly);
    left = more;
  }

  /** What was left ahead has been released already, and another source may owe it by now. */
  private void release(long from, long until, Reassembly reassembly) {
    for (var part : left.owed(from, until)) reassembly.release(part.from(), part.until());
  }
}
