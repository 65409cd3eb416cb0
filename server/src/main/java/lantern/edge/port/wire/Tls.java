package lantern.edge.port.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Netty's TLS handler does the handshake, reading and closing, and buffers each record until it is
 * whole. What a {@link ClientWire} writes is sealed by the same engine, but passes no pipeline.
 */
public final class Tls extends SslHandler {
  /** Sits between the handler and the socket. */
  private final class WriteCounter extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object records, ChannelPromise promise) {
      queuedWrites++;
      context.write(records, promise.unvoid().addListener(_ -> queuedWrites--));
    }
  }

  private final Channel channel;
  private boolean hasRead;
  private boolean hasShakenHands;
  private int queuedWrites;

  private Tls(Channel channel, SSLEngine engine) {
    super(engine);
    this.channel = channel;
  }

  /** Call it before anything else joins the pipeline. */
  public static void install(Channel channel, SslContext context) {
    var tls = new Tls(channel, context.newEngine(channel.alloc()));
    channel.pipeline().addLast("counter", tls.new WriteCounter()).addLast("tls", tls);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException {
    if (!hasRead) ProxyProtocol.warnIfHeader(in);
    hasRead = true;
    super.decode(context, in, out);
  }

  /**
   * Turns all of a buffer into records, after any that the engine has of its own, such as session
   * tickets. They must be sent next. False if the connection can carry none.
   *
   * @param plain an array of one, which the engine would otherwise have to store it in
   */
  boolean seal(ByteBuffer[] plain, ByteBuffer records) {
    if (!hasShakenHands && !handshakeFuture().isSuccess()) return false;
    hasShakenHands = true;
    try {
      while (plain[0].hasRemaining()) {
        SSLEngineResult result = engine().wrap(plain, 0, 1, records);
        if (result.getStatus() != SSLEngineResult.Status.OK) return false;
        if (result.bytesProduced() == 0) return false;
      }
      return true;
    } catch (SSLException broken) {
      return false;
    }
  }

  /** Whether Netty holds records, which later ones must not overtake. */
  boolean hasQueuedWrites() {
    return queuedWrites > 0;
  }

  /** Hands Netty records that are sealed already. */
  void writeSealed(ByteBuf records, ChannelPromise written) {
    requireNonNull(channel.pipeline().context(this)).writeAndFlush(records, written);
  }

  int heldBytes() {
    return internalBuffer().capacity();
  }
}
