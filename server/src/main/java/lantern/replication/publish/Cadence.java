package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long a leader leaves between its batches. A batch costs every replica of every region about
 * the same whether it has one event or a hundred, so the gap grows with the region and with the
 * load. See journal/the-gap-between-batches.md.
 */
final class Cadence {
  private static final long SHORTEST_NANOS = MILLISECONDS.toNanos(3);
  private static final long SHORTEST_PER_REPLICA_NANOS = MICROSECONDS.toNanos(300);

  /** Load adds at most this for each neighbour, and at most the next in all. */
  private static final long STRETCH_PER_NEIGHBOUR_NANOS = MILLISECONDS.toNanos(3);

  private static final long STRETCH_MAX_NANOS = MILLISECONDS.toNanos(12);

  /** Times the square root of the events a second: 4 ms at 100, 12 at 900 and 24 at 3,600. */
  private static final long GAP_AT_ONE_EVENT_NANOS = MICROSECONDS.toNanos(400);

  private static final double AVERAGED_OVER_NANOS = MILLISECONDS.toNanos(200);

  private long shortestNanos;
  private long longestNanos;
  private long wroteAtNanos;
  private long dueAtNanos;

  /** Whether some turn since the last batch has brought events. */
  private boolean hasFirst;

  /**
   * Those that later turns brought. Only they gain by a wait, so a client that sends one request at
   * a time is never made to wait longer.
   */
  private long laterEvents;

  private double laterEventsPerSecond;

  Cadence(int replicas, long nowNanos) {
    setReplicas(replicas);
    this.wroteAtNanos = nowNanos;
    this.dueAtNanos = nowNanos;
  }

  void setReplicas(int replicas) {
    shortestNanos = Math.max(SHORTEST_NANOS, SHORTEST_PER_REPLICA_NANOS * replicas);
    longestNanos =
        shortestNanos + Math.min(STRETCH_MAX_NANOS, STRETCH_PER_NEIGHBOUR_NANOS * (replicas - 1));
  }

  /** The earliest time for the next batch, unless it is full. */
  long dueAtNanos() {
    return dueAtNanos;
  }

  /** Call it once a turn. */
  void noteArrivals(int events) {
    if (hasFirst) laterEvents += events;
    hasFirst |= events > 0;
  }

  /**
   * Batches that are begun in one turn count as one.
   *
   * @param stretch see {@link lantern.base.peer.Tempo#stretch}
   */
  void noteBatch(int stretch, long nowNanos) {
    long sinceNanos = nowNanos - wroteAtNanos;
    if (sinceNanos > 0) {
      double weight = Math.min(1, sinceNanos / AVERAGED_OVER_NANOS);
      laterEventsPerSecond += (laterEvents * 1e9 / sinceNanos - laterEventsPerSecond) * weight;
    }
    laterEvents = 0;
    hasFirst = false;
    wroteAtNanos = nowNanos;
    long gapNanos = (long) (GAP_AT_ONE_EVENT_NANOS * Math.sqrt(laterEventsPerSecond));
    dueAtNanos = nowNanos + Math.max(shortestNanos, stretch * Math.min(gapNanos, longestNanos));
  }
}
