package lantern.lab.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.DefaultByteBufHolder;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.MessageToMessageDecoder;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import lantern.lab.bench.load.RunPlan.Backend;

/** NATS over its WebSocket port, where frames are only pieces of a stream. */
abstract sealed class NatsSession extends ViewerSession {
  private NatsSession(CheckingViewer viewer, Backend backend) {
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

  abstract void take(NatsMessage message);

  @Override
  final void received(Object operation) {
    if (operation instanceof NatsMessage message) take(message);
    else if (operation.equals("PING")) send("PONG\r\n");
    else if (operation.equals("PONG")) viewer.confirmAll();
  }

  final void event(NatsMessage message) {
    int length = message.content().readableBytes();
    viewer.unnumberedEvent(copy(message.content(), length), 0, length);
  }

  final void send(String text) {
    channel().writeAndFlush(new BinaryWebSocketFrame(Unpooled.copiedBuffer(text, US_ASCII)));
  }

  /** Plain subscriptions, which keep nothing. */
  static final class Core extends NatsSession {
    Core(CheckingViewer viewer, Backend backend) {
      super(viewer, backend);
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
    void take(NatsMessage message) {
      event(message);
    }
  }

  /** JetStream's cheapest consumer: pushed, in one server's memory, and never acknowledged. */
  static final class OrderedConsumer extends NatsSession {
    private static final String REQUEST =
        """
        {"stream_name":"bench","config":{"deliver_subject":"%s.events","filter_subjects":[%s],
        "deliver_policy":"by_start_sequence","opt_start_seq":%d,"ack_policy":"none","max_deliver":1,
        "num_replicas":1,"mem_storage":true}}""";

    /** In {@code $JS.ACK.stream.consumer.deliveries.SEQUENCE.} and so on. */
    private static final int SEQUENCE_AT = 5;

    OrderedConsumer(CheckingViewer viewer, Backend backend) {
      super(viewer, backend);
    }

    @Override
    void upgraded() {
      String inbox = "_INBOX." + Long.toHexString(ThreadLocalRandom.current().nextLong());
      String subjects =
          viewer.subscriptions.stream()
              .map(it -> "\"bench." + viewer.crew.catalog.name(it.topic) + '"')
              .collect(joining(","));
      long held = viewer.lastMessageId == null ? 0 : Long.parseLong(viewer.lastMessageId);
      String request = REQUEST.formatted(inbox, subjects, held + 1);
      send(
          PeerOutlet.Nats.CONNECT
              + ("SUB " + inbox + " 1\r\nSUB " + inbox + ".events 2\r\n")
              + ("PUB $JS.API.CONSUMER.CREATE.bench " + inbox + " " + request.length() + "\r\n")
              + (request + "\r\n"));
    }

    /** Events can overtake the answer to the request. */
    @Override
    void take(NatsMessage message) {
      int receiptAt = message.line.indexOf("$JS.ACK.");
      if (receiptAt < 0 && message.content().toString(US_ASCII).contains("\"error\"")) {
        close();
        return;
      }
      if (!viewer.subscribed()) viewer.confirmAll();
      if (receiptAt < 0) return;
      viewer.lastMessageId = message.line.substring(receiptAt).split("\\.", -1)[SEQUENCE_AT];
      event(message);
    }
  }

  /** A MSG operation. */
  static final class NatsMessage extends DefaultByteBufHolder {
    final String line;

    NatsMessage(String line, ByteBuf payload) {
      super(payload);
      this.line = line;
    }
  }

  /** Gives each MSG as a message, and any other line as a string. */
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
      out.add(new NatsMessage(in.readString(lineBytes, US_ASCII), in.readRetainedSlice(size)));
      in.skipBytes(2);
    }
  }
}
