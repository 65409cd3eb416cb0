package lantern.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** A moving average, over about the last half second, of how long some work has been waiting. */
final class WaitMeter {
  private final double fadeNanos;
  private double meanNanos;

  WaitMeter() {
    this(MILLISECONDS.toNanos(500));
  }

  WaitMeter(long fadeNanos) {
    this.fadeNanos = (double) fadeNanos;
  }

  /** Notes the average wait during a span of time that has just ended. */
  void note(long waitNanos, long spanNanos) {
    meanNanos += (waitNanos - meanNanos) * -Math.expm1(-spanNanos / fadeNanos);
  }

  /** The same, but a rise shows at once. */
  void notePeak(long waitNanos, long spanNanos) {
    note(waitNanos, spanNanos);
    meanNanos = Math.max(meanNanos, (double) waitNanos);
  }

  /** Notes a span at whose end the oldest work had waited this long. */
  void noteAge(long ageNanos, long spanNanos) {
    if (spanNanos == 0) return;
    double waitingNanos = Math.min(ageNanos, spanNanos);
    note((long) ((ageNanos - waitingNanos / 2) * waitingNanos / spanNanos), spanNanos);
  }

  long nanos() {
    return (long) meanNanos;
  }
}
