package lantern.replication.relay;

/** How long a condition has held without a break. */
final class Streak {
  private boolean holds;
  private long sinceNanos;

  Streak note(boolean holdsNow, long nowNanos) {
    if (!holds) sinceNanos = nowNanos;
    holds = holdsNow;
    return this;
  }

  boolean holds() {
    return holds;
  }

  long sinceNanos() {
    return sinceNanos;
  }

  boolean hasLasted(long nanos, long nowNanos) {
    return holds && nowNanos - sinceNanos >= nanos;
  }

  void reset() {
    holds = false;
  }
}
