package lantern.edge.port.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Netty's TLS handler does the handshake, reading and closing, and buffers each record until it is
 * whole. What a {@link ClientWire} writes is sealed by the same engine, but passes no pipeline.
 */
public final class Tls extends SslHandler {
  /** What the reader of a connection knows of its requests. */
  public interface Requests {
    /** To whole requests. */
    boolean areOwedReplies();

    boolean isOneHalfRead();
  }

  /** Sits between the handler and the socket. */
  private final class WriteCounter extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object records, ChannelPromise promise) {
      queuedWrites++;
      context.write(records, promise.unvoid().addListener(_ -> queuedWrites--));
    }
  }

  private static final int HEADER_BYTES = 5;

  /** An alert of TLS 1.3 takes 19 bytes, and the JDK pads it to 35. */
  private static final int ALERT_MAX_BYTES = 64;

  private static final int ALERT = 21;
  private static final int APPLICATION_DATA = 23;

  private final Channel channel;
  private @Nullable Requests requests;
  private boolean isHolding;
  private boolean isPaused;
  private boolean isInputsEndHeld;
  private boolean hasRead;
  private boolean hasShakenHands;
  private int queuedWrites;

  private Tls(Channel channel, SSLEngine engine) {
    super(engine);
    this.channel = channel;
    // The time for a first request covers the handshake.
    setHandshakeTimeoutMillis(0);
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
    if (isPaused) return;
    isHolding = mayBeCloseNotify(in) && isOutputNeeded();
    if (!isHolding) super.decode(context, in, out);
  }

  /** Netty would drop the records that wait. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    boolean mayEndARequest =
        isHolding && requests != null && requests.isOneHalfRead() && channel.config().isAutoRead();
    if ((isPaused || mayEndARequest) && event instanceof ChannelInputShutdownEvent)
      isInputsEndHeld = true;
    else super.userEventTriggered(context, event);
  }

  /** Opens no further record, since one may be a {@code close_notify} that has to wait. */
  public void pause() {
    isPaused = true;
  }

  /** Opens the records that have waited. */
  public void resume() {
    isPaused = false;
    channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER);
    // From the pipeline's head this would ask for a read, which closes a socket whose input ended.
    if (channel.pipeline().context(this) instanceof ChannelHandlerContext own)
      own.fireChannelReadComplete();
    retryInputsEnd();
  }

  private void retryInputsEnd() {
    if (!isInputsEndHeld) return;
    isInputsEndHeld = false;
    channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
  }

  /**
   * In TLS 1.3 a client's {@code close_notify} ends only its own direction (RFC 8446, section 6.1),
   * but Netty's engine ends both as soon as it reads one, as TLS 1.2 must. So the engine is not
   * given it while these are owed replies. Null ends that.
   */
  void holdCloseNotifyFor(@Nullable Requests requests) {
    this.requests = requests;
  }

  /** Call it when a record that was held back may now be due. */
  void retryHeldRecord() {
    if (!isHolding) return;
    isHolding = false;
    Runnable retry =
        () -> {
          channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER);
          retryInputsEnd();
        };
    channel.eventLoop().execute(retry);
  }

  /** While reads are off, whole requests may wait in the decoder. */
  private boolean isOutputNeeded() {
    return requests != null && (requests.areOwedReplies() || !channel.config().isAutoRead());
  }

  /**
   * TLS 1.3 encrypts its type, but it is short and nothing follows it. Data that looks the same
   * waits only for the next byte, or for the replies to earlier requests.
   */
  private static boolean mayBeCloseNotify(ByteBuf in) {
    int length = in.readableBytes() - HEADER_BYTES;
    if (length <= 0 || in.getUnsignedShort(in.readerIndex() + 3) != length) return false;
    int type = in.getByte(in.readerIndex());
    return type == ALERT || (type == APPLICATION_DATA && length <= ALERT_MAX_BYTES);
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
