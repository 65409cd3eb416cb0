package lantern.replication.plan;

/** A moving average, in which a sample's weight fades exponentially with its age. */
final class Average {
  private final double memoryNanos;
  private double value;
  private long atNanos;

  Average(long memoryNanos, double value, long nowNanos) {
    this.memoryNanos = (double) memoryNanos;
    this.value = value;
    this.atNanos = nowNanos;
  }

  double value() {
    return value;
  }

  void raise(double by) {
    value += by;
  }

  /** The sample stands for the time since the last one. */
  double add(double sample, long nowNanos) {
    value = sample + (value - sample) * Math.exp((atNanos - nowNanos) / memoryNanos);
    atNanos = nowNanos;
    return value;
  }
}
