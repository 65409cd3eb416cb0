package lantern.replication.relay.serve;

import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.replication.plan.Split;
import lantern.replication.relay.message.LeftAhead;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanMessage.Order;
import lantern.replication.relay.message.WanMessage.Progress;
import lantern.replication.relay.message.WanMessage.Shedding;
import lantern.replication.relay.message.WanMessage.Stop;
import lantern.replication.relay.message.WanMessage.Verdict;
import lantern.replication.relay.message.WanMessage.Watermark;
import lantern.replication.relay.state.LocalLane;
import org.jspecify.annotations.Nullable;

/** A parent's end of a subscription: a cursor in its log, which passes each byte once. */
final class Outflow {
  /**
   * How far ahead a planned fence is set, or a stripe left: time to tell the puller, and for it to
   * tell another.
   */
  private static final long FENCE_NANOS = 5 * RelayTiming.SLOW_NANOS;

  private static final int SKIP_BYTES = 16 << 10;

  private final int id;
  private final LocalLane localLane;
  private final EntryCursor entries;
  private final LogId askedAfter;
  private final long askedAtNanos;

  private Verdict verdict = Verdict.PARKED;
  private long next;
  private long fence = Offsets.END;
  private @Nullable LogId passed;
  private long passedBytes;
  private long creditBytes;
  private boolean mayBeShed;
  private int stripesToLeave;
  private LeftAhead left = LeftAhead.NONE;
  private long entriesAhead;
  private long skipRate;
  private long skipAtNanos;
  private long orderedAtNanos;
  private boolean isLeaseExtended;

  /** It was over by the puller's last order, so it did not end for want of orders. */
  private boolean wasLeft;

  /** The one subscription that may go on from this one's fence, or zero. */
  private int successor;

  Outflow(Order first, LocalLane localLane, long nowNanos) {
    this.id = first.subscription();
    this.localLane = localLane;
    this.entries = new EntryCursor(localLane);
    this.askedAfter = first.mark();
    this.askedAtNanos = nowNanos;
    this.next = first.from();
    this.skipAtNanos = nowNanos;
  }

  int id() {
    return id;
  }

  long next() {
    return next;
  }

  boolean isAccepted() {
    return verdict == Verdict.ACCEPTED && !isOver();
  }

  boolean isOver() {
    return next >= fence;
  }

  /** Whether the puller may still be waiting to hear how far it has got, or where it ended. */
  boolean isWatched(long nowNanos) {
    return nowNanos - orderedAtNanos
        < (wasLeft ? 0 : RelayTiming.LEASE_NANOS) + 2 * RelayTiming.POLL_NANOS;
  }

  boolean isLeased(long nowNanos) {
    return nowNanos - orderedAtNanos < RelayTiming.LEASE_NANOS;
  }

  void renewLease(long nowNanos) {
    orderedAtNanos = nowNanos;
    isLeaseExtended = false;
  }

  /**
   * After a pause of the sender's. Only once, or one that stutters would feed a dead order for
   * ever.
   */
  void extendLease(long nowNanos) {
    if (!isLeaseExtended) orderedAtNanos = nowNanos;
    isLeaseExtended = true;
  }

  void obey(Order order, long entriesPerSecond, long nowNanos) {
    renewLease(nowNanos);
    creditBytes = order.creditBytes();
    skipRate = order.skipRate();
    mayBeShed = order.mayBeShed();
    stripesToLeave = order.stop() == Stop.NO ? order.stripesToLeave() : 0;
    left = left.and(order.left(), next);
    entriesAhead = 1 + entriesPerSecond * FENCE_NANOS / 1_000_000_000;
    wasLeft = isOver();
    if (order.stop() == Stop.NOW || (order.stop() == Stop.SOON && !isAccepted())) end();
    if (order.stop() == Stop.SOON && fence == Offsets.END) {
      fence = Offsets.startOf(Offsets.position(next) + entriesAhead);
    }
    // The puller waits for entries that nobody may have any more.
    if (isAccepted() && order.mark().position() + 1 < localLane.lane().log().firstPosition()) {
      verdict = Verdict.NEEDS_SNAPSHOT;
    }
  }

  /** The rest of an entry is skipped, so that a fence always lies between two. */
  void end() {
    if (verdict == Verdict.ACCEPTED) next = Math.min(fence, Offsets.roundUp(next));
    fence = Math.min(fence, next);
    entries.release();
  }

  /**
   * Ends it for an order that succeeds it, and returns that order as it is to be obeyed. Any other
   * successor's stays an order to stop.
   */
  Order handOver(Order order) {
    if (successor == 0) successor = order.subscription();
    end();
    return successor == order.subscription() ? order.after(fence, left) : order;
  }

  /** The entry at the cursor, if some of it may be sent now. */
  @Nullable Entry due(long nowNanos) {
    var entry = atCursor(nowNanos);
    for (; entry != null && left.has(entry.position()); entry = atCursor(nowNanos)) passRest(entry);
    return entry;
  }

  /** How many of the lane's stripes it is to send. */
  int stripes() {
    return Split.STRIPES - Integer.bitCount(stripesToLeave);
  }

  private @Nullable Entry atCursor(long nowNanos) {
    if (!isLeased(nowNanos)) end();
    if (verdict == Verdict.PARKED && !isOver()) admit();
    long position = Offsets.position(next);
    if (!isAccepted() || passedBytes >= creditBytes || position == localLane.position() + 1)
      return null;
    var entry = entries.holds(position) ? entries.get(position) : null;
    boolean fits =
        entry == null
            ? entries.holds(position)
            : Offsets.inEntry(next) < entry.sizeBytes()
                && (passed == null || entry.previousChain() == passed.chain());
    if (fits) return entry;
    end(); // The log was trimmed or replaced under the cursor. The puller asks again.
    return null;
  }

  /** Whether an entry is due, but has yet to be loaded. */
  boolean isLoading() {
    return isAccepted()
        && passedBytes < creditBytes
        && Offsets.position(next) <= localLane.position();
  }

  void pass(Entry entry, int bytes) {
    passedBytes += bytes;
    next = Offsets.after(next, bytes, entry.sizeBytes());
    if (Offsets.inEntry(next) == 0) passed = entry.logId();
  }

  /** Whether the puller has offered no other region's link for any of it. */
  boolean hasNoHelp() {
    return isAccepted() && skipRate == 0 && stripesToLeave == 0 && !mayBeShed;
  }

  boolean mayBeShed() {
    return mayBeShed && isAccepted();
  }

  /** Leaves all that is due for another region to send. */
  void shed(long nowNanos) {
    while (due(nowNanos) instanceof Entry entry) passRest(entry);
  }

  private void passRest(Entry entry) {
    pass(entry, entry.sizeBytes() - Offsets.inEntry(next));
  }

  /** Leaves part of a backlog for other regions to send, and returns when it may leave more. */
  long skip(long nowNanos) {
    while (skipRate > 0
        && due(nowNanos) instanceof Entry entry
        && localLane.ageNanos(entry) > RelayTiming.FAST_NANOS) {
      if (nowNanos < skipAtNanos) return skipAtNanos;
      int bytes = Math.min(SKIP_BYTES, entry.sizeBytes() - Offsets.inEntry(next));
      skipAtNanos =
          Math.max(skipAtNanos, nowNanos - RelayTiming.FAST_NANOS)
              + bytes * 1_000_000_000L / skipRate;
      pass(entry, bytes);
    }
    return Long.MAX_VALUE;
  }

  /** Call it only to send the result. */
  Progress progress(long beatNanos, Shedding shedding, long nowNanos) {
    int leaving = isAccepted() ? stripesToLeave : 0;
    left = left.and(LeftAhead.of(leaving, Offsets.position(next) + entriesAhead), next);
    var mark = Offsets.position(next) > localLane.position() ? localLane.mark() : passed;
    var point = mark == null ? null : localLane.timeline().through(mark.position());
    var watermark = mark == null || point == null ? null : new Watermark(mark, point.asOfNanos());
    long unfedNanos = localLane.unfedNanos(nowNanos);
    return new Progress(
        id, verdict, next, fence, passedBytes, watermark, unfedNanos, beatNanos, shedding, left);
  }

  /**
   * Rules out loops. A puller stores nothing from its subscription's start on until that has been
   * accepted, and no region has more than its parent. So a region that is fed through the puller
   * never has the entry at the start, and leaves the request parked.
   */
  private void admit() {
    switch (localLane.continues(askedAfter, askedAtNanos)) {
      case YES -> {
        boolean hasStart = localLane.position() >= Offsets.position(next);
        boolean isNext = localLane.position() + 1 == Offsets.position(next);
        if (hasStart || (localLane.isHome() && isNext)) verdict = Verdict.ACCEPTED;
      }
      case TRIMMED, REPLACED -> verdict = Verdict.NEEDS_SNAPSHOT;
      case NOT_KNOWN -> {}
    }
  }
}
