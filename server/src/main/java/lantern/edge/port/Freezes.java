package lantern.edge.port;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Notices that a thread has stood still for so long that its sockets' input may be abandoned. */
final class Freezes {
  /** Well inside the 5 minutes for which a publish's key is remembered. */
  private static final long LONG_NANOS = SECONDS.toNanos(60);

  /** Time to accept the connections that waited in the kernel meanwhile. */
  private static final long BACKLOG_NANOS = SECONDS.toNanos(1);

  private long ranNanos;
  private long staleBeforeNanos;

  Freezes(long nowNanos) {
    ranNanos = staleBeforeNanos = nowNanos;
  }

  /** Call it regularly. */
  void noteRunning(long nowNanos) {
    if (nowNanos - ranNanos > LONG_NANOS) staleBeforeNanos = nowNanos + BACKLOG_NANOS;
    ranNanos = nowNanos;
  }

  boolean mayHoldStaleInput(long openedNanos, long nowNanos) {
    noteRunning(nowNanos);
    return openedNanos - staleBeforeNanos < 0;
  }
}
