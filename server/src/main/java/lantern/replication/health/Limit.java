package lantern.replication.health;

/** How long a wait may be: so many times the usual one among the neighbours, and a margin. */
record Limit(int timesUsual, long marginNanos) {
  long excessNanos(long ownNanos, long usualNanos) {
    return ownNanos - timesUsual * usualNanos - marginNanos;
  }
}
