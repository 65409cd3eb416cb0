package lantern.base.meter;

/** How long a condition has held without a break. */
public final class Streak {
  private boolean holds;
  private long sinceNanos;

  public Streak note(boolean holdsNow, long nowNanos) {
    if (!holds) sinceNanos = nowNanos;
    holds = holdsNow;
    return this;
  }

  public boolean holds() {
    return holds;
  }

  public long sinceNanos() {
    return sinceNanos;
  }

  public boolean hasLasted(long nanos, long nowNanos) {
    return holds && nowNanos - sinceNanos >= nanos;
  }

  public void reset() {
    holds = false;
  }
}
