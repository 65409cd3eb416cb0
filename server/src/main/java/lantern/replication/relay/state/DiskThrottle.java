package lantern.replication.relay.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Limits what a replica sends from its disk, so that live traffic keeps its latency. */
public final class DiskThrottle {
  /** 100 MB a second. */
  private static final long NANOS_PER_BYTE = 10;

  private static final long BURST_NANOS = MILLISECONDS.toNanos(10);

  private long spentUntilNanos;

  public DiskThrottle(long nowNanos) {
    this.spentUntilNanos = nowNanos;
  }

  public boolean isOpen(long nowNanos) {
    return spentUntilNanos <= nowNanos;
  }

  public void spend(long bytes, long nowNanos) {
    spentUntilNanos = Math.max(spentUntilNanos, nowNanos - BURST_NANOS) + bytes * NANOS_PER_BYTE;
  }
}
