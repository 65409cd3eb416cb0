package lantern.edge.port;

import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_KEY;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_VERSION;
import static io.netty.handler.codec.http.HttpHeaderNames.UPGRADE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.zip.DataFormatException;
import lantern.base.access.Grant;
import lantern.base.access.Verdict;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Session;
import lantern.edge.port.compression.Offers;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.protocol.ClientFrame;
import lantern.edge.port.protocol.Fragments;
import lantern.edge.port.protocol.FrameDecoder;
import lantern.edge.port.protocol.FrameJson;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.protocol.PresenceJson;
import lantern.edge.port.protocol.Query;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.TimedPings;
import lantern.edge.port.records.Ending;
import lantern.edge.port.wire.ClientWire;
import lantern.edge.presence.RosterWatches;
import org.jspecify.annotations.Nullable;

/** A subscriber on {@code /v1/ws}. Netty decodes its frames; ours go straight onto the wire. */
final class WebSocket extends Subscriber implements RosterWatches.Wire {
  private static final int MAX_WAITING_REQUESTS = 64;
  private static final int MAX_WAITING_BYTES = 32 * 1024;
  private static final int REQUEST_OVERHEAD_BYTES = 256;
  private static final long AUTH_WITHIN_SECONDS = 10;

  /** At 50 kbit/s, which is under the slowest links in use. */
  private static final long SLOW_BYTE_NANOS = 160_000;

  private static final long MAX_BACKLOG_NANOS = SECONDS.toNanos(60);

  // From RFC 6455, sections 1.3 and 5.2.
  private static final String ACCEPT_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  private static final int FINAL_TEXT = 0x81;
  private static final int FINAL_CLOSE = 0x88;
  private static final int FINAL_PING = 0x89;
  private static final int FINAL_PONG = 0x8a;

  // From RFC 7692, section 6, and RFC 1951, section 3.2.4.
  private static final int DEFLATED_RSV = 4;
  private static final int FINAL_DEFLATED_TEXT = FINAL_TEXT | DEFLATED_RSV << 4;
  private static final int STORED_BLOCK_HEAD_BYTES = 5;

  /**
   * One read can bring a thousand messages that each inflate to the limit. But a returning viewer's
   * token, seals and subscriptions must fit, since a pause costs more than inflating them does.
   */
  private static final int INFLATING_TURN_BYTES = 16 * 1024;

  private static final String COMPRESS = "compress";
  private static final WebSocketCloseStatus NOT_DEFLATE =
      new WebSocketCloseStatus(1007, "a message did not inflate alone; connect with compress=0");

  /** RFC 6455, section 4.2.2: a refused handshake must say which version would do. */
  static final HttpReply BAD_HANDSHAKE =
      HttpReply.of(Refusal.badRequest("connect with a version 13 WebSocket"))
          .with("sec-websocket-version: 13\r\n");

  private final long serial = shard.presence.nextSerial();
  private @Nullable FrameDecoder decoder;
  private boolean takesDeflate;
  private boolean authenticated;
  private boolean closing;

  // Of its latest token.
  private Grant grant = Grant.EVERYTHING;
  private String sub = Verdict.ANYONE.user();

  /** Null until its first join. */
  private @Nullable RosterWatches rosters;

  private @Nullable TimedPings pings;
  private @Nullable Fragments unfinished;

  /**
   * A join or a leave acts at once, so it waits here, with reads off, until its token is judged.
   */
  private byte @Nullable [] unjudged;

  /** Of the requests read since none was waiting. */
  private int waitingBytes;

  /** Of its compressed messages since it last gave others a turn, counting both forms. */
  private int inflatingBytes;

  /** The latest ping's payload, while the wire is too full for its pong. */
  private byte @Nullable [] unansweredPing;

  /** A ping is due, and the wire is too full for it. */
  private boolean owesPing;

  /** It has sent nothing since it was last asked for a sign of life. */
  private boolean isAwaited;

  /** When a slow link will have carried all that it has been sent. */
  private long carriedNanos = openedNanos;

  WebSocket(Shard shard, ClientWire wire) {
    super(shard, wire);
  }

  static boolean isHandshake(HttpRequest request) {
    HttpHeaders headers = request.headers();
    return headers.containsValue(UPGRADE, "websocket", true)
        && headers.containsValue(CONNECTION, "upgrade", true)
        && headers.contains(SEC_WEBSOCKET_VERSION, "13", false)
        && headers.contains(SEC_WEBSOCKET_KEY);
  }

  @Override
  void greet(HttpRequest request) {
    String extension = declinesDeflate(request) ? "" : Offers.answerToDeflate(request);
    takesDeflate = !extension.isEmpty();
    decoder = new FrameDecoder(wire.valve, takesDeflate);
    wire.channel().pipeline().addLast("frames", decoder).addLast("subscriber", this);
    String response =
        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            + "Sec-WebSocket-Accept: "
            + accept(request.headers().get(SEC_WEBSOCKET_KEY))
            + "\r\n"
            + extension
            + "\r\n";
    wire.put(response.getBytes(ISO_8859_1));
  }

  /** A browser cannot withhold its offer. */
  private static boolean declinesDeflate(HttpRequest request) {
    try {
      return !Query.of(request.uri()).isOn(COMPRESS, true);
    } catch (Refusal toldOnceTheSocketIsOpen) {
      return true;
    }
  }

  @Override
  void begin(HttpRequest request, Query query, Session session) throws Refusal {
    query.isOn(COMPRESS);
    if (query.isOn("clock")) pings = new TimedPings(System.nanoTime());
    if (!shard.parts.access().isOn()) {
      authenticated = admit(Verdict.ANYONE, session);
      return;
    }
    setDeadline(() -> refuse(noToken()), AUTH_WITHIN_SECONDS, SECONDS);
    HttpConnection.bearerToken(request).ifPresent(token -> authenticate(token, session));
  }

  @Override
  void read(Object message) {
    Session session = session();
    if (session == null) return;
    // Of what was held back until the socket closed, only a goodbye still matters.
    boolean isLeftOver = wire.valve.isShut() && !wire.channel().isOpen();
    if (isLeftOver && !(message instanceof CloseWebSocketFrame)) return;
    isAwaited = false;
    if (rosters != null) rosters.attendee.noteHeard();
    switch (message) {
      case WebSocketFrame frame when hasStrayBits(frame) ->
          close(WebSocketCloseStatus.PROTOCOL_ERROR);
      case TextWebSocketFrame _, ContinuationWebSocketFrame _ ->
          readText((WebSocketFrame) message, session);
      case PingWebSocketFrame ping -> {
        unansweredPing = ByteBufUtil.getBytes(ping.content());
        pong();
      }
      case PongWebSocketFrame pong -> {
        if (rosters != null && pong.content().readableBytes() == Integer.BYTES)
          rosters.attendee.noteAnswer(pong.content().readInt());
      }
      case CloseWebSocketFrame goodbye -> {
        // A page that closes or navigates away says so, and will not return.
        if (goodbye.statusCode() == 1000 || goodbye.statusCode() == 1001) leaveRooms(false);
        noteEnding(Ending.closedByClient(goodbye.statusCode()));
        close(WebSocketCloseStatus.valueOf(Math.max(1000, goodbye.statusCode())));
      }
      default -> close(WebSocketCloseStatus.INVALID_MESSAGE_TYPE);
    }
  }

  @Override
  int inputBytes() {
    int waiting = waitingRequests();
    return (decoder == null ? 0 : decoder.heldBytes())
        + (unfinished == null ? 0 : unfinished.heldBytes())
        + (unjudged == null ? 0 : unjudged.length)
        + (waiting == 0 ? 0 : waitingBytes + waiting * REQUEST_OVERHEAD_BYTES);
  }

  @Override
  void shedInput() {
    dismiss(shard.admission.count(ClientAdmission.Reason.MEMORY));
    if (decoder != null) wire.remove(decoder);
    decoder = null;
    unfinished = null;
  }

  @Override
  void judged() {
    if (!(unjudged instanceof byte[] request && session() instanceof Session session)) return;
    unjudged = null;
    readRequest(request, session);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof CorruptedWebSocketFrameException corrupted) close(corrupted.closeStatus());
    else super.exceptionCaught(context, cause);
  }

  @Override
  public boolean withholds(Frame.Latest latest) {
    return rosters != null && rosters.withholds(latest);
  }

  @Override
  public void send(Frame frame) {
    if (rosters != null) {
      if (frame instanceof Frame.Authed) rosters.attendee.become(PresenceJson.person(sub, grant));
      if (rosters.takes(frame)) return;
    }
    if (pings != null && pings.replaces(frame)) return;
    var json = jsonOf(frame);
    announceIfLarge(json);
    byte[] deflated =
        takesDeflate ? shard.compressor.endOfFrame(json.data(), projectOf(frame)) : null;
    if (deflated != null) shard.delivery.noteShrunk(deflated.length);
    else if (frame instanceof Frame.Delta) shard.delivery.noteShrunk(json.data().length);
    if (deflated == null) put(json);
    else putDeflated(json, deflated);
  }

  private static String projectOf(Frame frame) {
    return switch (frame) {
      case Frame.Published event -> event.topic().project();
      case Frame.Latest value -> value.topic().project();
      case Frame.Delta delta -> delta.topic().project();
      default -> "";
    };
  }

  /** The opening goes in a stored block, so that an event and a value can share the same end. */
  private void putDeflated(FrameJson json, byte[] end) {
    int stored = json.lengthUpToData();
    putHeader(FINAL_DEFLATED_TEXT, STORED_BLOCK_HEAD_BYTES + stored + end.length);
    wire.put(0);
    putBigEndian(Integer.reverseBytes(~stored << 16 | stored), 4);
    json.writeUpToData(wire);
    wire.put(end);
  }

  @Override
  void put(FrameJson json) {
    putHeader(FINAL_TEXT, json.length());
    json.writeTo(wire);
  }

  @Override
  public boolean flush() {
    if (pings != null && !closing && pings.takeDue(System.nanoTime())) {
      putHeader(FINAL_TEXT, pings.length());
      pings.writeTo(wire);
    }
    boolean flushed = super.flush();
    if (waitingBytes > 0 && waitingRequests() == 0) {
      waitingBytes = 0;
      shard.heldInput.forgetIfFree(this);
    }
    if (wire.valve.isShut()) holdBackIfFlooded();
    return flushed;
  }

  @Override
  void drained() {
    pong();
    if (owesPing) probe();
    super.drained();
  }

  @Override
  void dismiss(ClientAdmission.Reason reason) {
    noteEnding(Ending.of(reason));
    close(
        new WebSocketCloseStatus(
            reason == ClientAdmission.Reason.STOPPING ? 1012 : 1013, reason.advice));
  }

  @Override
  void refuse(Refusal refusal) {
    noteEnding(Ending.refused(refusal.advice()));
    int code = refusal.code() == ErrorCode.UNAUTHORIZED ? 4401 : 1008;
    close(new WebSocketCloseStatus(code, refusal.advice()));
  }

  @Override
  void revoked(Verdict.Refused why) {
    leaveRooms(false);
    super.revoked(why);
  }

  @Override
  void closeSession() {
    super.closeSession();
    unjudged = null;
    leaveRooms(true);
  }

  @Override
  public void putRoster(Topic topic, byte[] roster) {
    var json = PresenceJson.roster(topic, roster);
    announceIfLarge(json);
    put(json);
  }

  @Override
  public void putRefusedJoin(Frame.Failure why) {
    put(PresenceJson.refusedJoin(why));
  }

  @Override
  public void probe() {
    owesPing = wire.isBlocked();
    if (owesPing || closing) return;
    byte[] number =
        rosters == null
            ? new byte[0]
            : ByteBuffer.allocate(Integer.BYTES).putInt(rosters.attendee.lastProbe()).array();
    putHeader(FINAL_PING, number.length);
    wire.put(number);
    wire.flush();
  }

  @Override
  void askForSignOfLife() {
    isAwaited = true;
    probe();
  }

  /** A slow reader's ping waits behind its events, and its answer may be waiting for us. */
  @Override
  boolean hasVanishedSince(long askedNanos) {
    boolean isReading = wire.drainedNanos() - askedNanos > 0;
    if (wire.valve.isShut() || isReading) return isAwaited && super.hasVanishedSince(askedNanos);
    return isAwaited && !shard.hasYetToRead(wire.channel());
  }

  @Override
  long backlogNanos() {
    return Math.clamp(carriedNanos - shard.staleSockets.roughNanos(), 0, MAX_BACKLOG_NANOS);
  }

  private void leaveRooms(boolean mayReturn) {
    if (rosters != null) rosters.attendee.end(mayReturn);
  }

  private RosterWatches rostersOn(Session session) {
    if (rosters == null)
      rosters =
          new RosterWatches(
              shard.presence, session, this, PresenceJson.person(sub, grant), serial, openedNanos);
    return rosters;
  }

  /** Only the first frame of a message can say that it is deflated. */
  private static boolean hasStrayBits(WebSocketFrame frame) {
    if (frame.rsv() != DEFLATED_RSV) return frame.rsv() != 0;
    return !(frame instanceof TextWebSocketFrame || frame instanceof BinaryWebSocketFrame);
  }

  private void readText(WebSocketFrame frame, Session session) {
    var message = unfinished == null ? new Fragments(frame.rsv() == DEFLATED_RSV) : unfinished;
    unfinished = frame.isFinalFragment() ? null : message;
    if (!message.add(frame.content())) {
      close(WebSocketCloseStatus.MESSAGE_TOO_BIG);
    } else if (frame.isFinalFragment()) {
      if (message.isDeflated) readDeflated(message.whole(), session);
      else readMessage(message.whole(), session);
    }
  }

  private void readDeflated(byte[] message, Session session) {
    byte[] text;
    try {
      text = shard.inflater.inflate(message);
    } catch (DataFormatException notDeflate) {
      close(NOT_DEFLATE);
      return;
    }
    if (text == null) {
      close(WebSocketCloseStatus.MESSAGE_TOO_BIG);
      return;
    }
    readMessage(text, session);
    inflatingBytes += message.length + text.length;
    if (inflatingBytes <= INFLATING_TURN_BYTES) return;
    inflatingBytes = 0;
    shard.awaitTurn(wire.valve);
  }

  private void readMessage(byte[] text, Session session) {
    if (ByteBufUtil.isText(Unpooled.wrappedBuffer(text), UTF_8)) readRequest(text, session);
    else close(WebSocketCloseStatus.INVALID_PAYLOAD_DATA);
  }

  private void readRequest(byte[] text, Session session) {
    waitingBytes = text.length + (session.waitingRequests() == 0 ? 0 : waitingBytes);
    try {
      ClientFrame frame = ClientFrame.parse(text);
      // An answer repeats the name, and a string may take two bytes for each character.
      waitingBytes += frame.topic().length();
      switch (frame) {
        case ClientFrame.Auth(String token) -> {
          // A signature may take a millisecond, and one read can bring dozens.
          if (authenticated && shard.parts.access().isOn()) shard.awaitTurn(wire.valve);
          if (authenticate(token, session)) session.say(new Frame.Authed(millisUntilExpiry()));
        }
        case ClientFrame _ when !authenticated -> refuse(noToken());
        case ClientFrame.Heartbeat(int seconds, var seals) -> {
          setHeartbeat(seconds, session);
          // A ping would cost each returning viewer a write of its own.
          if (seals == null) session.say(new Frame.Ping());
          else session.showSeals(shard.parts.seals(), shard.parts.seals().read(seals));
        }
        case ClientFrame.Subscribe request -> subscribe(request, session);
        case ClientFrame.Join _, ClientFrame.Leave _ when awaitsJudgement() -> unjudged = text;
        case ClientFrame.Join join ->
            PresenceJson.join(join, shard.names, grant, this::isClearedBy, rostersOn(session));
        case ClientFrame.Leave leave ->
            PresenceJson.leave(
                leave, shard.names, grant, this::isClearedBy, rostersOn(session).attendee);
        case ClientFrame.Unsubscribe(String name) when name.isEmpty() -> session.answerRoundTrip();
        case ClientFrame.Unsubscribe(String name) ->
            Topic.parseOrPart(name)
                .filter(topic -> !topic.isHidden())
                .ifPresentOrElse(
                    session::unsubscribe, () -> session.say(new Frame.Unsubscribed(name)));
      }
    } catch (Refusal refusal) {
      if (authenticated) session.say(refusal.asFrame(null));
      else refuse(noToken());
    }
    holdBackIfFlooded();
  }

  private void subscribe(ClientFrame.Subscribe request, Session session) {
    try {
      Topic topic = shard.names.resolveOrPart(request.topic());
      // It gets no more than it could have had by subscribing then, and reading slowly.
      if (request.resumes()) session.subscribe(topic, request.start(), openedNanos);
      else session.subscribe(topic, request.start());
    } catch (Refusal refusal) {
      session.say(refusal.asFrame(request.topic()));
    }
  }

  private boolean authenticate(String token, Session session) {
    Verdict.Accepted accepted;
    try {
      accepted = Refusal.unlessAccepted(shard.parts.access().verify(token));
    } catch (Refusal refusal) {
      refuse(refusal);
      return false;
    }
    if (!admit(accepted, session)) return false;
    Grant kept = accepted.grant().toSubscribeOnly();
    if (!tryKeep(kept)) {
      dismiss(shard.admission.count(ClientAdmission.Reason.MEMORY));
      return false;
    }
    authenticated = true;
    cancelAlarm();
    grant = kept;
    sub = accepted.user();
    // Only a join can name a hidden topic.
    session.permit(topic -> kept.maySubscribe(topic) || topic.isHidden());
    if (rosters != null) rosters.attendee.permit(kept::mayJoin);
    return true;
  }

  private static Refusal noToken() {
    // The libraries tell this from a refusal of their token by its first four words.
    String advice = "no token was sent; send an auth frame first, within 10 s";
    return new Refusal(ErrorCode.UNAUTHORIZED, advice);
  }

  private int waitingRequests() {
    return session() instanceof Session session ? session.waitingRequests() : 0;
  }

  private void holdBackIfFlooded() {
    int waiting = waitingRequests();
    boolean flooded =
        waiting > MAX_WAITING_REQUESTS || (waiting > 0 && waitingBytes > MAX_WAITING_BYTES);
    if (flooded || unjudged != null) wire.valve.shut();
    else wire.valve.open();
  }

  private void pong() {
    if (unansweredPing == null || wire.isBlocked()) return;
    putHeader(FINAL_PONG, unansweredPing.length);
    wire.put(unansweredPing);
    unansweredPing = null;
    wire.flush();
  }

  private void close(WebSocketCloseStatus status) {
    if (closing) return;
    closing = true;
    noteEnding(new Ending(Ending.Cause.BAD_FRAME, status.reasonText()));
    byte[] reason = status.reasonText().getBytes(UTF_8);
    putHeader(FINAL_CLOSE, 2 + reason.length);
    putBigEndian(status.code(), 2);
    wire.put(reason);
    leave();
  }

  private void putHeader(int finAndOpcode, int length) {
    carriedNanos = shard.staleSockets.roughNanos() + backlogNanos() + length * SLOW_BYTE_NANOS;
    wire.put(finAndOpcode);
    if (length < 126) {
      wire.put(length);
    } else if (length <= 0xffff) {
      wire.put(126);
      putBigEndian(length, 2);
    } else {
      wire.put(127);
      putBigEndian(length, 8);
    }
  }

  private void putBigEndian(long value, int bytes) {
    for (int shift = 8 * (bytes - 1); shift >= 0; shift -= 8) wire.put((int) (value >>> shift));
  }

  private static String accept(String key) {
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-1").digest((key + ACCEPT_GUID).getBytes(ISO_8859_1));
      return Base64.getEncoder().encodeToString(digest);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-1", e);
    }
  }
}
