package lantern.lab.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.report.Measurements.Count;
import lantern.lab.bench.report.Measurements.Time;
import lantern.lab.bench.workload.Stamp;
import lantern.lab.bench.workload.Workload.Publish;

/**
 * Publishes over a pool of connections. It retries as the contract says a publisher should, or else
 * as an impatient one does: at fixed times, whatever the answer was, and with no back-off.
 */
final class LanternOutlet implements PublisherCrew.Outlet {
  private static final JsonFactory JSON = new JsonFactory();
  private static final int WAITING_MAX_EVENTS = 500_000;
  private static final int REQUEST_MAX_BYTES = 1 << 20;
  private static final String SEAL_HEADER = "Lantern-Seal";
  private static final long RETRY_MILLIS = 100;
  private static final long ANSWER_WITHIN_MICROS = 6 * Crew.MICROS_A_SECOND;
  private static final long RETRY_REFUSED_FOR_MICROS = 10 * Crew.MICROS_A_SECOND;
  private static final long RETRY_UNKNOWN_FOR_MICROS = 30 * Crew.MICROS_A_SECOND;

  /** A server closes a connection that makes no request in its first 10 s, or in any later 75. */
  private static final long FIRST_GREETING_MICROS = 2 * Crew.MICROS_A_SECOND;

  private static final long NEXT_GREETING_MICROS = 60 * Crew.MICROS_A_SECOND;

  /** An attempt that waits longer than this for a connection counts as held up. */
  private static final long HELD_UP_MICROS = 10_000;

  /** An impatient publisher's attempt has failed if it finds no connection for this long. */
  private static final long NO_CONNECTION_MICROS = 100_000;

  /**
   * @param inDoubt an earlier attempt may have been stored
   * @param earlier how many attempts came before it
   */
  private record Attempt(Stamp event, boolean inDoubt, int earlier, long dueMicros) {}

  private final PublisherCrew crew;
  private final Publish settings;
  private final List<Backend> replicas;
  private final ArrayDeque<Attempt> waiting = new ArrayDeque<>();
  private final PriorityQueue<Attempt> resting =
      new PriorityQueue<>(Comparator.comparingLong(Attempt::dueMicros));
  private final ArrayDeque<Line> free = new ArrayDeque<>();
  private final Set<Line> lines = new HashSet<>();
  private int dialled;
  private int unsettled;
  private long nextSweepMicros;
  private boolean begun;

  /** When something was last ready to go, and no connection was free. */
  private long noneFreeAtMicros;

  /** The home's newest seal. Its name alone asks for a first one. */
  private String seal;

  private long showSealAtMicros;

  LanternOutlet(PublisherCrew crew, RunPlan.Site home, int processIndex) {
    this.crew = crew;
    this.settings = crew.workload.publish();
    this.replicas = home.publish();
    this.seal = home.region();
    this.dialled = processIndex * settings.connections();
  }

  @Override
  public void offer(Stamp event) {
    begun = true;
    if (unsettled >= WAITING_MAX_EVENTS) {
      crew.tally.add(Count.UNSENT, 1);
      return;
    }
    unsettled++;
    waiting.add(new Attempt(event, false, 0, event.scheduledMicros()));
  }

  @Override
  public void flush(long nowMicros) {
    if (nowMicros >= nextSweepMicros) sweep(nowMicros);
    while (!resting.isEmpty() && resting.element().dueMicros() <= nowMicros) {
      // So that goodput is not lost here, first attempts have the first call on connections.
      if (settings.givesUp() && waiting.size() >= free.size() * settings.array())
        holdUp(resting.remove());
      else waiting.add(resting.remove());
    }
    while (!waiting.isEmpty()) {
      long lateMicros = nowMicros - readyAtMicros(waiting.element());
      if (lateMicros < 0 && waiting.size() < settings.array()) return;
      if (!free.isEmpty()) {
        free.remove().send(nowMicros);
        continue;
      }
      noneFreeAtMicros = nowMicros;
      if (!settings.givesUp() || lateMicros < NO_CONNECTION_MICROS) return;
      holdUp(waiting.remove());
    }
  }

  private void holdUp(Attempt attempt) {
    crew.tally.add(Count.HELD_UP, 1);
    failed(attempt, "no_connection");
  }

  private long readyAtMicros(Attempt attempt) {
    return attempt.dueMicros() + settings.lingerMs() * 1000L;
  }

  private void sweep(long nowMicros) {
    nextSweepMicros = nowMicros + RETRY_MILLIS * 1000;
    long patienceMicros = settings.givesUp() ? settings.giveUpMs() * 1000L : ANSWER_WITHIN_MICROS;
    for (Line line : List.copyOf(lines)) {
      boolean silent = nowMicros - line.sentMicros > patienceMicros;
      if (silent && (line.greeting || !line.inFlight.isEmpty())) line.channel.close();
      else if (!begun && nowMicros >= line.greetAtMicros && free.remove(line))
        line.greet(nowMicros);
    }
    List<Backend> ready = crew.setting.balancer().readyOrAll(replicas);
    for (int missing = settings.connections() - lines.size(); missing > 0; missing--) {
      var line = new Line(ready.get(dialled++ % ready.size()));
      lines.add(line);
      line.channel.closeFuture().addListener(_ -> line.closed());
    }
    while (!waiting.isEmpty()
        && nowMicros - waiting.element().event().scheduledMicros() > RETRY_UNKNOWN_FOR_MICROS) {
      giveUp(waiting.remove(), Count.UNSENT);
    }
  }

  @Override
  public boolean connected() {
    return !free.isEmpty();
  }

  @Override
  public boolean idle() {
    return unsettled == 0;
  }

  private void acknowledged(Stamp event, long seq, long nowMicros) {
    unsettled--;
    crew.acknowledged(event, seq, nowMicros);
    if (nowMicros - event.scheduledMicros() < settings.giveUpMs() * 1000L) {
      crew.tally.add(Count.IN_TIME, 1);
    }
  }

  /** True if the event is given up as refused. */
  private boolean failed(Attempt attempt, String error) {
    boolean inDoubt = attempt.inDoubt() || error.equals("outcome_unknown");
    long scheduledMicros = attempt.event().scheduledMicros();
    int made = attempt.earlier() + 1;
    boolean again = !inDoubt || settings.keys();
    long dueMicros = crew.now() + RETRY_MILLIS * 1000;
    if (settings.givesUp()) {
      again &= made < settings.tries();
      dueMicros = Math.max(crew.now(), scheduledMicros + made * 1000L * settings.giveUpMs());
    } else if (inDoubt) {
      again &= crew.now() - scheduledMicros < RETRY_UNKNOWN_FOR_MICROS;
    } else {
      boolean passing = error.equals("home_unreachable") || error.equals("not_ready");
      again = passing && crew.now() - scheduledMicros < RETRY_REFUSED_FOR_MICROS;
    }
    var next = new Attempt(attempt.event(), inDoubt, made, dueMicros);
    if (again) {
      crew.tally.add(Count.RETRIED, 1);
      resting.add(next);
    } else {
      giveUp(next, Count.REFUSED);
    }
    return !again && !inDoubt;
  }

  private void giveUp(Attempt attempt, Count ifNotStored) {
    unsettled--;
    if (attempt.inDoubt()) crew.unknown(attempt.event());
    else crew.tally.add(ifNotStored, 1);
  }

  /** One connection, with at most one request in flight. */
  private final class Line extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Backend replica;
    private final HttpHeaders headers = new DefaultHttpHeaders();
    private final Channel channel;
    private final ArrayDeque<Attempt> inFlight = new ArrayDeque<>();
    private long sentMicros;
    private long greetAtMicros = crew.now() + FIRST_GREETING_MICROS;
    private boolean greeting;

    Line(Backend replica) {
      this.replica = replica;
      headers.set(HttpHeaderNames.HOST, replica.toString());
      String token = crew.newToken();
      if (token != null) headers.set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
      headers.set(HttpHeaderNames.CONTENT_TYPE, "application/json");
      var aggregator = new HttpObjectAggregator(REQUEST_MAX_BYTES);
      channel =
          crew.dial(
              replica, crew.startTls(replica), List.of(new HttpClientCodec(), aggregator, this));
    }

    /** Like any pool, this gives no request to a connection whose handshake is unfinished. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
      SslHandler tls = context.pipeline().get(SslHandler.class);
      if (tls == null) setFree();
      else
        tls.handshakeFuture()
            .addListener(
                done -> {
                  if (done.isSuccess()) setFree();
                });
      context.flush(); // A hello that was made beforehand leaves only with a flush.
    }

    /** Netty may report a connection or a reply after the close, which alone settles a request. */
    private void setFree() {
      if (channel.isOpen()) free.add(this);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    void closed() {
      lines.remove(this);
      free.remove(this);
      while (!inFlight.isEmpty()) failed(inFlight.remove(), "outcome_unknown");
    }

    /** Keeps the connection open until the run begins. Any answer will do. */
    void greet(long nowMicros) {
      greeting = true;
      sentMicros = nowMicros;
      greetAtMicros = nowMicros + NEXT_GREETING_MICROS;
      var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/homes");
      request.headers().set(headers);
      channel.writeAndFlush(request, channel.voidPromise());
    }

    void send(long nowMicros) {
      boolean array = settings.array() > 1;
      ByteBuf body = channel.alloc().buffer(600 * Math.min(settings.array(), waiting.size()));
      while (!waiting.isEmpty()
          && inFlight.size() < settings.array()
          && body.readableBytes() < REQUEST_MAX_BYTES) {
        if (array) body.writeByte(inFlight.isEmpty() ? '[' : ',');
        inFlight.add(waiting.remove());
        if (noneFreeAtMicros - readyAtMicros(inFlight.getLast()) > HELD_UP_MICROS) {
          crew.tally.add(Count.HELD_UP, 1);
        }
        write(inFlight.getLast().event(), body);
      }
      if (array) body.writeByte(']');
      headers.setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
      headers.remove(SEAL_HEADER);
      // The Java publisher shows its seal once a second, too.
      if (nowMicros >= showSealAtMicros) headers.set(SEAL_HEADER, seal);
      sentMicros = nowMicros;
      channel.writeAndFlush(
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              HttpMethod.POST,
              "/v1/publish",
              body,
              headers,
              EmptyHttpHeaders.INSTANCE),
          channel.voidPromise());
    }

    private void write(Stamp event, ByteBuf body) {
      String key = settings.keys() ? "\",\"key\":\"" + event.key() : "";
      String head = "{\"topic\":\"" + crew.catalog.name(event.topic()) + key + "\",\"data\":";
      body.writeBytes(head.getBytes(US_ASCII)).writeBytes(crew.payloads.next(event)).writeByte('}');
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response)
        throws IOException {
      long nowMicros = crew.now();
      if (headers.contains(SEAL_HEADER)) {
        seal = response.headers().get(SEAL_HEADER, seal);
        showSealAtMicros = nowMicros + Crew.MICROS_A_SECOND;
      }
      if (greeting) greeting = false;
      else settleAll(response, nowMicros);
      if (!inFlight.isEmpty() || !HttpUtil.isKeepAlive(response)) {
        context.close();
      } else {
        setFree();
        flush(nowMicros);
      }
    }

    private void settleAll(FullHttpResponse response, long nowMicros) throws IOException {
      try (JsonParser answer = JSON.createParser(ByteBufUtil.getBytes(response.content()))) {
        if (answer.nextToken() == JsonToken.START_ARRAY) {
          while (answer.nextToken() == JsonToken.START_OBJECT) settle(answer, 1, nowMicros);
        } else {
          settle(answer, inFlight.size(), nowMicros);
        }
      }
    }

    /** Reads one result or error, which answers for so many of the events in flight. */
    private void settle(JsonParser answer, int events, long nowMicros) throws IOException {
      long seq = 0;
      String error = "outcome_unknown";
      for (String name = answer.nextFieldName(); name != null; name = answer.nextFieldName()) {
        answer.nextToken();
        if (name.equals("seq")) seq = answer.getLongValue();
        if (name.equals("error")) error = answer.getText();
        answer.skipChildren();
      }
      if (error.equals("overloaded")) crew.tally.record(Time.REFUSAL, nowMicros - sentMicros);
      for (int i = 0; i < events; i++) {
        Attempt attempt = inFlight.remove();
        if (seq != 0) {
          acknowledged(attempt.event(), seq, nowMicros);
          crew.of(replica).record(Time.ACK, nowMicros - attempt.event().scheduledMicros());
        } else if (failed(attempt, error)) {
          crew.of(replica).add(Count.REFUSED, 1);
        }
      }
    }
  }
}
