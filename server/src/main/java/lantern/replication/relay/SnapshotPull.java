package lantern.replication.relay;

import lantern.base.peer.Link;
import lantern.base.peer.Service;
import lantern.replication.relay.Message.Flow;
import org.jspecify.annotations.Nullable;

/**
 * Starts a lane afresh from another region, whose log was trimmed past this one's mark or is of a
 * newer history. That is rare and long, so it takes a stream of its own, as between neighbours.
 */
final class SnapshotPull {
  private static final long WINDOW_BYTES = 8 << 20;

  private final Source source;
  private final LocalLane localLane;
  private final RelayCounters tally;
  private final Link link;
  private final long startedAtNanos;
  private @Nullable Inlet inlet;

  SnapshotPull(
      Context context, Source source, LocalLane localLane, RelayCounters tally, long nowNanos) {
    this.source = source;
    this.localLane = localLane;
    this.tally = tally;
    this.link = context.network().dial(source.link().peer(), Service.RELAY);
    this.startedAtNanos = nowNanos;
  }

  Source source() {
    return source;
  }

  void receive(Link from, Flow flow, long nowNanos) {
    if (inlet == null || !inlet.owns(from, flow)) return;
    inlet.receive(flow, nowNanos);
    inlet.grant(WINDOW_BYTES, nowNanos);
  }

  /** Returns whether it is over, done or not. */
  boolean tend(long nowNanos) {
    if (inlet == null && link.isUp())
      inlet = new Inlet(link, localLane, tally, WINDOW_BYTES, nowNanos);
    if (inlet != null) {
      inlet.store(nowNanos);
      inlet.grant(WINDOW_BYTES, nowNanos);
    }
    link.keepAlive(Beats.FORGET_NANOS, nowNanos);
    long idleNanos =
        inlet == null
            ? nowNanos - startedAtNanos
            : Math.min(inlet.stalledNanos(nowNanos), link.silenceNanos(nowNanos));
    boolean isOver = inlet == null ? link.isClosed() : inlet.isOver();
    return isOver || idleNanos > Beats.FORGET_NANOS + 4 * source.link().roundTripNanos();
  }

  void close() {
    link.close();
  }
}
