package lantern.node.net;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteOrder;

/**
 * What Linux says of the bytes that a connection has in flight.
 *
 * @param peerWindowBytes what the receiver has room for. Zero before Linux 5.4
 */
record TcpWindow(long inFlightBytes, long sendBufferBytes, long peerWindowBytes) {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  // Places in struct tcp_info. Netty's own reader ends before the last.
  private static final int SEGMENT_BYTES_AT = 16;
  private static final int UNACKNOWLEDGED_AT = 24;
  private static final int PEER_WINDOW_AT = 228;

  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, PEER_WINDOW_AT + Integer.BYTES);

  /** With less in flight, the kernel is still enlarging the buffers. */
  private static final long GROWN_BYTES = 1 << 20;

  static TcpWindow of(EpollSocketChannel socket) {
    var info = socket.config().getOption(INFO).order(ByteOrder.nativeOrder());
    return new TcpWindow(
        (long) info.getInt(UNACKNOWLEDGED_AT) * info.getInt(SEGMENT_BYTES_AT),
        socket.config().getSendBufferSize(),
        info.getInt(PEER_WINDOW_AT));
  }

  /** Up to a third of a send buffer goes on the kernel's bookkeeping. */
  boolean isHeldByBuffers() {
    return inFlightBytes > GROWN_BYTES
        && (inFlightBytes > sendBufferBytes * 2 / 3
            || (peerWindowBytes > 0 && inFlightBytes > peerWindowBytes * 7 / 8));
  }
}
