package lantern.base.meter;

/** A moving average of how fast something comes, such as the bytes that are sent. */
public final class RecentRate {
  private final double memoryNanos;
  private double perSecond;
  private long addedAtNanos;

  public RecentRate(long memoryNanos) {
    this.memoryNanos = (double) memoryNanos;
  }

  public void add(long amount, long nowNanos) {
    perSecond = perSecond(nowNanos) + (double) amount * 1e9 / memoryNanos;
    addedAtNanos = nowNanos;
  }

  public double perSecond(long nowNanos) {
    if (perSecond == 0) return 0;
    return perSecond * Math.exp((double) (addedAtNanos - nowNanos) / memoryNanos);
  }
}
