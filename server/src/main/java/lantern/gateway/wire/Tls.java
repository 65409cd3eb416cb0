package lantern.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Netty's TLS handler, which buffers each record until it is whole. */
public final class Tls extends SslHandler {
  private boolean hasRead;

  private Tls(SSLEngine engine) {
    super(engine);
  }

  /** Call it before anything else joins the pipeline. */
  public static void install(Channel channel, SslContext context) {
    if (Transport.socketOf(channel) instanceof DirectSocket socket) {
      channel.pipeline().addLast(new DirectWrites(socket));
    }
    channel.pipeline().addLast(new Tls(context.newEngine(channel.alloc())));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException {
    if (!hasRead) ProxyProtocol.warnIfHeader(in);
    hasRead = true;
    super.decode(context, in, out);
  }

  int heldBytes() {
    return internalBuffer().capacity();
  }
}
