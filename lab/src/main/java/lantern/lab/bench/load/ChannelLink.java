package lantern.lab.bench.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.List;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * A link through a Netty channel: for secure TLS, for slow readers, and where there is no epoll.
 */
final class ChannelLink extends ChannelInboundHandlerAdapter implements ViewerLink {
  private static final int SLOW_SOCKET_BYTES = 64 * 1024;
  private static final int SIP_BYTES = 1024;

  private final ViewerSession session;
  private final Channel channel;

  ChannelLink(ViewerSession session, @Nullable SSLEngine tls) {
    this.session = session;
    channel = session.viewer.crew.dial(session.backend, tls, List.of(this));
    if (session.viewer.slow()) {
      // A large buffer here would hide a stall from the server for minutes.
      channel.config().setOption(ChannelOption.SO_RCVBUF, SLOW_SOCKET_BYTES);
      // Not left until the stall: a channel keeps the allocator of its first read.
      channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(SIP_BYTES));
    }
    channel.closeFuture().addListener(_ -> session.disconnected());
  }

  void stall(boolean stalled) {
    channel.config().setAutoRead(!stalled);
  }

  void sip() {
    channel.read();
  }

  @Override
  public void write(byte[] bytes) {
    if (channel.isActive())
      channel.writeAndFlush(Unpooled.wrappedBuffer(bytes), channel.voidPromise());
  }

  @Override
  public void close() {
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    session.connected();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == SslHandshakeCompletionEvent.SUCCESS) session.viewer.advanced();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    var bytes = (ByteBuf) message;
    byte[] copy = session.viewer.crew.scratch;
    try {
      while (bytes.isReadable()) {
        int length = Math.min(bytes.readableBytes(), copy.length);
        bytes.readBytes(copy, 0, length);
        session.arrived(copy, length);
      }
    } finally {
      bytes.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
