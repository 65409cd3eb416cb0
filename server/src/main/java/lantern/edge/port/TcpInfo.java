package lantern.edge.port;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.ref.WeakReference;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Supplier;
import lantern.edge.delivery.Acks;
import org.jspecify.annotations.Nullable;

/** Gives what Linux has seen of a connection since the last call. For one thread at a time. */
final class TcpInfo implements Supplier<Acks> {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  // Places in struct tcp_info. Netty's own reader ends before the last six.
  private static final int CONGESTION_STATE_AT = 1;
  private static final int UNACKNOWLEDGED_AT = 24;
  private static final int MILLIS_SINCE_SENT_AT = 44;
  private static final int MILLIS_SINCE_ACK_AT = 56;
  private static final int SMOOTHED_MICROS_AT = 68;
  private static final int RESENT_AT = 100;
  private static final int BYTES_ACKNOWLEDGED_AT = 120;
  private static final int BYTES_RECEIVED_AT = 128;
  private static final int UNSENT_BYTES_AT = 144;
  private static final int LEAST_MICROS_AT = 148;
  private static final int SENT_AT = 156;
  private static final int RESENT_NEEDLESSLY_AT = 216;

  /** The state after the host's own queue has refused a packet, which is not counted as resent. */
  private static final int WINDOW_REDUCED = 2;

  static final int BYTES = RESENT_NEEDLESSLY_AT + Integer.BYTES;

  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, BYTES);

  /** A round trip that is longer than the connection's quickest by more has met a queue. */
  private static final int QUEUE_MILLIS = 8;

  private static final int FRESH_MILLIS = 100;
  private static final int ALIVE_MILLIS = 500;

  /** So that a closed connection's heap is not kept. */
  private final WeakReference<Channel> channel;

  private @Nullable ByteBuffer last;

  TcpInfo(Channel channel) {
    this.channel = new WeakReference<>(channel);
  }

  @Override
  public Acks get() {
    if (!(channel.get() instanceof EpollSocketChannel socket && socket.isActive()))
      return Acks.NONE;
    try {
      if (staysOnThisHost(socket.localAddress(), socket.remoteAddress())) return Acks.NONE;
      var now = read(socket);
      var before = last == null ? now : last;
      last = now;
      return between(before, now);
    } catch (ChannelException _) {
      // Its own thread has just closed it.
      return Acks.NONE;
    }
  }

  static ByteBuffer read(EpollSocketChannel socket) {
    return socket.config().getOption(INFO).order(ByteOrder.nativeOrder());
  }

  private static boolean staysOnThisHost(
      @Nullable InetSocketAddress local, @Nullable InetSocketAddress remote) {
    return local == null
        || remote == null
        || remote.getAddress().isLoopbackAddress()
        || remote.getAddress().equals(local.getAddress());
  }

  static Acks between(ByteBuffer before, ByteBuffer now) {
    int sinceSent = now.getInt(MILLIS_SINCE_SENT_AT);
    int sinceAck = now.getInt(MILLIS_SINCE_ACK_AT);
    if (sinceAck > ALIVE_MILLIS) return Acks.SILENT;
    boolean isFresh = sinceAck <= FRESH_MILLIS && sinceSent <= ALIVE_MILLIS;
    boolean isDone = now.getInt(UNACKNOWLEDGED_AT) == 0 && now.getInt(UNSENT_BYTES_AT) == 0;
    // The first is the most that the last packet took. The second lags, so it never proves speed.
    int millis = isDone ? sinceSent - sinceAck : now.getInt(SMOOTHED_MICROS_AT) / 1000;
    boolean isLate = millis - now.getInt(LEAST_MICROS_AT) / 1000 > QUEUE_MILLIS;
    int refused = !isDone && now.get(CONGESTION_STATE_AT) == WINDOW_REDUCED ? 1 : 0;
    return new Acks(
        1,
        isFresh && isDone && !isLate ? 1 : 0,
        isFresh && isLate ? 1 : 0,
        now.getInt(SENT_AT) - before.getInt(SENT_AT) + refused,
        lostPackets(now) - lostPackets(before) + refused,
        now.getLong(BYTES_ACKNOWLEDGED_AT) - before.getLong(BYTES_ACKNOWLEDGED_AT),
        now.getLong(BYTES_RECEIVED_AT) - before.getLong(BYTES_RECEIVED_AT));
  }

  /** A stall makes TCP resend packets that were only late, and the other end then says so. */
  private static int lostPackets(ByteBuffer info) {
    return info.getInt(RESENT_AT) - info.getInt(RESENT_NEEDLESSLY_AT);
  }
}
