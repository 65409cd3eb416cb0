package lantern.sim;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * How late one direction between two machines is, by what was really sent. A datagram is due once
 * it has taken as long as the last one that arrived. So a path with nothing to carry is never late,
 * and nor is one that is steadily slow.
 */
final class Lateness {
  private final Queue<Long> unheardSentAtNanos = new ArrayDeque<>();
  private long heardAtNanos;
  private long tripNanos;

  /** Something has been sent, or would have been if its sender were running. */
  void expect(long sentAtNanos) {
    unheardSentAtNanos.add(sentAtNanos);
  }

  void heard(long sentAtNanos, long nowNanos) {
    while (unheardSentAtNanos.peek() instanceof Long nanos && nanos <= sentAtNanos)
      unheardSentAtNanos.remove();
    heardAtNanos = nowNanos;
    tripNanos = nowNanos - sentAtNanos;
  }

  long nanos(long nowNanos) {
    if (unheardSentAtNanos.isEmpty()) return 0;
    return nowNanos - Math.max(heardAtNanos, unheardSentAtNanos.element() + tripNanos);
  }
}
