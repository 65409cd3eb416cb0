package lantern.replication.wan;

import java.util.OptionalDouble;
import lantern.replication.wan.Gauge.Window;

/**
 * A rate that is doubling overflows its link for a round, until the sender has heard. The drops
 * fall unevenly on the link's flows, so what each delivers meanwhile is chance. What it delivered
 * just before is its fair share, since flows that start together double together.
 */
final class Overshoot {
  /** The first may be partly empty, and a policer's burst may pass for the next two. */
  private static final int CLEAN_WINDOWS = 4;

  /** A flow that the first overflow shuts out starts again from this part of its demand. */
  private static final double SHUT_OUT_SHARE = 1.0 / 8;

  private int cleanWindows;
  private double cleanRate;
  private long endsAtNanos = Long.MIN_VALUE;
  private long heardAtNanos = Long.MIN_VALUE;

  /** Takes each window of a flow that has no limit yet. */
  void note(Window window, boolean isFull, long roundNanos, long nowNanos) {
    if (isFull && cleanWindows >= CLEAN_WINDOWS)
      endsAtNanos = nowNanos + roundNanos + 2 * Gauge.WINDOW_NANOS;
    if (isFull) heardAtNanos = nowNanos + roundNanos;
    cleanWindows = window.paced() && !isFull ? cleanWindows + 1 : 0;
    if (!isFull) cleanRate += ((double) window.rate() - cleanRate) / 2;
  }

  /** In bytes a second, while the overshoot lasts. */
  OptionalDouble fairShare(long nowNanos) {
    return nowNanos < endsAtNanos ? OptionalDouble.of(cleanRate) : OptionalDouble.empty();
  }

  /**
   * The least to credit a flow with, in bytes a second. Feeds come in bursts, and one that always
   * comes just after another finds the queue full each time, until both senders have heard.
   */
  double leastShare(Window window, long nowNanos) {
    boolean isShutOut =
        nowNanos - window.nanos() < heardAtNanos && 2 * window.lost() > window.sent();
    return isShutOut ? SHUT_OUT_SHARE * (double) window.demand() : 0;
  }
}
