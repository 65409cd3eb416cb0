package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Whether a lane is heavy: it has lately taken a large batch's worth within a second. */
final class Weight {
  private static final long WEIGH_NANOS = SECONDS.toNanos(1);
  private static final long REMEMBER_NANOS = SECONDS.toNanos(3);

  private final int heavyBytes;
  private long bytes;
  private long weighedUntilNanos = Long.MIN_VALUE;
  private long heavyUntilNanos = Long.MIN_VALUE;

  Weight(int heavyBytes) {
    this.heavyBytes = heavyBytes;
  }

  void add(int entryBytes, long nowNanos) {
    if (nowNanos >= weighedUntilNanos) {
      weighedUntilNanos = nowNanos + WEIGH_NANOS;
      bytes = 0;
    }
    bytes += entryBytes;
    if (bytes >= heavyBytes) heavyUntilNanos = nowNanos + REMEMBER_NANOS;
  }

  boolean isHeavy(long nowNanos) {
    return nowNanos < heavyUntilNanos;
  }
}
