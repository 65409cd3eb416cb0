package lantern.edge.port.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import java.util.List;
import lantern.edge.port.wire.Valve;

/** Netty's decoder of WebSocket frames, behind a {@link Valve}. */
public final class FrameDecoder extends WebSocket13FrameDecoder {
  private static final WebSocketDecoderConfig DECODING =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(Fragments.MESSAGE_MAX_BYTES)
          .closeOnProtocolViolation(false)
          .build();

  /** It lets all three reserved bits through, so its user must check them. */
  private static final WebSocketDecoderConfig WITH_EXTENSIONS =
      DECODING.toBuilder().allowExtensions(true).build();

  private final Valve valve;

  public FrameDecoder(Valve valve, boolean hasExtension) {
    super(hasExtension ? WITH_EXTENSIONS : DECODING);
    this.valve = valve;
  }

  public int heldBytes() {
    return internalBuffer().capacity();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    // What it holds when the socket closes may end in a goodbye.
    if (!valve.isShut() || !context.channel().isOpen()) super.decode(context, in, out);
  }
}
