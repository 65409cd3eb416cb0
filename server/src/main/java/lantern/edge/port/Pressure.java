package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Chooses how long live events linger: no longer than it takes to leave the processors some slack,
 * and only as far as writes are what fills them. Without slack, publishes wait behind writes at
 * every step, and one shard falls far behind another. All shards use one figure.
 */
final class Pressure {
  /** About what a socket write costs, whether it holds one frame or eight. */
  static final long WRITE_NANOS = 12_000;

  static final long LINGER_MAX_NANOS = MILLISECONDS.toNanos(65);

  /** The longest linger is allowed once writes take this share, and less in proportion. */
  private static final double WRITES_DOMINATE = 0.5;

  private static final long STEP_NANOS = MILLISECONDS.toNanos(5);
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(90);

  // Shares of all the processors.
  private static final double SHORT = 0.94;
  private static final double SPARE = 0.88;

  private final int processors;
  private final LongSupplier processCpuNanos;
  private long sinceNanos;
  private long cpuNanos;
  private long writes;
  private long lingerNanos;

  Pressure(int processors, LongSupplier processCpuNanos, long nowNanos) {
    this.processors = processors;
    this.processCpuNanos = processCpuNanos;
    this.sinceNanos = nowNanos;
    this.cpuNanos = processCpuNanos.getAsLong();
  }

  /** Takes one shard's writes of live events since its last call. Safe on any thread. */
  synchronized long lingerNanos(long newWrites, long nowNanos) {
    writes += newWrites;
    if (nowNanos - sinceNanos < PERIOD_NANOS) return lingerNanos;
    double capacityNanos = (double) processors * (nowNanos - sinceNanos);
    long usedNanos = processCpuNanos.getAsLong() - cpuNanos;
    double busy = usedNanos / capacityNanos;
    if (busy < SPARE) lingerNanos -= STEP_NANOS;
    if (busy > SHORT) lingerNanos += STEP_NANOS;
    double worth = Math.min(1, writes * WRITE_NANOS / capacityNanos / WRITES_DOMINATE);
    lingerNanos = Math.clamp(lingerNanos, 0, (long) (worth * LINGER_MAX_NANOS));
    cpuNanos += usedNanos;
    sinceNanos = nowNanos;
    writes = 0;
    return lingerNanos;
  }
}
