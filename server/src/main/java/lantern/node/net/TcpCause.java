package lantern.node.net;

/** Why datagrams to a replica go over TCP. */
public enum TcpCause {
  /** No UDP packet arrives. */
  BLOCKED,

  /** Small UDP packets arrive, but none of 1,200 bytes. */
  SMALL_PACKETS,

  /** The path holds UDP to a lower rate than TCP gets. */
  POLICED
}
