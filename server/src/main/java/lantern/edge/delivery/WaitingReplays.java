package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import lantern.base.log.Lane;

/**
 * Has the log keep the events of replays that take long. The log sees only reads, and a cursor may
 * wait for minutes without one: behind its connection's other topics, a crowd, or a full network.
 */
final class WaitingReplays {
  /** How long the log keeps an expired event unasked. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(Lane.GRACE_MILLIS);

  /** A replay is held by the second sweep after it came, and so within about half the grace. */
  private static final long SWEEP_NANOS = GRACE_NANOS / 4;

  private long sweptNanos;

  WaitingReplays(long nowNanos) {
    this.sweptNanos = nowNanos;
  }

  void hold(List<Bag<Session>> rounds, long nowNanos) {
    if (nowNanos - sweptNanos < SWEEP_NANOS) return;
    for (var round : rounds) {
      for (int i = 0; i < round.size(); i++)
        round.get(i).holdReplays(sweptNanos, nowNanos - GRACE_NANOS);
    }
    sweptNanos = nowNanos;
  }
}
