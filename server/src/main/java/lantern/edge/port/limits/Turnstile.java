package lantern.edge.port.limits;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * A budget for the time that new sockets take. Publishers that get no answer open more connections,
 * each of which costs as much as storing an event, so they could take all the time that would have
 * answered them. Subscribers are not charged. Safe on any thread.
 */
public final class Turnstile {
  /** What a socket is charged on one core, which is about six times what it costs. */
  public enum Toll {
    SERVED(800_000),
    TURNED_AWAY(160_000);

    private final long nanos;

    Toll(long nanos) {
      this.nanos = nanos;
    }
  }

  /** So much may be spent at once. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(500);

  /** And this much more on turning sockets away, before none is accepted. */
  private static final long OVERDRAFT_NANOS = MILLISECONDS.toNanos(50);

  private static final long CROWDED_FOR_NANOS = MILLISECONDS.toNanos(100);
  private static final int LOBBY_CROWDED = 64;

  /** Sockets that have been accepted, and not yet started. */
  public final AtomicInteger inLobby = new AtomicInteger();

  private final int cores;
  private volatile long crowdedUntilNanos;
  private long spentUntilNanos;

  public Turnstile(int cores, long nowNanos) {
    this.cores = cores;
    this.crowdedUntilNanos = nowNanos;
    this.spentUntilNanos = nowNanos;
  }

  /**
   * So many sockets a second take a quarter of the budget, which light projects may always have.
   */
  public long sparedSockets() {
    return cores * MILLISECONDS.toNanos(250) / Toll.SERVED.nanos;
  }

  /** Publishes are waiting at a door, or being refused. */
  public void noteCrowd(long nowNanos) {
    crowdedUntilNanos = nowNanos + CROWDED_FOR_NANOS;
  }

  /** Other work is waiting for the time. */
  public boolean isCrowded(long nowNanos) {
    return nowNanos - crowdedUntilNanos < 0 || inLobby.get() > LOBBY_CROWDED;
  }

  public synchronized boolean isSpent(long nowNanos) {
    return spentUntilNanos - nowNanos > BURST_NANOS;
  }

  /** Sockets should now be left in the kernel's backlog, where they cost nothing. */
  public synchronized boolean isShut(long nowNanos) {
    return spentUntilNanos - nowNanos > BURST_NANOS + OVERDRAFT_NANOS
        && nowNanos - crowdedUntilNanos < 0;
  }

  public synchronized void charge(Toll toll, long nowNanos) {
    long untilNanos = Math.max(spentUntilNanos, nowNanos) + toll.nanos / cores;
    spentUntilNanos = Math.min(untilNanos, nowNanos + BURST_NANOS + 2 * OVERDRAFT_NANOS);
  }

  /**
   * A TLS socket, which was charged before its purpose was known, has turned out to be a
   * subscriber's.
   */
  public synchronized void refund() {
    spentUntilNanos -= Toll.SERVED.nanos / cores;
  }
}
