package lantern.replication.relay.pull;

import lantern.base.log.LogId;
import lantern.base.peer.Link;
import lantern.base.peer.Service;
import lantern.replication.relay.copy.CopyReceiver;
import lantern.replication.relay.message.RelayMessage.Flow;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.RelayContext;
import org.jspecify.annotations.Nullable;

/**
 * Starts a lane afresh from another region, whose log was trimmed past this one's mark or is of a
 * newer history. That is rare and long, so it takes a stream of its own, as between neighbours.
 */
final class SnapshotPull {
  private static final long WINDOW_BYTES = 8 << 20;

  /** A source may have millions of heads to gather before it sends the first. */
  private static final long STALL_NANOS = 2 * RelayTiming.FORGET_NANOS;

  private static final int MAX_DOUBLINGS = 4;

  private final RemoteSource source;
  private final LocalLane localLane;
  private final long windowBytes;
  private final CopyReceiver.Tally tally;
  private final Link link;
  private final long startedAtNanos;
  private final LogId startedFrom;
  private final int doublings;
  private @Nullable CopyReceiver inlet;

  /**
   * @param failures how many before it have brought nothing. Each doubles its patience with work
   *     that may only be long, though not with silence
   */
  SnapshotPull(
      RelayContext context,
      RemoteSource source,
      LocalLane localLane,
      CopyReceiver.Tally tally,
      int failures,
      long nowNanos) {
    this.startedFrom = localLane.mark();
    this.doublings = Math.min(failures, MAX_DOUBLINGS);
    this.source = source;
    this.localLane = localLane;
    this.windowBytes = context.reserve().fitInHeap(WINDOW_BYTES);
    this.tally = tally;
    this.link = context.network().dial(source.link().peer(), Service.RELAY);
    this.startedAtNanos = nowNanos;
  }

  RemoteSource source() {
    return source;
  }

  void receive(Link from, Flow flow, long nowNanos) {
    if (inlet == null || !inlet.owns(from, flow)) return;
    inlet.receive(flow, nowNanos);
    inlet.grant(windowBytes, nowNanos);
  }

  /** Returns whether it is over, done or not. */
  boolean tick(long nowNanos) {
    if (inlet == null && link.isUp())
      inlet = new CopyReceiver(link, localLane, tally, windowBytes, nowNanos);
    if (inlet != null) {
      inlet.store(nowNanos);
      inlet.grant(windowBytes, nowNanos);
    }
    link.keepAlive(RelayTiming.FORGET_NANOS, nowNanos);
    long patienceNanos = RelayTiming.FORGET_NANOS + 4 * source.link().roundTripNanos();
    if (inlet == null)
      return link.isClosed() || nowNanos - startedAtNanos > patienceNanos << doublings;
    long stalledNanos = inlet.stalledNanos(nowNanos);
    // Heartbeats are no progress, but the bytes of a large frame that is still arriving are.
    return inlet.isOver()
        || Math.min(stalledNanos, link.silenceNanos(nowNanos)) > patienceNanos
        || stalledNanos - link.behindNanos() > STALL_NANOS << doublings;
  }

  boolean hasMovedTheLane() {
    return !localLane.mark().equals(startedFrom);
  }

  void close() {
    link.close();
  }
}
