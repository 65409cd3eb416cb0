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
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.OptionalInt;

/** Epoll where there is one and NIO elsewhere, and the socket options of links between replicas. */
public final class Sockets {
  private static final int LONG_LINK_BUFFER_BYTES = 4 << 20;

  private static final int UNSENT_MAX_BYTES = 256 << 10;

  private static final OptionalInt LONG_LINK_BUFFER = grantedBuffer();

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
   * A receive buffer that lets a long link reach its speed at once. Empty where the kernel would
   * grant much less, since asking also turns its own sizing off.
   */
  static OptionalInt longLinkBufferBytes() {
    return LONG_LINK_BUFFER;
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

  private static OptionalInt grantedBuffer() {
    try (var probe = SocketChannel.open()) {
      probe.setOption(StandardSocketOptions.SO_RCVBUF, LONG_LINK_BUFFER_BYTES);
      return probe.getOption(StandardSocketOptions.SO_RCVBUF) >= LONG_LINK_BUFFER_BYTES
          ? OptionalInt.of(LONG_LINK_BUFFER_BYTES)
          : OptionalInt.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
