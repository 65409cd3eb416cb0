package lantern.lab.bench.load;

import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.report.Measurements;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
import org.jspecify.annotations.Nullable;

/**
 * One viewer's way back, in a storm or to another region: from the moment when it should dial until
 * it has all that it missed. It also adds up how long the viewer waited for the generator.
 */
final class TimedReturn {
  final Time kind;
  final long sinceMicros;
  private @Nullable Backend servedBy;
  private long caughtUpMicros;
  private long ownMicros;
  private long lastReadLagMicros;

  TimedReturn(Time kind, long sinceMicros) {
    this.kind = kind;
    this.sinceMicros = sinceMicros;
  }

  boolean isSubscribed() {
    return servedBy != null;
  }

  /** The generator was so late with a step that the next one had to wait for. */
  void delayed(long micros) {
    if (!isSubscribed()) ownMicros += micros;
  }

  void subscribed(Backend backend, long nowMicros, long lagMicros) {
    if (isSubscribed()) return;
    servedBy = backend;
    gotMissedEvent(nowMicros, lagMicros);
  }

  void gotMissedEvent(long nowMicros, long lagMicros) {
    caughtUpMicros = nowMicros;
    lastReadLagMicros = lagMicros;
  }

  /**
   * Only a later moment can tell which missed event was the last. A viewer that is not back by then
   * counts with the time that it has taken so far.
   */
  void recordIn(Measurements measurements, long nowMicros) {
    long tookMicros = (servedBy == null ? nowMicros : caughtUpMicros) - sinceMicros;
    measurements.record(kind, tookMicros);
    measurements.record(Time.RETURN_DELAY, Math.min(tookMicros, ownMicros + lastReadLagMicros));
    if (servedBy == null) measurements.add(Count.NEVER_BACK, 1);
    else measurements.of(servedBy.label()).record(kind, tookMicros);
  }
}
