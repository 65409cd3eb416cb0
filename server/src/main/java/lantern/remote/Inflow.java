package lantern.remote;

import java.util.ArrayDeque;
import java.util.function.ToLongFunction;

/**
 * What one replica has sent a gateway that is still compressed. It is unpacked only as fast as the
 * client port takes it, and acknowledged then, so the replica's windows bound it.
 */
final class Inflow {
  /** Well below either window. */
  private static final int ACK_EVERY_BYTES = 256 << 10;

  /** So that a turn is short, and the port can say that it is full before much more has come. */
  private static final int UNPACK_BYTES_PER_TURN = 512 << 10;

  /** What handling a message costs, in bytes of unpacking. */
  private static final int MESSAGE_BYTES = 64;

  private final ArrayDeque<Reply.Streamed> stream = new ArrayDeque<>();
  private final ArrayDeque<Reply.Paged> pages = new ArrayDeque<>();
  private long sliceBytes;
  private long pageBytes;

  void add(Reply.Streamed reply) {
    stream.add(reply);
  }

  void add(Reply.Paged page) {
    pages.add(page);
  }

  boolean isEmpty() {
    return stream.isEmpty() && pages.isEmpty();
  }

  /** Whether the gateway has yet to take some of its stream. */
  boolean isStreamWaiting() {
    return !stream.isEmpty();
  }

  /** {@code take} returns how many bytes it has unpacked. */
  void takeStream(ToLongFunction<Reply.Streamed> take) {
    for (long bytes = 0; bytes < UNPACK_BYTES_PER_TURN && !stream.isEmpty(); ) {
      var reply = stream.removeFirst();
      if (reply instanceof Reply.Slice slice) sliceBytes += slice.windowBytes();
      bytes += MESSAGE_BYTES + take.applyAsLong(reply);
    }
  }

  /** Likewise. */
  void takePages(ToLongFunction<Reply.Paged> take) {
    for (long bytes = 0; bytes < UNPACK_BYTES_PER_TURN && !pages.isEmpty(); ) {
      var page = pages.removeFirst();
      pageBytes += page.windowBytes();
      bytes += MESSAGE_BYTES + take.applyAsLong(page);
    }
  }

  void acknowledge(Outbox<Request> outbox, long nowNanos) {
    if (sliceBytes + pageBytes < ACK_EVERY_BYTES) return;
    outbox.add(new Request.Ack(sliceBytes, pageBytes), nowNanos);
    sliceBytes = 0;
    pageBytes = 0;
  }

  void clear() {
    stream.clear();
    pages.clear();
  }
}
