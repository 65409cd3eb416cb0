package lantern.edge.port.wire;

import java.nio.ByteBuffer;
import java.util.concurrent.Executor;

/** What the wires of one shard share: a buffer, and a spill buffer for what does not fit in it. */
public final class WriteBuffer {
  /** What a socket may hold outside any budget, in Netty and again in a frame's rest. */
  static final int SMALL_BYTES = 2 * 1024;

  private static final int BYTES = 20 * 1024;

  final ByteBuffer buffer = ByteBuffer.allocateDirect(BYTES);
  final ByteBuffer[] bufferAlone = {buffer};

  /** The buffer's bytes as TLS records, with room for those that TLS adds of its own. */
  final ByteBuffer records = ByteBuffer.allocateDirect(2 * BYTES);

  final SpillBuffer spillBuffer;
  final Burst burst = new Burst();

  private final long unsentMaxBytes;

  /** Of the writes that Netty holds for full sockets. */
  private long unsentBytes;

  public WriteBuffer(long unsentMaxBytes, long spillMaxBytes, SpillFile spill, Executor loop) {
    this.spillBuffer = new SpillBuffer(spillMaxBytes, spill, loop);
    this.unsentMaxBytes = unsentMaxBytes;
  }

  /**
   * Sends what {@link ClientWire#flushSoon} has left. Call it before the thread does other work.
   */
  public void sendBurst() {
    burst.send();
  }

  void countUnsent(int bytes) {
    unsentBytes += bytes;
  }

  /** Writes are small while too many are stuck, so that those who stall next hold less. */
  void clear() {
    buffer.clear().limit(unsentBytes > unsentMaxBytes ? SMALL_BYTES : BYTES);
  }

  /** Whether a turn may go on. A fifth is left, for its last frame. */
  boolean hasRoom() {
    return buffer.remaining() > buffer.limit() / 5;
  }
}
