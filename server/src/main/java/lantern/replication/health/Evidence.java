package lantern.replication.health;

/**
 * Sums over time how far a figure is above its limit, less how far it has since been below: a CUSUM
 * test. A figure far over the limit proves the case soon, and one just over it does in the end.
 */
final class Evidence {
  private final long clearExcessNanos;
  private final long provenInNanos;

  /** From 0 to 1, which is proof. */
  private double weight;

  private double pace;
  private long notedAtNanos;

  /**
   * @param clearExcessNanos this far over the limit, or further, is proof in {@code provenInNanos}
   */
  Evidence(long clearExcessNanos, long provenInNanos, long nowNanos) {
    this.clearExcessNanos = clearExcessNanos;
    this.provenInNanos = provenInNanos;
    this.notedAtNanos = nowNanos;
  }

  /**
   * The excess counts from now until the next call. So a pause does not count until the neighbours
   * have had time to say that they paused too, which raises the limit.
   */
  void note(long excessNanos, long nowNanos) {
    weight = Math.clamp(weight + pace * (nowNanos - notedAtNanos) / provenInNanos, 0, 1);
    pace = Math.clamp((double) excessNanos / clearExcessNanos, -1, 1);
    notedAtNanos = nowNanos;
  }

  boolean isProof() {
    return weight == 1;
  }

  boolean isGone() {
    return weight == 0;
  }
}
