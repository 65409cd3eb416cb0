package lantern.replication.plan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import lantern.base.cluster.Region;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether one finding still holds. The lanes cannot, since they have left.
 *
 * <p>A {@link LinkProbe} is as many bytes as the finding would carry in 40 ms, so if that holds,
 * the probe costs a queue of 40 ms and no loss. If several in a row get through much sooner, the
 * finding is raised and tested again at once, until it is too large to matter.
 */
final class ProbeSchedule {
  private static final double BURST_SECONDS = 0.04;

  /** A probe that is quicker than its finding by less than this factor confirms it. */
  private static final double MIN_GAIN = 1.5;

  /** One that is this much slower was held up by something else, and shows nothing. */
  private static final double MIN_CONFIRMING_GAIN = 0.4;

  /** Hosts add some milliseconds, so a probe proves no more than this factor. */
  private static final double MAX_GAIN = 4;

  private static final long EVERY_NANOS = SECONDS.toNanos(5);

  /**
   * A cap may come and go. So it takes this many quick probes, this far apart, to raise a finding.
   */
  private static final int QUICK_PROBES = 3;

  private static final long RETRY_NANOS = SECONDS.toNanos(2);

  private static final long ANSWER_NANOS = MILLISECONDS.toNanos(2500);

  /**
   * A probe may be too large to send, be lost, or be held up by TCP. A finding that nothing has
   * confirmed for this long is dropped, and the lanes test it.
   */
  private static final long UNTESTED_NANOS = SECONDS.toNanos(60);

  /** A policer passes bursts. So each time that one has misled, the waits double, this often. */
  private static final int MAX_RELAPSES = 4;

  /** A raise that has stood for this long was right. */
  private static final long PROVEN_NANOS = SECONDS.toNanos(60);

  private final Capacity capacity;
  private final double controlRate;
  private @Nullable LinkProbe pending;
  private long triedAtNanos;
  private long confirmedAtNanos;
  private int quickProbes;
  private double raisedTo;
  private long raisedAtNanos;
  private int relapses;

  /**
   * @param controlRate what it carries beside the lanes, which a probe finds as room too
   */
  ProbeSchedule(Capacity capacity, double controlRate, long nowNanos) {
    this.capacity = capacity;
    this.controlRate = controlRate;
    this.triedAtNanos = nowNanos;
    this.confirmedAtNanos = nowNanos;
  }

  /**
   * Reads the result of the last probe, and returns whether the finding has been dropped.
   *
   * @param delayMicros by id, of the probes that have arrived
   * @param ampleRate with this much room no plan would avoid it
   */
  boolean review(Map<Long, Long> delayMicros, double ampleRate, long nowNanos) {
    noteRelapse(nowNanos);
    if (capacity.isFull(nowNanos) || (pending != null && nowNanos - triedAtNanos > ANSWER_NANOS)) {
      pending = null;
      quickProbes = 0;
    }
    if (Double.isInfinite(capacity.rate())) return false;
    if (pending != null && delayMicros.get(pending.id()) instanceof Long micros) {
      double wireRate = capacity.rate() + controlRate;
      double gain = Math.min(MAX_GAIN, pending.bytes() * 1e6 / Math.max(1, micros) / wireRate);
      pending = null;
      if (gain > MIN_CONFIRMING_GAIN) confirmedAtNanos = nowNanos;
      quickProbes = gain < MIN_GAIN ? 0 : quickProbes + 1;
      if (quickProbes < QUICK_PROBES) return false;
      raise(gain * wireRate - controlRate, nowNanos);
      if (capacity.rate() > ampleRate || isTooLarge()) raise(Double.POSITIVE_INFINITY, nowNanos);
    } else if (nowNanos - Math.max(confirmedAtNanos, capacity.shownAtNanos())
        > UNTESTED_NANOS << relapses) {
      raise(Double.POSITIVE_INFINITY, nowNanos);
    }
    return Double.isInfinite(capacity.rate());
  }

  @Nullable LinkProbe pending() {
    return pending;
  }

  long dueAtNanos() {
    if (Double.isInfinite(capacity.rate()) || isTooLarge()) return Long.MAX_VALUE;
    if (quickProbes > 0) return triedAtNanos + (quickProbes < QUICK_PROBES ? RETRY_NANOS : 0);
    return Math.max(triedAtNanos, capacity.fullAtNanos()) + (EVERY_NANOS << relapses);
  }

  LinkProbe start(Region from, Region to, long nowNanos) {
    triedAtNanos = nowNanos;
    pending = new LinkProbe(nowNanos, from, to, bytes());
    return pending;
  }

  private long bytes() {
    return (long) (BURST_SECONDS * (capacity.rate() + controlRate));
  }

  private boolean isTooLarge() {
    return bytes() > LinkProbe.MAX_BYTES;
  }

  private void raise(double rate, long nowNanos) {
    capacity.raise(rate);
    raisedTo = rate;
    raisedAtNanos = nowNanos;
  }

  private void noteRelapse(long nowNanos) {
    if (raisedTo == 0) return;
    if (capacity.rate() * MIN_GAIN < raisedTo) {
      relapses = Math.min(MAX_RELAPSES, relapses + 1);
      raisedTo = 0;
    } else if (nowNanos - raisedAtNanos > PROVEN_NANOS) {
      relapses = 0;
      raisedTo = 0;
    }
  }
}
