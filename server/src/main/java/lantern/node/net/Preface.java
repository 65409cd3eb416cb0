package lantern.node.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Consumer;

/**
 * The one plain byte that starts a gateway's connection. It lets the replica pass the connection to
 * another thread before any TLS, and proves nothing.
 */
final class Preface {
  /** Neither a TLS record nor the length of a greeting starts with this. */
  private static final byte GATEWAY = 'G';

  private Preface() {}

  /** Call it before any handler is added. The byte leaves with whatever is flushed first. */
  static void queue(Channel channel) {
    channel.write(Unpooled.wrappedBuffer(new byte[] {GATEWAY}));
  }

  /** Gives the first bytes of a connection, less any preface, to one of the two, and leaves. */
  static ChannelHandler reader(Consumer<ByteBuf> fromReplica, Consumer<ByteBuf> fromGateway) {
    return new CloseOnFailure() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        var bytes = (ByteBuf) message;
        if (bytes.getByte(bytes.readerIndex()) == GATEWAY) {
          // The connection may be reset before its next thread has given it any handler.
          context.pipeline().replace(this, null, new CloseOnFailure());
          fromGateway.accept(bytes.skipBytes(1));
        } else {
          context.pipeline().remove(this);
          fromReplica.accept(bytes);
        }
      }
    };
  }

  private static class CloseOnFailure extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
