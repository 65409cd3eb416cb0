package lantern.lab.bench.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.handler.codec.http.websocketx.extensions.WebSocketServerExtensionHandler;
import io.netty.handler.codec.http.websocketx.extensions.compression.PerMessageDeflateServerExtensionHandshaker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HttpTransportTest implements HttpTransport.Ends {
  private static final List<Integer> PIECES = List.of(1, 2, 7, 1000, Integer.MAX_VALUE);

  private final List<String> heard = new ArrayList<>();
  private Consumer<byte[]> out = _ -> {};

  @Override
  public void send(byte[] bytes) {
    out.accept(bytes);
  }

  @Override
  public void opened() {
    heard.add("OPEN");
  }

  @Override
  public void message(byte[] bytes, int from, int to) {
    heard.add(new String(bytes, from, to - from, ISO_8859_1));
  }

  @Override
  public void close() {
    heard.add("CLOSED");
  }

  @Test
  void framesOfEachLengthCrossBothWaysHoweverTheyAreCut() throws IOException {
    var texts =
        List.of("", "a".repeat(125), "b".repeat(126), "c".repeat(65_535), "d".repeat(65_536));
    for (int piece : PIECES) {
      var config = WebSocketServerProtocolConfig.newBuilder().dropPongFrames(false).build();
      var server =
          new EmbeddedChannel(
              new HttpServerCodec(),
              new HttpObjectAggregator(1024),
              new WebSocketServerProtocolHandler(config));
      out = bytes -> server.writeInbound(Unpooled.wrappedBuffer(bytes));
      var socket = new WebSocketTransport(this, null);
      socket.request("a.example", "/");
      texts.forEach(text -> server.writeAndFlush(new TextWebSocketFrame(text)));
      server.writeAndFlush(new PingWebSocketFrame(Unpooled.copiedBuffer("hi", ISO_8859_1)));
      server.writeAndFlush(new CloseWebSocketFrame());
      var wire = new StringBuilder();
      for (ByteBuf next = server.readOutbound(); next != null; next = server.readOutbound()) {
        wire.append(next.toString(ISO_8859_1));
        next.release();
      }

      List<String> all = feed(socket, wire.toString(), piece);
      assertEquals(List.of("OPEN", "CLOSED"), List.of(all.getFirst(), all.getLast()));
      assertEquals(texts, all.subList(1, all.size() - 1));
      PongWebSocketFrame pong = server.readInbound();
      assertEquals("hi", pong.content().toString(ISO_8859_1));
      pong.release();
      socket.sendTexts(texts);
      for (String text : texts) {
        TextWebSocketFrame frame = server.readInbound();
        assertEquals(text, frame.text());
        frame.release();
      }
    }
  }

  @Test
  void textsAreDeflatedBothWaysIfTheServerAgrees() throws IOException {
    var server = new EmbeddedChannel(new HttpServerCodec(), new HttpObjectAggregator(1024));
    var config = WebSocketServerProtocolConfig.newBuilder().allowExtensions(true).build();
    var deflate = new PerMessageDeflateServerExtensionHandshaker(6, false, 15, true, true, 0);
    server
        .pipeline()
        .addLast(
            new WebSocketServerExtensionHandler(deflate),
            new WebSocketServerProtocolHandler(config));
    // Netty takes over no context only if it is asked not to.
    String more = "client_no_context_takeover; server_no_context_takeover";
    out =
        bytes ->
            server.writeInbound(
                Unpooled.copiedBuffer(
                    new String(bytes, ISO_8859_1).replace("client_max_window_bits", more),
                    ISO_8859_1));
    var socket = WebSocketTransport.offeringDeflate(this);
    socket.request("a.example", "/");
    var texts = List.of("a".repeat(65_000), "a".repeat(65_000), "{\"b\":1}", "{\"b\":1}");
    texts.forEach(text -> server.writeAndFlush(new TextWebSocketFrame(text)));
    var wire = new StringBuilder();
    for (ByteBuf next = server.readOutbound(); next != null; next = server.readOutbound()) {
      wire.append(next.toString(ISO_8859_1));
      next.release();
    }

    assertTrue(wire.length() < 1000);
    assertEquals(texts, feed(socket, wire.toString(), 7).subList(1, 5));
    socket.sendTexts(texts);
    for (String text : texts) {
      TextWebSocketFrame frame = server.readInbound();
      assertEquals(text, frame.text());
      frame.release();
    }
  }

  @Test
  void linesMaySpanChunks() throws IOException {
    String wire =
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
            + "a\r\ndata: a\nda\r\n8\r\nta: b\r\n\n\r\n0\r\n\r\n";
    for (int piece : PIECES) {
      assertEquals(
          List.of("OPEN", "data: a", "data: b", "", "CLOSED"),
          feed(new EventStreamTransport(this), wire, piece));
    }
  }

  @Test
  void aStreamNeedsNoChunks() throws IOException {
    assertEquals(
        List.of("OPEN", "data: a"),
        feed(new EventStreamTransport(this), "HTTP/1.1 200 OK\r\n\r\ndata: a\nda", 3));
  }

  @Test
  void aRefusalOpensNothing() {
    String busy = "HTTP/1.1 503 Service Unavailable\r\ncontent-length: 0\r\n\r\n";
    assertThrows(IOException.class, () -> feed(new EventStreamTransport(this), busy, 9));
    assertThrows(IOException.class, () -> feed(new WebSocketTransport(this, null), busy, 9));
    String wrongKey = "HTTP/1.1 101 Switching Protocols\r\nsec-websocket-accept: x\r\n\r\n";
    assertThrows(IOException.class, () -> feed(new WebSocketTransport(this, null), wrongKey, 9));
    assertEquals(List.of(), heard);
  }

  private List<String> feed(HttpTransport transport, String wire, int piece) throws IOException {
    heard.clear();
    byte[] bytes = wire.getBytes(ISO_8859_1);
    for (int at = 0, end; at < bytes.length; at = end) {
      end = at + Math.min(piece, bytes.length - at);
      transport.accept(bytes, at, end);
    }
    return List.copyOf(heard);
  }
}
