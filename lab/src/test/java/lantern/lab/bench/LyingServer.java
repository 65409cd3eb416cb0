package lantern.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import lantern.lab.bench.history.Violation.Kind;
import lantern.node.net.Sockets;
import org.jspecify.annotations.Nullable;

/** A server of one topic and one viewer, on one thread, that wrongs one event. */
final class LyingServer implements AutoCloseable {
  private static final int WRONGED_SEQ = 3;

  enum Lie {
    NONE(),
    HANGS_UP_AND_RESUMES(),
    SKIPS(Kind.GAP),
    REPEATS(Kind.REPEAT),
    SWAPS_TWO(Kind.GAP, Kind.REPEAT),
    CHANGES_A_BYTE(Kind.CORRUPT, Kind.GAP),
    SHOWS_AN_EARLIER_EVENT(Kind.FORK),
    FALLS_SILENT(Kind.LOST),
    REFUSES_YET_STORES(Kind.FORK),
    ADDS_ANOTHER_TOPIC(Kind.UNASKED),
    RESETS(Kind.NEEDLESS_RESET),
    RESUMES_TOO_LATE(Kind.GAP),
    RESUMES_TOO_EARLY(Kind.REPEAT);

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    final Set<Kind> caughtAs;

    Lie(Kind... caughtAs) {
      this.caughtAs = Set.of(caughtAs);
    }
  }

  /** Counts the events that were published while the viewer was there. */
  final CountDownLatch enough = new CountDownLatch(2 * WRONGED_SEQ);

  private final Lie lie;
  private final EventLoopGroup thread = new MultiThreadIoEventLoopGroup(1, Sockets.ioHandler());
  private final Channel listener;
  private final List<String> events = new ArrayList<>();
  private @Nullable Channel viewer;
  private boolean streams;
  private String topic = "";

  LyingServer(Lie lie, @Nullable SslContext tls) {
    this.lie = lie;
    var handlers =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (tls != null) channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            channel
                .pipeline()
                .addLast(new HttpServerCodec(), new HttpObjectAggregator(1 << 20))
                .addLast(new WebSocketServerProtocolHandler("/v1/ws", true), new Requests());
          }
        };
    var server = new ServerBootstrap().group(thread).channel(Sockets.serverChannel());
    listener = server.childHandler(handlers).bind("127.0.0.1", 0).syncUninterruptibly().channel();
  }

  int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class Requests extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) throws IOException {
      if (message instanceof TextWebSocketFrame frame) {
        JsonNode request = new JsonMapper().readTree(frame.text());
        if (request.path("type").asText().equals("subscribe"))
          subscribe(
              context.channel(), request.path("topic").asText(), request.path("cursor").asText());
      } else if (message instanceof FullHttpRequest request) {
        if (request.uri().startsWith("/v1/events")) stream(context.channel(), request.uri());
        else if (request.uri().equals("/v1/publish"))
          publish(context.channel(), request.content().toString(UTF_8));
        else answer(context.channel(), HttpResponseStatus.NOT_FOUND, "{}");
      }
    }
  }

  private void stream(Channel channel, String uri) {
    streams = true;
    var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    HttpUtil.setTransferEncodingChunked(head, true);
    channel.write(head);
    channel.write(new DefaultHttpContent(Unpooled.copiedBuffer("retry: 10\n\n", UTF_8)));
    String[] query = uri.split("\\?topic=|&cursor=", -1);
    subscribe(channel, query[1], query.length > 2 ? query[2] : "");
  }

  private void subscribe(Channel channel, String name, String cursor) {
    viewer = channel;
    topic = name;
    int held = cursor.isEmpty() ? 0 : Integer.parseInt(cursor.substring("e-".length()));
    if (held > 0 && lie == Lie.RESUMES_TOO_LATE) held++;
    if (held > 0 && lie == Lie.RESUMES_TOO_EARLY) held--;
    send("subscribed", topic, held, "\"epoch\":\"e\"");
    for (int seq = held + 1; seq <= events.size(); seq++) show(seq, events.get(seq - 1));
  }

  private void publish(Channel channel, String body) throws IOException {
    String data = new JsonMapper().readTree(body).get("data").toString();
    events.add(data);
    int seq = events.size();
    if (seq == WRONGED_SEQ) wrong(seq, data);
    else if (lie != Lie.FALLS_SILENT || seq < WRONGED_SEQ) show(seq, data);
    if (lie == Lie.SWAPS_TWO && seq == WRONGED_SEQ + 1) show(WRONGED_SEQ, events.get(seq - 2));
    if (lie == Lie.REFUSES_YET_STORES && seq == WRONGED_SEQ)
      answer(channel, HttpResponseStatus.TOO_MANY_REQUESTS, "{\"error\":\"overloaded\"}");
    else answer(channel, HttpResponseStatus.OK, "{\"seq\":" + seq + "}");
    if (viewer != null) enough.countDown();
  }

  private void wrong(int seq, String data) {
    switch (lie) {
      case NONE, REFUSES_YET_STORES -> show(seq, data);
      case SKIPS, SWAPS_TWO, FALLS_SILENT -> {}
      case REPEATS -> List.of(data, data).forEach(same -> show(seq, same));
      case CHANGES_A_BYTE -> show(seq, data.replace("action", "actiom"));
      case SHOWS_AN_EARLIER_EVENT -> show(seq, events.getFirst());
      case RESETS -> send("reset", topic, seq, "\"epoch\":\"e\",\"reason\":\"expired\"");
      case ADDS_ANOTHER_TOPIC -> {
        show(seq, data);
        send("event", topic + "7", seq, "\"data\":" + data);
      }
      case HANGS_UP_AND_RESUMES, RESUMES_TOO_LATE, RESUMES_TOO_EARLY -> {
        if (viewer != null) viewer.close();
        viewer = null;
      }
    }
  }

  private void show(int seq, String data) {
    send("event", topic, seq, "\"data\":" + data);
  }

  private void send(String type, String name, int seq, String rest) {
    if (viewer == null) return;
    String frame =
        "{\"type\":\"%s\",\"topic\":\"%s\",\"seq\":%d,%s}".formatted(type, name, seq, rest);
    viewer.writeAndFlush(
        streams
            ? new DefaultHttpContent(Unpooled.copiedBuffer("data: " + frame + "\n\n", UTF_8))
            : new TextWebSocketFrame(frame));
  }

  private static void answer(Channel channel, HttpResponseStatus status, String json) {
    var body = Unpooled.copiedBuffer(json, UTF_8);
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
    HttpUtil.setContentLength(response, body.readableBytes());
    channel.writeAndFlush(response);
  }
}
