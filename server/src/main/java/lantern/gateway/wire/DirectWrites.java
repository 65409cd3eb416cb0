package lantern.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.nio.ByteBuffer;

/** Sends TLS records through a {@link DirectSocket}, so that the kernel holds as few of them. */
final class DirectWrites extends ChannelOutboundHandlerAdapter {
  private final DirectSocket socket;

  /** Writes that Netty holds, and that nothing may overtake. */
  private int queued;

  DirectWrites(DirectSocket socket) {
    this.socket = socket;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    var bytes = (ByteBuf) message;
    if (queued == 0 && bytes.isDirect() && bytes.isReadable()) {
      ByteBuffer view = bytes.nioBuffer();
      socket.send(view);
      if (!bytes.skipBytes(bytes.readableBytes() - view.remaining()).isReadable()) {
        bytes.release();
        promise.trySuccess();
        return;
      }
    }
    queued++;
    context.write(bytes, promise.unvoid().addListener(_ -> queued--));
  }
}
