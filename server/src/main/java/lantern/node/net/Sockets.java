package lantern.node.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketOption;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;

/** Epoll where there is one and NIO elsewhere, and the socket options of links between replicas. */
public final class Sockets {
  private static final int LONG_LINK_BUFFER_BYTES = 16 << 20;

  private static final int UNSENT_MAX_BYTES = 256 << 10;

  private static final OptionalInt LONG_LINK_RECEIVE_BUFFER =
      ifLargerThanTuned(StandardSocketOptions.SO_RCVBUF, "tcp_rmem");
  private static final OptionalInt LONG_LINK_SEND_BUFFER =
      ifLargerThanTuned(StandardSocketOptions.SO_SNDBUF, "tcp_wmem");

  private Sockets() {}

  public static IoHandlerFactory ioHandler() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  public static Class<? extends ServerChannel> serverChannel() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public static Class<? extends Channel> channel() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /**
   * A connection that carries a long link's feeds needs a round trip's worth of buffer at each end.
   * Linux has one limit for a buffer that it sizes and another for one that is asked for, so this
   * is empty unless asking gets more.
   */
  static OptionalInt longLinkReceiveBytes() {
    return LONG_LINK_RECEIVE_BUFFER;
  }

  /** See {@link #longLinkReceiveBytes}. */
  static void widenSendBuffer(Channel channel) {
    LONG_LINK_SEND_BUFFER.ifPresent(
        bytes -> channel.config().setOption(ChannelOption.SO_SNDBUF, bytes));
  }

  static void tune(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    limitUnsent(channel, UNSENT_MAX_BYTES);
  }

  /** Keeps a backlog out of the kernel, where the cores can neither see it nor reroute it. */
  static void limitUnsent(Channel channel, long bytes) {
    if (Epoll.isAvailable()) {
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, bytes);
    }
  }

  /** Linux doubles what is asked for, and Java halves what it reports. */
  private static OptionalInt ifLargerThanTuned(SocketOption<Integer> buffer, String sysctl) {
    int bytes = granted(buffer, LONG_LINK_BUFFER_BYTES);
    var limits = Path.of("/proc/sys/net/ipv4", sysctl);
    if (!Files.isReadable(limits)) return OptionalInt.empty();
    try {
      long tunedBytes = Long.parseLong(Files.readAllLines(limits).getFirst().split("\\s+", -1)[2]);
      return 2L * bytes > tunedBytes ? OptionalInt.of(bytes) : OptionalInt.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int granted(SocketOption<Integer> buffer, int bytes) {
    try (var probe = SocketChannel.open()) {
      return probe.setOption(buffer, bytes).getOption(buffer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
