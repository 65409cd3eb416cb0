package lantern.base.peer;

import lantern.base.cluster.ReplicaId;

/** A connection to another replica: frames arrive whole and in order until it closes. */
public interface Pipe {
  ReplicaId peer();

  /** False for a caller of the fence whose certificate does not bear its id out. */
  default boolean isProven() {
    return true;
  }

  /** Queues one frame made of two parts, and never blocks. Frames of one turn share a write. */
  void send(byte[] head, byte[] body);

  /** Bytes sent that the kernel has not yet taken. */
  long queuedBytes();

  /** Asks the kernel to take only about this many bytes more than it can send at once. */
  default void limitUnsent(int bytes) {}

  /** Readies it for a long link, where a lost packet must not be taken for a full one. */
  default void tolerateLoss() {}

  /** Whether a socket buffer, at either end, is all that keeps it from sending faster. */
  default boolean isHeldByBuffers() {
    return false;
  }

  /** How many segments the kernel has sent again. Always 0 where it does not say. */
  default long resentSegments() {
    return 0;
  }

  /** When any bytes last arrived, even part of a frame; until then, when it was opened. */
  long heardAtNanos();

  /** Drops what is queued, in the kernel too. No frame arrives here afterwards. */
  void close();

  boolean isClosed();
}
