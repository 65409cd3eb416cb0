package lantern.base.fairness;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Work that parties may have done at a steady rate, with some at once. When it has run out, only
 * those who have lately had most are refused. The others draw on what is to come, so the rate
 * holds. It belongs to one thread.
 */
public final class Ration<P> {
  private static final long MEMORY_NANOS = SECONDS.toNanos(1);

  private final double nanosAUnit;
  private final long aheadMaxNanos;
  private final RecentUse<P> use;
  private long spentUntilNanos;

  public Ration(long unitsASecond, long unitsAtOnce, long nowNanos) {
    this.nanosAUnit = 1e9 / unitsASecond;
    this.aheadMaxNanos = (long) (unitsAtOnce * nanosAUnit);
    this.use = new RecentUse<>(MEMORY_NANOS, nowNanos);
    this.spentUntilNanos = nowNanos;
  }

  public boolean allows(P party, long nowNanos) {
    long aheadNanos = spentUntilNanos - nowNanos;
    if (aheadNanos < aheadMaxNanos) return true;
    if (aheadNanos >= 3 * aheadMaxNanos) return false;
    use.advanceTo(nowNanos);
    return use.of(party) < use.most() * 3 / 4;
  }

  public void take(P party, long units, long nowNanos) {
    use.advanceTo(nowNanos);
    use.add(party, units);
    long aheadNanos = Math.max(0, spentUntilNanos - nowNanos);
    spentUntilNanos = nowNanos + aheadNanos + (long) (units * nanosAUnit);
  }
}
