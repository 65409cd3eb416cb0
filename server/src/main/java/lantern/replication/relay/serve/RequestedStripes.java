package lantern.replication.relay.serve;

import lantern.base.log.Entry;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanMessage.Request;
import lantern.replication.relay.state.LocalLane;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a puller has asked for before they were written, since its parent leaves them.
 * Its whole lane waits for each, so they are given back as soon as this region cannot keep up.
 */
final class RequestedStripes {
  private final LocalLane localLane;
  private final RequestedRanges ranges;
  private int count;
  private long requestedAtNanos;
  private long seenPosition;
  private long grewAtNanos;

  RequestedStripes(LocalLane localLane) {
    this.localLane = localLane;
    this.ranges = new RequestedRanges(new EntryCursor(localLane));
  }

  RequestedRanges ranges() {
    return ranges;
  }

  /** How many of the lane's stripes it is sending. */
  int count() {
    return ranges.isEmpty() ? 0 : count;
  }

  void add(Request request, long nowNanos) {
    ranges.add(request, nowNanos);
    count = request.stripes();
    requestedAtNanos = nowNanos;
  }

  @Nullable Entry due(long nowNanos) {
    if (ranges.isEmpty()) return null;
    if (localLane.position() != seenPosition) grewAtNanos = nowNanos;
    seenPosition = localLane.position();
    // A puller that waits for a request repeats it, so one that has stopped has given up.
    if (nowNanos - requestedAtNanos >= RelayTiming.LEASE_NANOS) ranges.clear();
    boolean isGrowing = nowNanos - grewAtNanos < RelayTiming.POLL_NANOS;
    return ranges.due(isGrowing ? RelayTiming.LEASE_NANOS : 0, nowNanos);
  }

  /** Call it when the link has no room. Waiting for an entry to be written is no delay. */
  void giveBackIfOverdue(long nowNanos) {
    while (due(nowNanos) instanceof Entry entry
        && localLane.ageNanos(entry) > RelayTiming.POLL_NANOS
        && ranges.isOverdue(nowNanos)) ranges.giveBackFirst();
  }

  /** When to look again, unless the lane grows first. */
  long dueAtNanos(long nowNanos) {
    if (ranges.isEmpty()) return Long.MAX_VALUE;
    return nowNanos + (ranges.isLoading() ? RelayTiming.RETRY_NANOS : RelayTiming.TICK_NANOS);
  }
}
