package lantern.gateway.wire;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;

/** Netty's TLS handler, which buffers each record until it is whole. */
public final class Tls extends SslHandler {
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

  int heldBytes() {
    return internalBuffer().capacity();
  }
}
