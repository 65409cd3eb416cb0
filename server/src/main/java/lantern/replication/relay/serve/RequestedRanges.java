package lantern.replication.relay.serve;

import java.util.ArrayDeque;
import java.util.Deque;
import lantern.base.log.Entry;
import lantern.replication.relay.message.Offsets;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanMessage.Request;
import lantern.replication.relay.message.WanMessage.Served;
import org.jspecify.annotations.Nullable;

/** The ranges that one puller has requested of this replica, in the order in which they go. */
final class RequestedRanges {
  /** A request past this counts as served, and is made again. */
  private static final int MAX_RANGES = 16_384;

  private record Wanted(long number, long from, long until, long atNanos) {}

  private final EntryCursor entries;
  private final Deque<Wanted> queue = new ArrayDeque<>();
  private int series;
  private long lastNumber;
  private long next;
  private long toldThrough;

  RequestedRanges(EntryCursor entries) {
    this.entries = entries;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Whether the next byte wanted is in the log. */
  boolean isLoading() {
    return !queue.isEmpty() && !entries.isToCome(Offsets.position(next));
  }

  long next() {
    return next;
  }

  long until() {
    return queue.getFirst().until;
  }

  void add(Request request, long nowNanos) {
    if (request.series() != series) {
      clear();
      series = request.series();
      lastNumber = 0;
    }
    if (request.number() <= lastNumber || lastNumber == 0) toldThrough = 0;
    if (request.number() <= lastNumber) return;
    lastNumber = request.number();
    if (queue.size() > MAX_RANGES) return;
    if (queue.isEmpty()) next = 0;
    for (var range : request.ranges())
      queue.add(new Wanted(lastNumber, range.from(), range.until(), nowNanos));
  }

  /** The link has no room for them, so the puller is told that it may ask another region. */
  void giveBackIfOverdue(long nowNanos) {
    if (isOverdue(nowNanos)) clear();
  }

  boolean isOverdue(long nowNanos) {
    return !queue.isEmpty() && nowNanos - queue.getFirst().atNanos > RelayTiming.POLL_NANOS;
  }

  void giveBackFirst() {
    queue.removeFirst();
    next = 0;
  }

  void clear() {
    queue.clear();
    entries.release();
  }

  /**
   * The entry that holds the next byte wanted.
   *
   * @param patienceNanos how long a request may wait for entries that are yet to come
   */
  @Nullable Entry due(long patienceNanos, long nowNanos) {
    for (; !queue.isEmpty(); queue.removeFirst(), next = 0) {
      next = Math.max(next, queue.getFirst().from);
      while (next < until() && entries.holds(Offsets.position(next))) {
        var entry = entries.get(Offsets.position(next));
        if (entry == null || Offsets.inEntry(next) < entry.sizeBytes()) return entry;
        next = Offsets.roundUp(next);
      }
      boolean waits = nowNanos - queue.getFirst().atNanos < patienceNanos;
      if (waits && next < until() && entries.isToCome(Offsets.position(next))) return null;
    }
    entries.release();
    return null;
  }

  void pass(Entry entry, int bytes) {
    next = Offsets.after(next, bytes, entry.sizeBytes());
  }

  /** What the puller has not been told, or has shown that it did not hear. */
  @Nullable Served news() {
    long through = queue.isEmpty() ? lastNumber : queue.getFirst().number - 1;
    if (through <= toldThrough) return null;
    toldThrough = through;
    return new Served(series, through);
  }
}
