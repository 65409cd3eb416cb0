package lantern.lab.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import lantern.lab.bench.load.RunPlan.Backend;

/** Core NATS over its WebSocket port, where frames are only pieces of a stream. */
final class NatsSession extends ViewerSession {
  NatsSession(CheckingViewer viewer, Backend backend) {
    super(viewer, backend);
  }

  @Override
  List<ChannelHandler> codecs() {
    var codecs = new ArrayList<>(webSocket("/", null));
    codecs.add(
        new MessageToMessageDecoder<WebSocketFrame>(WebSocketFrame.class) {
          @Override
          protected void decode(
              ChannelHandlerContext context, WebSocketFrame in, List<Object> out) {
            out.add(in.content().retain());
          }
        });
    codecs.add(new Operations());
    return codecs;
  }

  @Override
  void upgraded() {
    var text = new StringBuilder(PeerOutlet.Nats.CONNECT);
    for (CheckedTopic subscription : viewer.subscriptions) {
      int topic = subscription.topic;
      text.append("SUB ").append(viewer.crew.catalog.name(topic)).append(" " + topic + "\r\n");
    }
    send(text + "PING\r\n");
  }

  @Override
  void received(Object message) {
    if (message instanceof ByteBuf payload) {
      viewer.unnumberedEvent(copy(payload, payload.readableBytes()), 0, payload.readableBytes());
    } else if (message.equals("PING")) {
      send("PONG\r\n");
    } else if (message.equals("PONG")) {
      viewer.confirmAll();
    }
  }

  private void send(String text) {
    channel().writeAndFlush(new BinaryWebSocketFrame(Unpooled.copiedBuffer(text, US_ASCII)));
  }

  /** Gives the payload of each MSG as bytes, and any other line as a string. */
  private static final class Operations extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      int lineBytes = in.bytesBefore((byte) '\n') + 1;
      if (lineBytes == 0) return;
      if (in.getByte(in.readerIndex()) != 'M') {
        out.add(in.readString(lineBytes, US_ASCII).strip());
        return;
      }
      int size = 0;
      for (int at = in.readerIndex() + lineBytes - 3, unit = 1; in.getByte(at) != ' '; at--) {
        size += unit * (in.getByte(at) - '0');
        unit *= 10;
      }
      if (in.readableBytes() < lineBytes + size + 2) return;
      out.add(in.skipBytes(lineBytes).readRetainedSlice(size));
      in.skipBytes(2);
    }
  }
}
