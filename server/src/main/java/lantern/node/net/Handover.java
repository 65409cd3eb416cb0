package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Keeps a peer's datagrams in order when it changes carrier. One that is overtaken would be taken
 * for lost, and its events sent again. So the new carrier's datagrams wait until the old one has
 * brought its last, or has gone quiet.
 */
final class Handover {
  enum Carrier {
    UDP(MILLISECONDS.toNanos(50)),

    /** It stands still for a round trip or more when it resends. */
    TCP(WAIT_MAX_NANOS);

    private final long quietNanos;

    Carrier(long quietNanos) {
      this.quietNanos = quietNanos;
    }
  }

  // Past either limit, those that wait are delivered.
  private static final long WAIT_MAX_NANOS = SECONDS.toNanos(1);
  private static final int WAITING_MAX_BYTES = 4 << 20;

  private final Consumer<byte[]> deliver;
  private final ArrayDeque<byte[]> waiting = new ArrayDeque<>();
  private Carrier carrier = Carrier.UDP;
  private long heardAtNanos;
  private long waitingSinceNanos;
  private int waitingBytes;

  Handover(Consumer<byte[]> deliver, long nowNanos) {
    this.deliver = deliver;
    this.heardAtNanos = nowNanos - WAIT_MAX_NANOS;
  }

  boolean isOnTcp() {
    return carrier == Carrier.TCP;
  }

  void receive(Carrier by, byte[] datagram, long nowNanos) {
    if (by == carrier) {
      heardAtNanos = nowNanos;
      deliver.accept(datagram);
    } else {
      if (waiting.isEmpty()) waitingSinceNanos = nowNanos;
      waiting.add(datagram);
      waitingBytes += datagram.length;
    }
    advance(nowNanos);
  }

  /** TCP has brought its last. */
  void endOfTcp(long nowNanos) {
    if (isOnTcp()) change(nowNanos);
  }

  void advance(long nowNanos) {
    if (waiting.isEmpty()) return;
    if (nowNanos - heardAtNanos >= carrier.quietNanos
        || nowNanos - waitingSinceNanos >= WAIT_MAX_NANOS
        || waitingBytes > WAITING_MAX_BYTES) change(nowNanos);
  }

  private void change(long nowNanos) {
    carrier = isOnTcp() ? Carrier.UDP : Carrier.TCP;
    heardAtNanos = nowNanos;
    waitingBytes = 0;
    while (!waiting.isEmpty()) deliver.accept(waiting.remove());
  }
}
