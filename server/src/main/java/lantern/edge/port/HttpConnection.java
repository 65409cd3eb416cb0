package lantern.edge.port;

import static io.netty.handler.codec.http.HttpHeaderNames.AUTHORIZATION;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.ORIGIN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.edge.port.protocol.RequestHeads.expectsContinue;
import static lantern.edge.port.protocol.RequestHeads.isRead;
import static lantern.edge.port.protocol.RequestHeads.isReusable;
import static lantern.edge.port.protocol.RequestHeads.listOf;
import static lantern.edge.port.protocol.RequestHeads.pathOf;
import static lantern.edge.port.protocol.RequestHeads.requireGetOrHead;
import static lantern.edge.port.protocol.RequestHeads.requireMethod;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import lantern.base.access.Access;
import lantern.base.access.Verdict;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.compression.Offers;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.protocol.ArrivalWindow;
import lantern.edge.port.protocol.BrowserClient;
import lantern.edge.port.protocol.Exchange;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.protocol.Query;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.ReplyQueue;
import lantern.edge.port.protocol.RequestDecoder;
import lantern.edge.port.protocol.RevokeBody;
import lantern.edge.port.protocol.SealHeader;
import lantern.edge.port.publishing.Screen;
import lantern.edge.port.publishing.Upload;
import lantern.edge.port.wire.ClientWire;
import lantern.edge.port.wire.Tls;
import lantern.edge.port.wire.Transport;
import org.jspecify.annotations.Nullable;

/** Routes one connection's HTTP requests, until one of them turns it into a subscriber. */
final class HttpConnection extends Client implements Tls.Requests {
  private static final Set<String> SUBSCRIBER_PATHS = Set.of("/v1/ws", "/v1/events");
  private static final String REFUSAL_HEADER = "lantern-refusal";

  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1);
  private static final HttpReply CUT_SHORT =
      HttpReply.of(
          new Refusal(
              ErrorCode.OUTCOME_UNKNOWN,
              "perhaps stored: the socket was needed by others; retry with the same key or seq"));

  private static final long FIRST_REQUEST_NANOS = SECONDS.toNanos(10);

  /** For a request or a reply that has stopped moving, and for others than publishers to idle. */
  private static final long STALL_NANOS = SECONDS.toNanos(75);

  /** For publishers: longer than cloud balancers keep a connection, so that they close first. */
  private static final long IDLE_NANOS = SECONDS.toNanos(620);

  /** One TLS record. No budget counts the bytes that move to another thread. */
  private static final int MOVED_MAX_BYTES = 16 * 1024;

  /** A replica that is slow ends a connection once it is this old. */
  private static final long MOVES_AFTER_NANOS = SECONDS.toNanos(1);

  /** What is being read now. */
  private sealed interface Reading {
    record Head() implements Reading {}

    record Publish(Exchange exchange, Upload upload, ArrivalWindow window, String path)
        implements Reading {}

    /** The end of a request to subscribe, after which the connection changes hands. */
    record Upgrade(HttpRequest request, BiFunction<Shard, ClientWire, Subscriber> subscriber)
        implements Reading {}

    /** Whatever follows the connection's last request. */
    record Nothing() implements Reading {}
  }

  private final Shard.Pair shards;
  private final ReplyQueue replies;
  private final Requester requester = new Requester(this);
  private Access access = shard.parts.access();
  private @Nullable RequestDecoder decoder;
  private Reading reading = new Reading.Head();
  private final long openedNanos = System.nanoTime();
  private boolean hadRequest;
  private boolean isInputOver;

  /** One that came whole on a connection that has no share, and so may be evicted. */
  private @Nullable Exchange lastPublish;

  /** Only for its first request. See {@link Screen#isStale}. */
  private boolean isStale;

  /** When the last request's head or a part of its body came. */
  private long heardNanos;

  private HttpConnection(Shard shard, Shard.Pair shards, ClientWire wire) {
    super(shard, wire);
    this.shards = shards;
    this.decoder = new RequestDecoder(wire.valve::isShut, this::skim);
    this.isStale = Screen.isStale(wire.channel());
    this.replies = new ReplyQueue(wire, this::end, () -> shard.heldInput.forgetIfFree(this));
  }

  static HttpConnection install(Shard shard, Shard.Pair shards, ClientWire wire) {
    var connection = new HttpConnection(shard, shards, wire);
    wire.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    wire.channel().pipeline().addLast("http", connection.decoder);
    wire.channel().pipeline().addLast("routes", connection);
    wire.keepOutputFor(connection);
    connection.closeIfIdle();
    return connection;
  }

  /**
   * Undoes {@link #install} for a connection that has been given no bytes, unless a handover has.
   */
  static void uninstall(Channel channel) {
    if (!channel.isOpen() || channel.pipeline().get(HttpConnection.class) == null) return;
    channel.pipeline().remove(HttpConnection.class).cancelAlarm();
    channel.pipeline().remove("http");
  }

  static Optional<String> bearerToken(HttpRequest request) {
    String header = request.headers().get(AUTHORIZATION);
    if (header == null || !header.regionMatches(true, 0, "Bearer ", 0, 7)) return Optional.empty();
    return Optional.of(header.substring(7).strip());
  }

  @Override
  void read(Object message) {
    if (reading instanceof Reading.Nothing) return;
    heardNanos = System.nanoTime();
    if (shard.freezes.mayHoldStaleInput(openedNanos, heardNanos)) {
      // A publish might land long after its caller gave up, and after its key was forgotten.
      reading = new Reading.Nothing();
      wire.channel().close();
      return;
    }
    Throwable failure = ((HttpObject) message).decoderResult().cause();
    if (failure != null) {
      refuseUnreadable(failure);
    } else if (message instanceof HttpRequest request) {
      hadRequest = true;
      begin(request);
    } else if (reading instanceof Reading.Publish publish) {
      readBody(publish, (HttpContent) message);
    } else if (reading instanceof Reading.Upgrade upgrade && message instanceof LastHttpContent) {
      handOver(upgrade);
    }
  }

  /** A client that has finished sending may still want its answers, or may have left. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    boolean hasEnded =
        event instanceof ChannelInputShutdownEvent || SslCloseCompletionEvent.SUCCESS.equals(event);
    if (!hasEnded) return;
    isInputOver = true;
    if (reading instanceof Reading.Publish publish) {
      publish.upload.release();
      Refusal refusal =
          wire.valve.isShut()
              ? new Refusal(ErrorCode.OVERLOADED, "not stored: too many requests wait; retry")
              : Refusal.badRequest("the request ended before its body did");
      refuse(publish.exchange, refusal, true);
    }
    reading = new Reading.Nothing();
    replies.takeNoMore();
  }

  /** One that is half read has its place in the queue too. */
  @Override
  public boolean areOwedReplies() {
    return replies.size() > (reading instanceof Reading.Publish ? 1 : 0);
  }

  @Override
  public boolean isOneHalfRead() {
    return decoder != null && decoder.isMidRequest();
  }

  /** A publisher that can only come back here then pays for few handshakes. */
  private boolean isToMove() {
    return shard.admission.dismissals.get().publishersToo()
        && heardNanos - openedNanos > MOVES_AFTER_NANOS;
  }

  private void end() {
    if (isInputOver) wire.channel().close();
    else hangUp();
  }

  /** A publish that it has not heard the end of may yet be stored. */
  @Override
  void evict() {
    if (lastPublish != null) lastPublish.answer(CUT_SHORT);
    super.evict();
  }

  @Override
  void closed() {
    if (reading instanceof Reading.Publish publish) publish.upload.release();
    requester.noteClosed();
    replies.abandon();
  }

  @Override
  int inputBytes() {
    return (decoder == null ? 0 : decoder.heldBytes())
        + (reading instanceof Reading.Publish publish ? publish.upload.heldBytes() : 0)
        + replies.heldBytes();
  }

  /** The decoder keeps room for the largest head that it has read. */
  @Override
  public int freeBytes() {
    return 4 * 1024;
  }

  @Override
  @Nullable String project() {
    String byToken = super.project();
    return byToken == null && reading instanceof Reading.Publish publish
        ? publish.upload.project()
        : byToken;
  }

  /** An unfinished head gets no answer: it may be an event stream's, which any error would end. */
  @Override
  void shedInput() {
    Refusal refusal = shard.admission.refuse(ClientAdmission.Reason.MEMORY);
    if (reading instanceof Reading.Publish publish) {
      publish.upload.release();
      shard.publishes.replies.countRefused(refusal);
      refuse(publish.exchange, refusal, true);
    } else {
      reading = new Reading.Nothing();
      replies.takeNoMore();
    }
    if (decoder != null) wire.remove(decoder);
    decoder = null;
    if (wire.isBlocked()) wire.channel().close();
  }

  /** Whether the next request has been dealt with, so that it is not to be decoded here. */
  private boolean skim(ByteBuf in) {
    if (!(reading instanceof Reading.Head)) return false;
    if (shard != shards.publishers() && Dispatcher.beginsPost(in) && mayMoveWith(in)) {
      moveToPublishers();
      return true;
    }
    // No token is checked, so this is only for a connection that has shown one.
    return hasShare() && shard.publishes.skim(in, requester);
  }

  private boolean mayMoveWith(ByteBuf unread) {
    return replies.size() == 0
        && unread.readableBytes() <= MOVED_MAX_BYTES
        && Dispatcher.canMove(wire)
        && !shard.freezes.mayHoldStaleInput(openedNanos, System.nanoTime());
  }

  private void moveToPublishers() {
    Shard publishers = shards.publishers();
    stopReading();
    Dispatcher.moveNow(wire.channel(), publishers, it -> publishers.serve(it, shards));
    leavePipeline();
  }

  private void begin(HttpRequest request) {
    String origin = request.headers().get(ORIGIN);
    Optional<String> objection =
        shard.parts.access().isOn()
            ? Optional.empty()
            : shard.parts.origins().objection(origin, request.headers().get(HOST));
    boolean welcome = objection.isEmpty();
    String path = pathOf(request.uri());
    // A proxy can pass a subscriber on to another server only before the upgrade or the 200.
    Optional<ClientAdmission.Reason> bar =
        welcome
                && SUBSCRIBER_PATHS.contains(path)
                && listOf(request, REFUSAL_HEADER).contains("503")
            ? shard.admission.barToReading()
            : Optional.empty();
    boolean mayUpgrade =
        welcome && bar.isEmpty() && replies.size() == 0 && request.method().equals(HttpMethod.GET);
    if (mayUpgrade && path.equals("/v1/events")) {
      reading = new Reading.Upgrade(request, EventStream::new);
      return;
    }
    if (mayUpgrade && path.equals("/v1/ws") && WebSocket.isHandshake(request)) {
      reading = new Reading.Upgrade(request, WebSocket::new);
      return;
    }
    Exchange exchange = replies.add();
    exchange.forPage = origin != null && welcome;
    exchange.withoutBody = request.method().equals(HttpMethod.HEAD);
    exchange.last = shard.admission.isStopping() || isToMove() || !isReusable(request);
    reading = exchange.last ? new Reading.Nothing() : new Reading.Head();
    try {
      if (objection.isPresent()) throw new Refusal(ErrorCode.FORBIDDEN, objection.get());
      if (bar.isPresent()) throw ClientAdmission.asRefusal(bar.get());
      route(request, path, exchange);
    } catch (Refusal refusal) {
      if (path.equals("/v1/publish")) shard.publishes.replies.countRefused(refusal);
      // Its body may be endless, or held back for a 100 Continue that will not come. And
      // refusing each of a long pipeline would add to an overload.
      refuse(exchange, refusal, !isRead(request) || refusal.code() == ErrorCode.OVERLOADED);
    }
    if (reading instanceof Reading.Head && decoder != null && decoder.hasMore())
      shard.awaitTurn(wire.valve);
  }

  private void route(HttpRequest request, String path, Exchange exchange) throws Refusal {
    if (request.method().equals(HttpMethod.OPTIONS)) {
      exchange.answer(HttpReply.PREFLIGHT);
      return;
    }
    switch (path) {
      case "/v1/publish", "/v1/revoke", "/v1/feeds" -> {
        requireMethod(request, HttpMethod.POST);
        beginPublish(request, exchange, path);
      }
      case "/v1/history", "/v1/value" -> {
        requireGetOrHead(request);
        Verdict.Accepted token = authenticate(request);
        identify(token);
        if (!hasShare()) shard.evictions.addReader(this);
        ClientAdmission.Reason bar = shard.admission.barToReading().orElse(null);
        if (bar != null) throw ClientAdmission.asRefusal(bar);
        if (Offers.takesGzip(request)) exchange.encoding = shard.compressor::gzip;
        shard.histories.read(
            Query.of(request.uri()),
            path.equals("/v1/value"),
            token.grant(),
            reader(token),
            exchange);
        // A page is costly, so a client that does not read gets one made, and little of it sent.
        if (replies.size() > 0) Transport.limitUnsentBytes(wire.channel());
        replies.finishFirst();
      }
      case "/v1/homes" -> {
        requireGetOrHead(request);
        shard.revoked.answerHomes(
            authenticate(request).grant().id(), shard.names, exchange::answer);
        replies.finishFirst();
      }
      case "/v1/client.js" -> {
        requireGetOrHead(request);
        exchange.answer(BrowserClient.REPLY);
      }
      case "/v1/ws" -> {
        requireMethod(request, HttpMethod.GET);
        exchange.answer(WebSocket.BAD_HANDSHAKE);
      }
      case "/v1/events" -> {
        requireMethod(request, HttpMethod.GET);
        throw Refusal.badRequest("a stream cannot follow requests that await their replies");
      }
      default ->
          throw new Refusal(
              ErrorCode.NOT_FOUND, "use /v1/publish, /v1/ws, /v1/events, /v1/value or /v1/history");
    }
  }

  private void beginPublish(HttpRequest request, Exchange exchange, String path) throws Refusal {
    Verdict.Accepted token = authenticate(request);
    if (path.equals("/v1/revoke")) RevokeBody.checkSender(shard.parts.access(), token.grant());
    // Past its share, a publisher is still answered, but does not keep the socket.
    boolean hadShare = hasShare();
    exchange.last |= !takeShare(token);
    if (!hadShare && hasShare() && access.isOn() && tryKeepBeyondSocket(Access.CONNECTION_BYTES))
      access = access.forConnection();
    String holder = shard.parts.access().isOn() ? token.user() : null;
    exchange.seals = SealHeader.exchange(request, shard.parts.seals(), holder);
    if (!listOf(request, CONTENT_ENCODING).stream().allMatch("identity"::equalsIgnoreCase)) {
      throw Refusal.badRequest("Content-Encoding is not supported; send the body uncompressed");
    }
    var window = ArrivalWindow.of(request, shard.admission.windowClock);
    long declaredBytes = HttpUtil.getContentLength(request, 0L);
    Upload.checkLength(declaredBytes);
    var upload = new Upload(shard.admission, token.grant(), (int) declaredBytes);
    exchange.whenOver(upload::release);
    reading = new Reading.Publish(exchange, upload, window, path);
    if (replies.size() == 1 && expectsContinue(request)) {
      wire.put(CONTINUE);
      wire.flush();
    }
  }

  private void readBody(Reading.Publish publish, HttpContent part) {
    boolean whole = part instanceof LastHttpContent;
    if (whole) reading = publish.exchange.last ? new Reading.Nothing() : new Reading.Head();
    try {
      publish.upload.append(
          part.content(),
          whole,
          upload ->
              publish.path.equals("/v1/publish") && shard.publishes.turnsAway(upload, requester));
      isStale &= !whole;
      if (whole && !hasShare()) lastPublish = publish.exchange;
      if (!whole) return;
      switch (publish.path) {
        case "/v1/revoke" -> shard.publishes.revoke(publish.upload, publish.exchange, requester);
        case "/v1/feeds" -> shard.publishes.switchFeed(publish.upload, publish.exchange, requester);
        default ->
            shard.publishes.publish(publish.upload, publish.window, publish.exchange, requester);
      }
    } catch (Refusal refusal) {
      shard.publishes.replies.countRefused(refusal);
      refuse(publish.exchange, refusal, !whole);
    }
  }

  void answerNext(HttpReply reply) {
    heardNanos = System.nanoTime();
    Exchange exchange = replies.add();
    giveWayIfRefused(reply);
    exchange.answer(reply);
  }

  boolean isStale() {
    return isStale;
  }

  @Override
  void finishedReading() {
    shard.publishes.beat.beatIfDue();
  }

  boolean hasLeft() {
    return isInputOver || !wire.channel().isActive();
  }

  @Nullable Runnable holdReplies() {
    return hasLeft() ? null : replies.hold();
  }

  /** A publish cannot be refused once it is stored, so a reply that has to wait is held input. */
  void answer(Exchange exchange, HttpReply reply) {
    replies.countUntilOver(exchange, reply.body().length);
    giveWayIfRefused(reply);
    exchange.answer(reply);
    if (wire.channel().isActive()) shard.heldInput.measure(this);
  }

  /** Publishers that are being refused open ever more sockets, and could leave viewers none. */
  private void giveWayIfRefused(HttpReply reply) {
    if (!reply.isOverloaded() || !shard.admission.sockets.areScarce()) return;
    if (!(reading instanceof Reading.Head)) return;
    reading = new Reading.Nothing();
    replies.takeNoMore();
  }

  private void handOver(Reading.Upgrade upgrade) {
    stopReading();
    Shard viewers = shards.viewers();
    if (shard != viewers && Dispatcher.canMove(wire)) {
      Dispatcher.moveNow(
          wire.channel(), viewers, it -> viewers.serve(it, shards).handOver(upgrade));
    } else {
      wire.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
      if (shard.parts.tls().isPresent()) shard.admission.turnstile.refund();
      upgrade.subscriber.apply(shard, wire).takeOver(upgrade.request);
    }
    leavePipeline();
  }

  private void stopReading() {
    reading = new Reading.Nothing();
    cancelAlarm();
    wire.keepOutputFor(null);
  }

  /** In this order, bytes that the decoder holds reach the next handler as they are. */
  private void leavePipeline() {
    ChannelPipeline pipeline = wire.channel().pipeline();
    pipeline.remove(this);
    pipeline.remove("http");
  }

  private void refuseUnreadable(Throwable failure) {
    Exchange exchange = reading instanceof Reading.Publish body ? body.exchange : replies.add();
    exchange.forPage |= shard.parts.access().isOn();
    Refusal refusal =
        failure instanceof TooLongFrameException
            ? new Refusal(ErrorCode.TOO_LARGE, RequestDecoder.LIMITS)
            : Refusal.badRequest("the request is not valid HTTP/1.1");
    refuse(exchange, refusal, true);
  }

  private void refuse(Exchange exchange, Refusal refusal, boolean thenClose) {
    if (thenClose) {
      exchange.last = true;
      reading = new Reading.Nothing();
    }
    exchange.answer(HttpReply.of(refusal));
  }

  private Verdict.Accepted authenticate(HttpRequest request) throws Refusal {
    if (!access.isOn()) return Verdict.ANYONE;
    Verdict verdict = bearerToken(request).map(access::verify).orElse(Verdict.NO_TOKEN);
    // Publishers and proxies take a 401 as final, and try another replica after a 503.
    if (verdict.equals(Verdict.NO_KEYS))
      throw new Refusal(ErrorCode.NOT_READY, Verdict.NO_KEYS.cause());
    return Refusal.unlessAccepted(verdict);
  }

  private Histories.Reader reader(Verdict.Accepted token) {
    return new Histories.Reader(shard.parts.access().isOn() ? token.user() : null, requester);
  }

  /** A head must come whole in time, since it is read before any token is checked. */
  private void closeIfIdle() {
    long nowNanos = System.nanoTime();
    long quietNanos = Math.min(nowNanos - heardNanos, nowNanos - wire.drainedNanos());
    long leftNanos =
        hadRequest
            ? (hasShare() && replies.size() == 0 ? IDLE_NANOS : STALL_NANOS) - quietNanos
            : FIRST_REQUEST_NANOS - (nowNanos - openedNanos);
    if (leftNanos <= 0) wire.channel().close();
    else setDeadline(this::closeIfIdle, Math.min(leftNanos, STALL_NANOS), NANOSECONDS);
  }
}
