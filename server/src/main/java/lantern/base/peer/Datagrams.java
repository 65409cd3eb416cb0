package lantern.base.peer;

import lantern.base.cluster.ReplicaId;

/**
 * Sends datagrams to other replicas, with no connection to open or keep. A datagram may be lost,
 * reordered or duplicated, but is never forged or altered. Pacing and repair are the caller's.
 *
 * <p>The first datagrams to a replica, and the first after it has restarted, are lost while the two
 * agree on keys, which takes three round trips.
 */
public interface Datagrams {
  /** Every path carries this much. Sealed, it is the 1,200 bytes that RFC 8899 starts from. */
  int MIN_BYTES = 1168;

  /**
   * Never blocks: a turn's datagrams leave together when it ends.
   *
   * @param datagram from 1 to {@link #maxBytes} bytes
   */
  void send(ReplicaId to, byte[] datagram);

  /**
   * The same for a datagram that holds the time, as a long at this offset. That is moved on to the
   * moment at which it leaves, so that a long turn is not taken for a slow path.
   */
  default void sendTimed(ReplicaId to, byte[] datagram, int timeOffset) {
    send(to, datagram);
  }

  /** The longest that the datagram which is now being received can have waited on this host. */
  default long unreadNanos(long nowNanos) {
    return 0;
  }

  /** Changes whenever this host drops a datagram that has arrived, as its socket is full. */
  default long overflows() {
    return 0;
  }

  /** At least {@link #MIN_BYTES}. It may grow or shrink between turns. */
  int maxBytes(ReplicaId to);

  /**
   * Whether datagrams go over TCP for now. They then arrive in order, perhaps after a pause, and
   * are lost only if the connection ends or has long been behind.
   */
  default boolean isReliable(ReplicaId to) {
    return false;
  }

  /**
   * Says that the path now carries less than the caller must send. If that lasts, the path may be
   * policing UDP, and TCP is tried.
   *
   * @param queues the receiver finds that its datagrams wait on the way
   */
  default void fallsBehind(ReplicaId to, boolean queues) {}
}
