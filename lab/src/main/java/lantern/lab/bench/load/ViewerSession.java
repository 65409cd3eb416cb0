package lantern.lab.bench.load;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import lantern.lab.bench.load.RunPlan.Backend;
import org.jspecify.annotations.Nullable;

/** One connection of a viewer. Subclasses speak the dialects. */
abstract class ViewerSession extends ChannelInboundHandlerAdapter {
  static final int FRAME_MAX_BYTES = 1 << 20;
  private static final int SLOW_SOCKET_BYTES = 64 * 1024;
  private static final int SIP_BYTES = 1024;

  /** What a server does that is asked for no heartbeat. */
  private static final int DEFAULT_HEARTBEAT_S = 25;

  final CheckingViewer viewer;
  final Backend backend;

  /** More time for the next frame, which the server has announced as large. */
  long graceMicros;

  private final @Nullable SSLEngine tls;
  private @Nullable Channel channel;

  ViewerSession(CheckingViewer viewer, Backend backend) {
    this.viewer = viewer;
    this.backend = backend;
    this.tls = viewer.crew.startTls(backend);
  }

  /** The handlers that go before this one. */
  abstract List<ChannelHandler> codecs();

  abstract void received(Object message) throws IOException;

  /** The WebSocket is open. */
  void upgraded() {}

  int heartbeatS() {
    return DEFAULT_HEARTBEAT_S;
  }

  /** The wait before the next connection, given the one that the viewer's back-off suggests. */
  long retryMillis(long backoffMillis) {
    return backoffMillis;
  }

  final void dial() {
    var handlers = new ArrayList<>(codecs());
    handlers.add(this);
    channel = viewer.crew.dial(backend, tls, handlers);
    if (viewer.slow()) {
      // A large buffer here would hide a stall from the server for minutes.
      channel.config().setOption(ChannelOption.SO_RCVBUF, SLOW_SOCKET_BYTES);
      // Not left until the stall: a channel keeps the allocator of its first read.
      channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(SIP_BYTES));
    }
    channel.closeFuture().addListener(_ -> viewer.crew.after(0, this::closed));
  }

  final List<ChannelHandler> webSocket(String path, @Nullable String subprotocol) {
    var config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri("ws://" + backend + path)
            .subprotocol(subprotocol)
            .generateOriginHeader(false)
            .maxFramePayloadLength(Integer.MAX_VALUE)
            .withUTF8Validator(false)
            .handshakeTimeoutMillis(Integer.MAX_VALUE)
            .build();
    return List.of(
        new HttpClientCodec(),
        new HttpObjectAggregator(8192),
        new WebSocketClientProtocolHandler(config));
  }

  /** Copies the bytes to the start of the crew's scratch array. */
  final byte[] copy(ByteBuf bytes, int length) {
    bytes.getBytes(bytes.readerIndex(), viewer.crew.scratch, 0, length);
    return viewer.crew.scratch;
  }

  final Channel channel() {
    return Objects.requireNonNull(channel);
  }

  final void stall(boolean stalled) {
    channel().config().setAutoRead(!stalled);
  }

  final void sip() {
    channel().read();
  }

  final void close() {
    channel().close();
  }

  private void closed() {
    if (viewer.uses(this)) viewer.closed(this);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    try {
      if (!viewer.uses(this)) return;
      viewer.heard();
      graceMicros = 0;
      received(message);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public final void channelActive(ChannelHandlerContext context) {
    if (viewer.uses(this)) viewer.advanced();
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!viewer.uses(this)) return;
    if (event == SslHandshakeCompletionEvent.SUCCESS) viewer.advanced();
    if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
      viewer.advanced();
      upgraded();
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
