package lantern.lab.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import lantern.lab.bench.history.Violation;
import lantern.lab.bench.history.Violation.Kind;
import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.Stamp;

/** Reads Lantern's frames, which are the same on both of its transports. */
abstract sealed class LanternSession extends ViewerSession {
  private static final JsonFactory JSON = new JsonFactory();
  private static final byte[] EVENT = "{\"type\":\"event\",\"topic\":\"".getBytes(US_ASCII);
  private static final byte[] ROUND_TRIP =
      "{\"type\":\"unsubscribed\",\"topic\":\"\"}".getBytes(US_ASCII);
  private static final byte[] PING = "{\"type\":\"ping\"}".getBytes(US_ASCII);

  /** The browser client allows a large frame the time that it needs at 32 kbit/s. */
  private static final int SLOWEST_MICROS_A_BYTE = 250;

  private static final byte[] TIMED_PING = "{\"type\":\"ping\",\"at_ms\":".getBytes(US_ASCII);

  private static final int SEQ_LABEL_BYTES = "\",\"seq\":".length();
  private static final int DATA_LABEL_BYTES = ",\"data\":".length();

  private LanternSession(CheckingViewer viewer, Backend backend) {
    super(viewer, backend);
  }

  void roundTripAnswered() {}

  void pinged(long atMicros) {}

  /** The server asked for the subscription to be tried again. */
  abstract void retry(CheckedTopic subscription);

  final void frame(ByteBuf bytes) throws IOException {
    int length = bytes.readableBytes();
    byte[] frame = copy(bytes, length);
    if (length > EVENT.length && Arrays.equals(frame, 0, EVENT.length, EVENT, 0, EVENT.length)) {
      event(frame, length);
    } else if (Arrays.equals(frame, 0, length, ROUND_TRIP, 0, ROUND_TRIP.length)) {
      roundTripAnswered();
    } else if (length > TIMED_PING.length
        && Arrays.equals(frame, 0, TIMED_PING.length, TIMED_PING, 0, TIMED_PING.length)) {
      long atMillis = 0;
      for (int at = TIMED_PING.length; at < length - 1; at++)
        atMillis = atMillis * 10 + frame[at] - '0';
      pinged(atMillis * 1000);
    } else if (!Arrays.equals(frame, 0, length, PING, 0, PING.length)) {
      control(frame, length);
    }
  }

  /** Counts on the order of fields, since a JSON parser would cost as much as the socket read. */
  private void event(byte[] frame, int length) {
    int at = EVENT.length;
    int topic = 0;
    for (; frame[at] != '"'; at++) topic = frame[at] == '/' ? 0 : topic * 10 + frame[at] - '0';
    int seq = 0;
    for (at += SEQ_LABEL_BYTES; frame[at] != ','; at++) seq = seq * 10 + frame[at] - '0';
    viewer.event(topic, seq, Stamp.read(frame, at + DATA_LABEL_BYTES, length - 1));
  }

  private void control(byte[] frame, int length) throws IOException {
    String type = "";
    String epoch = "";
    String word = "";
    String home = "";
    int seq = 0;
    CheckedTopic subscription = null;
    try (JsonParser json = JSON.createParser(frame, 0, length)) {
      json.nextToken();
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        json.nextToken();
        switch (name) {
          case "type" -> type = json.getText();
          case "epoch" -> epoch = json.getText();
          case "home" -> home = json.getText();
          case "error", "reason", "state", "seal" -> word = json.getText();
          case "seq" -> seq = json.getIntValue();
          case "next_bytes" -> graceMicros = json.getLongValue() * SLOWEST_MICROS_A_BYTE;
          case "topic" -> subscription = viewer.find(Catalog.number(json.getText()));
          default -> json.skipChildren();
        }
      }
    }
    viewer.otherFrame(type);
    if (type.equals("status") && !word.equals("live")) viewer.crew.tally.add(Count.NOT_LIVE, 1);
    if (type.equals("seal")) viewer.seals.put(home.intern(), word);
    if (type.equals("authed")) viewer.accepted();
    if (subscription == null) return;
    switch (type) {
      case "subscribed" -> viewer.report(subscription.subscribed(epoch, seq));
      case "unsubscribed" -> viewer.subscriptions.remove(subscription);
      case "error" -> retry(subscription);
      case "reset" -> reset(subscription, epoch, seq, word);
      default -> viewer.report(new Violation(Kind.CORRUPT, "a strange frame of type " + type));
    }
    viewer.confirmed();
  }

  private void reset(CheckedTopic subscription, String epoch, int seq, String reason) {
    viewer.crew.tally.add(Count.RESETS, 1);
    if (!viewer.crew.workload.resetsAllowed()) {
      String detail = reason + ", topic " + subscription.topic + " at " + subscription.cursor();
      viewer.report(new Violation(Kind.NEEDLESS_RESET, detail));
    }
    subscription.restart(epoch, seq);
  }

  final String name(CheckedTopic subscription) {
    return viewer.crew.catalog.name(subscription.topic);
  }

  static final class Socket extends LanternSession {
    /** A page stops saying {@code live} when a round trip takes longer. */
    private static final long PROMPT_MICROS = 2 * Crew.MICROS_A_SECOND;

    private static final long CLOCK_HOLDS_MICROS = 60 * Crew.MICROS_A_SECOND;

    /** 0 while no round trip is under way. */
    private long askedMicros;

    // As in a page, the first ping after an answer ties the server's clock to the request's time.
    private long clockSetMicros;
    private long firstPingMicros;
    private long clockHoldsMicros;

    /** When the last ping that came promptly was sent, or 0. */
    private long provenMicros;

    Socket(CheckingViewer viewer, Backend backend) {
      super(viewer, backend);
    }

    @Override
    int heartbeatS() {
      return viewer.crew.workload.viewers().heartbeatS();
    }

    @Override
    List<ChannelHandler> codecs() {
      return webSocket("/v1/ws?clock=1&movable=1&heartbeat=" + heartbeatS(), null);
    }

    @Override
    void upgraded() {
      setClock(viewer.crew.now());
      if (viewer.token == null) {
        viewer.heard();
        viewer.accepted();
      } else {
        String auth = "{\"type\":\"auth\",\"token\":\"" + viewer.token + "\"}";
        channel().write(new TextWebSocketFrame(auth));
      }
      String seals = String.join(",", viewer.seals.values());
      channel()
          .write(
              new TextWebSocketFrame(
                  "{\"type\":\"heartbeat\",\"seconds\":"
                      + heartbeatS()
                      + ",\"seal\":\""
                      + seals
                      + "\"}"));
      viewer.subscriptions.forEach(this::subscribe);
      channel().flush();
    }

    @Override
    void received(Object message) throws IOException {
      if (message instanceof TextWebSocketFrame text) frame(text.content());
    }

    @Override
    void retry(CheckedTopic subscription) {
      subscription.confirmed = false;
      viewer.crew.after(
          ClientTimers.backoffMillis(subscription.refusals++, viewer.crew.random),
          () -> {
            subscribe(subscription);
            channel().flush();
          });
    }

    @Override
    void roundTripAnswered() {
      viewer.crew.tally.add(Count.ROUND_TRIPS, 1);
      if (viewer.crew.now() - askedMicros > PROMPT_MICROS && !viewer.slow()) {
        viewer.crew.count(backend, Count.LAPSED);
      }
      setClock(askedMicros);
      askedMicros = 0;
    }

    @Override
    void pinged(long atMicros) {
      if (firstPingMicros < 0) firstPingMicros = atMicros;
      long sinceMicros = atMicros - firstPingMicros;
      long sentMicros = clockSetMicros + sinceMicros;
      if (sinceMicros <= clockHoldsMicros && viewer.crew.now() - sentMicros <= PROMPT_MICROS)
        provenMicros = sentMicros;
    }

    private void setClock(long requestMicros) {
      clockSetMicros = requestMicros;
      firstPingMicros = -1;
      clockHoldsMicros = viewer.crew.random.nextLong(CLOCK_HOLDS_MICROS / 2, CLOCK_HOLDS_MICROS);
    }

    void askRoundTrip() {
      long termMicros = viewer.crew.workload.viewers().roundTripS() * Crew.MICROS_A_SECOND;
      boolean isProven = provenMicros != 0 && viewer.crew.now() - provenMicros < termMicros;
      if (askedMicros != 0 || isProven) return;
      askedMicros = viewer.crew.now();
      channel().writeAndFlush(new TextWebSocketFrame("{\"type\":\"unsubscribe\",\"topic\":\"\"}"));
    }

    void replace(CheckedTopic old, CheckedTopic next) {
      channel().write(new TextWebSocketFrame(request("unsubscribe", old) + "\"}"));
      subscribe(next);
      channel().flush();
    }

    private void subscribe(CheckedTopic subscription) {
      String cursor = subscription.cursor();
      String rest = cursor == null ? "\"}" : "\",\"cursor\":\"" + cursor + "\"}";
      channel().write(new TextWebSocketFrame(request("subscribe", subscription) + rest));
    }

    private String request(String type, CheckedTopic subscription) {
      return "{\"type\":\"" + type + "\",\"topic\":\"" + name(subscription);
    }
  }

  static final class EventStream extends LanternSession {
    private static final String DATA = "data:";

    private static final String RETRY = "retry:";

    /** What a browser waits if the server has not said. */
    private static final long DEFAULT_RETRY_MILLIS = 3000;

    EventStream(CheckingViewer viewer, Backend backend) {
      super(viewer, backend);
    }

    @Override
    long retryMillis(long backoffMillis) {
      return Objects.requireNonNullElse(viewer.streamRetryMillis, DEFAULT_RETRY_MILLIS);
    }

    @Override
    List<ChannelHandler> codecs() {
      var body =
          new SimpleChannelInboundHandler<HttpContent>() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
              var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, uri());
              request.headers().set(HttpHeaderNames.HOST, backend.toString());
              context.writeAndFlush(request);
              context.fireChannelActive();
            }

            @Override
            protected void channelRead0(ChannelHandlerContext context, HttpContent part) {
              context.fireChannelRead(part.content().retain());
              if (part instanceof LastHttpContent) context.close();
            }
          };
      return List.of(new HttpClientCodec(), body, new LineBasedFrameDecoder(FRAME_MAX_BYTES));
    }

    private String uri() {
      List<CheckedTopic> all = viewer.subscriptions;
      String uri =
          all.stream().map(this::name).collect(joining("&topic=", "/v1/events?topic=", ""));
      if (viewer.token != null) uri += "&access_token=" + viewer.token;
      if (all.stream().allMatch(any -> any.epoch == null)) return uri;
      // A stream that broke before its last answer resumes the rest from their first event.
      for (CheckedTopic any : all) if (any.epoch == null) any.restart("", 0);
      all.forEach(any -> any.confirmed = false);
      return all.stream()
          .map(any -> Objects.equals(any.epoch, "") && any.seq == 0 ? "0" : any.cursor())
          .collect(joining(",", uri + "&cursor=", ""));
    }

    @Override
    void received(Object message) throws IOException {
      if (!(message instanceof ByteBuf line) || line.readableBytes() <= DATA.length()) return;
      if (line.getByte(line.readerIndex()) == 'r') {
        viewer.streamRetryMillis =
            Long.valueOf(line.toString(US_ASCII).substring(RETRY.length()).strip());
      }
      if (line.getByte(line.readerIndex()) != 'd') return;
      line.skipBytes(DATA.length());
      frame(line.getByte(line.readerIndex()) == ' ' ? line.skipBytes(1) : line);
    }

    @Override
    void retry(CheckedTopic subscription) {
      close();
    }
  }
}
