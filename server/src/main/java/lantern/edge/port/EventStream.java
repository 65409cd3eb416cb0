package lantern.edge.port;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import lantern.base.access.Grant;
import lantern.base.access.TokenLimits;
import lantern.base.access.Verdict;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Session;
import lantern.edge.delivery.Start;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.limits.ClientHeap;
import lantern.edge.port.protocol.FrameJson;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.protocol.Query;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.protocol.TimedPings;
import lantern.edge.port.records.Ending;
import lantern.edge.port.wire.ClientWire;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber on {@code /v1/events}. Its response is always a 200, since a browser gives up for
 * good on any other status. Each event is one chunk: stock readers then pass it on at once, and can
 * tell a crash from a clean end.
 */
final class EventStream extends Subscriber {
  private static final int MAX_TOPICS = 32;

  /** Twice the longest id that Lantern gives. A stream keeps its id, so a longer one is refused. */
  private static final int MAX_ID_BYTES = 2048;

  /** How long a browser waits before it returns. It never lengthens that by itself. */
  private enum Retry {
    /** After a crash or a drain, when another server is likely to be ready. */
    PROMPT(300, 1000),
    /** After a refusal. */
    SLOW(500, 5000);

    final int minMillis;
    final int maxMillis;

    Retry(int minMillis, int maxMillis) {
      this.minMillis = minMillis;
      this.maxMillis = maxMillis;
    }

    int drawMillis() {
      return ThreadLocalRandom.current().nextInt(minMillis, maxMillis);
    }
  }

  /** {@code x-accel-buffering} keeps nginx from holding events back. */
  private static final String RESPONSE =
      "HTTP/1.1 200 OK\r\ncontent-type: text/event-stream; charset=utf-8\r\n"
          + "cache-control: no-store\r\nx-accel-buffering: no\r\n"
          + HttpReply.CORS;

  private static final byte[] LINE_END = {'\r', '\n'};

  private static final byte[] ID = "id: ".getBytes(ISO_8859_1);
  private static final byte[] DATA = "data: ".getBytes(ISO_8859_1);

  private List<Topic> topics = List.of();
  private List<Start> starts = List.of();

  /** How many of the topics are subscribed. The watched ones follow. */
  private int subscribed;

  // As the URL has them.
  private String last = "0";
  private String everyMillis = "0";
  private boolean asksClaims;

  /** Each topic's cursor, as the id has it. */
  private byte[][] cursors = {};

  /** Each topic's epoch and the dash, from its first frame on. */
  private String[] epochs = {};

  /** For each topic, the most that the user could follow when it was taken. */
  private long[] allowedWith = {};

  /** The most that the user's tokens have let in since. Null while it has no limit. */
  private @Nullable AtomicLong peak;

  /** False only for HTTP/1.0, which has no chunks and which some proxies speak. */
  private boolean chunked;

  /** Topics that are not ready, by name. They are asked for again while the others go on. */
  private final Map<String, Frame.Failure> unserved = new LinkedHashMap<>();

  private @Nullable TimedPings pings;
  private boolean servesAny;
  private boolean failed;
  private boolean closing;

  EventStream(Shard shard, ClientWire wire) {
    super(shard, wire);
  }

  @Override
  void greet(HttpRequest request) {
    wire.channel().pipeline().addLast("subscriber", this);
    chunked = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    // Only if asked: told that the connection will close, Node's fetch takes a crash for a clean
    // end.
    String close = chunked && HttpUtil.isKeepAlive(request) ? "" : "connection: close\r\n";
    String framing = chunked ? "transfer-encoding: chunked\r\n" : "";
    wire.put((RESPONSE + close + framing + "\r\n").getBytes(ISO_8859_1));
    // By the standard, an event with no id makes the client forget the one that it had.
    String lastId = request.headers().get("last-event-id", "");
    if (!lastId.isEmpty() && lastId.length() <= MAX_ID_BYTES) {
      cursors = new byte[][] {lastId.getBytes(ISO_8859_1)};
    }
  }

  @Override
  void begin(HttpRequest request, Query query, Session session) throws Refusal {
    String lastId = request.headers().get("last-event-id", "");
    if (query.isOn("clock")) pings = new TimedPings(System.nanoTime());
    Verdict.Accepted token = authenticate(request, query);
    if (!admit(token, session)) return;
    List<Topic> named = topics(query, token.grant());
    if (!tryKeepBeyondSocket(named.stream().mapToInt(ClientHeap::streamBytes).sum())) {
      dismiss(shard.admission.count(ClientAdmission.Reason.MEMORY));
      return;
    }
    var desk = shard.parts.seals();
    query.single("seal").ifPresent(seals -> session.showSeals(desk, desk.read(seals)));
    String joined = lastId.isEmpty() ? query.single("cursor").orElse("") : lastId;
    if (joined.isEmpty()) startAtHeads(named, session);
    else resume(named, cursors(joined, named), session);
    // Said now, so that browsers also spread their return after a crash.
    if (!closing) putRetry(Retry.PROMPT);
  }

  /** Every topic needs its head before any is subscribed, since the first frame's id is whole. */
  private void startAtHeads(List<Topic> named, Session session) {
    var source = shard.parts.topics();
    named.forEach(topic -> source.fetchFor(user(), topic, () -> {}));
    var heads = new ArrayList<Optional<Cursor>>();
    for (Topic topic : named) {
      Runnable again = () -> shard.loop.execute(() -> headFetched(named));
      if (!source.fetchFor(user(), topic, again)) return;
      heads.add(source.head(topic).map(head -> head.renamedFor(topic)));
    }
    if (heads.stream().allMatch(Optional::isEmpty)) {
      refuse(Subscriber.homeNotHeard());
      return;
    }
    // An id must not claim a head that a watch, or the last few events, have yet to reach.
    Collections.fill(
        heads.subList(last.equals("0") ? subscribed : 0, heads.size()), Optional.empty());
    start(
        named,
        heads.stream().map(head -> head.map(Cursor::toString).orElse(Start.UNPLACED)).toList(),
        heads.stream()
            .map(head -> head.<Start>map(Start.Given::new).orElse(new Start.Latest()))
            .toList(),
        session);
  }

  private void headFetched(List<Topic> named) {
    if (session() instanceof Session open) startAtHeads(named, open);
  }

  private void resume(List<Topic> named, List<String> given, Session session) {
    start(named, given, given.stream().map(Start::parseInStream).toList(), session);
  }

  private void start(List<Topic> named, List<String> ids, List<Start> from, Session session) {
    topics = List.copyOf(named);
    starts = IntStream.range(0, from.size()).mapToObj(i -> startOf(i, from.get(i))).toList();
    cursors = ids.stream().map(cursor -> cursor.getBytes(ISO_8859_1)).toArray(byte[][]::new);
    epochs = new String[cursors.length];
    allowedWith = new long[cursors.length];
    for (int i = 0; i < cursors.length; i++) session.subscribe(topics.get(i), starts.get(i));
  }

  private Start startOf(int index, Start from) {
    if (index >= subscribed) return from.watchedEvery(everyMillis, false);
    boolean hasNoneYet = from instanceof Start.Unplaced && !last.equals("0");
    return (hasNoneYet ? new Start.Latest() : from).orLast(last).withClaim(asksClaims);
  }

  @Override
  public boolean tryTakeSubscription(Topic topic) {
    long allowed = topicsAllowedWith(topic);
    allowedWith[topics.indexOf(topic)] = allowed;
    if (peak == null && allowed != TokenLimits.UNLIMITED && user() instanceof String user) {
      peak = new AtomicLong();
      shard.admission.resumable.track(user, peak);
    }
    return super.tryTakeSubscription(topic);
  }

  @Override
  void closeSession() {
    super.closeSession();
    if (peak != null && user() instanceof String user) shard.admission.resumable.forget(user, peak);
  }

  @Override
  public void giveBackSubscription(Topic topic) {
    if (user() instanceof String user) {
      long allowed = Math.max(allowedWith[topics.indexOf(topic)], peak == null ? 0 : peak.get());
      shard.admission.resumable.noteLeft(
          user, topic, topicCount.heldByUser(), allowed, System.nanoTime());
    }
    super.giveBackSubscription(topic);
  }

  @Override
  void read(Object message) {}

  @Override
  int inputBytes() {
    return 0;
  }

  @Override
  void shedInput() {}

  @Override
  public void send(Frame frame) {
    if (failed || (frame instanceof Frame.Failure failure && outlives(failure))) return;
    if (pings != null && pings.replaces(frame)) return;
    var json = jsonOf(frame);
    // While the id is still that of the frame before.
    announceIfLarge(json);
    switch (frame) {
      case Frame.Published published -> {
        int i = topics.indexOf(published.topic());
        cursors[i] = (epochs[i] + published.seq()).getBytes(ISO_8859_1);
      }
      case Frame.Subscribed answer -> moveTo(answer.topic(), answer.at());
      case Frame.Watching answer -> unserved.remove(answer.topic().name());
      case Frame.Latest latest -> moveTo(latest.topic(), latest.at());
      case Frame.Delta delta -> moveTo(delta.topic(), delta.at());
      case Frame.Reset reset -> moveTo(reset.topic(), reset.at());
      // The client cannot ask for one topic again, so it has to come back for all of them.
      case Frame.Failure failure -> {
        failed = true;
        noteEnding(Ending.refused(failure.message()));
      }
      case Frame.Unsubscribed _, Frame.Status _, Frame.Authed _, Frame.Ping _, Frame.NewSeal _ -> {}
    }
    put(json);
    if (!servesAny
        && (frame instanceof Frame.Subscribed
            || frame instanceof Frame.Reset
            || frame instanceof Frame.Watching)) {
      servesAny = true;
      unserved.values().forEach(failure -> put(FrameJson.of(failure)));
    }
  }

  /**
   * Whether the stream goes on without a topic for now. The client is told once, when another topic
   * has been answered: if none is, a single refusal ends the stream. So does that of a topic which
   * was being served, and the client then resumes from its id.
   */
  private boolean outlives(Frame.Failure failure) {
    if (failure.code() != ErrorCode.NOT_READY || failure.topic() == null) return false;
    int i = topics.indexOf(Topic.parseOrPart(failure.topic()).orElseThrow());
    boolean hasLeftItsStart = epochs[i] != null;
    if (hasLeftItsStart) return false;
    boolean isNews = unserved.put(failure.topic(), failure) == null;
    if (unserved.size() == topics.size()) return false;
    if (isNews && servesAny) put(FrameJson.of(failure));
    Runnable again =
        () -> {
          if (session() instanceof Session open)
            open.subscribe(topics.get(i), starts.get(i), openedNanos);
        };
    shard.loop.schedule(again, Retry.PROMPT.drawMillis(), MILLISECONDS);
    return true;
  }

  @Override
  void put(FrameJson json) {
    beginEvent(json.length());
    json.writeTo(wire);
    endEvent();
  }

  private void beginEvent(int dataBytes) {
    int idBytes = cursors.length == 0 ? 0 : ID.length + cursors.length;
    for (byte[] cursor : cursors) idBytes += cursor.length;
    beginChunk(DATA.length + dataBytes + idBytes + 2);
    wire.put(DATA);
  }

  private void endEvent() {
    wire.put('\n');
    // Last, since some parsers take an id at once, and would skip an event that is cut short.
    putId();
    wire.put('\n');
    endChunk();
  }

  @Override
  public boolean flush() {
    if (failed) close(Retry.SLOW);
    if (pings != null && !closing && pings.takeDue(System.nanoTime())) {
      beginEvent(pings.length());
      pings.writeTo(wire);
      endEvent();
    }
    return super.flush();
  }

  @Override
  void dismiss(ClientAdmission.Reason reason) {
    noteEnding(Ending.of(reason));
    boolean isDrained = reason == ClientAdmission.Reason.STOPPING && !topics.isEmpty();
    close(isDrained ? Retry.PROMPT : Retry.SLOW);
  }

  @Override
  void refuse(Refusal refusal) {
    if (closing) return;
    send(refusal.asFrame(null));
    close(Retry.SLOW);
  }

  private Verdict.Accepted authenticate(HttpRequest request, Query query) throws Refusal {
    if (!shard.parts.access().isOn()) return Verdict.ANYONE;
    Optional<String> inUrl = query.single("access_token");
    Optional<String> token = HttpConnection.bearerToken(request).or(() -> inUrl);
    if (token.isEmpty()) {
      throw new Refusal(ErrorCode.UNAUTHORIZED, "no token was sent; add access_token to the URL");
    }
    return Refusal.unlessAccepted(shard.parts.access().verify(token.get()));
  }

  private List<Topic> topics(Query query, Grant grant) throws Refusal {
    var named = new ArrayList<>(query.topics("topic", shard.names));
    subscribed = named.size();
    named.addAll(query.topics("watch", shard.names));
    last = query.single("last").orElse(last);
    everyMillis = query.single("every_ms").orElse(everyMillis);
    asksClaims = query.isOn("owned_after");
    var anew = new Start.Latest();
    for (Start tried : List.of(anew.orLast(last), anew.watchedEvery(everyMillis, false))) {
      if (tried instanceof Start.Mistaken(String advice)) throw Refusal.badRequest(advice);
    }
    if (named.isEmpty()) throw Refusal.badRequest("the URL needs ?topic= or ?watch=");
    if (named.size() > MAX_TOPICS) {
      throw new Refusal(ErrorCode.TOO_MANY_TOPICS, "a stream holds 32 topics; use a WebSocket");
    }
    if (Set.copyOf(named).size() < named.size()) throw Refusal.badRequest("a topic is named twice");
    for (Topic topic : named) {
      if (!grant.maySubscribe(topic)) throw forbidden(topic);
    }
    return named;
  }

  private static List<String> cursors(String joined, List<Topic> named) throws Refusal {
    List<String> given = List.of(joined.split(",", -1));
    if (joined.length() > MAX_ID_BYTES
        || given.size() != named.size()
        || given.stream().anyMatch(cursor -> Start.parse(cursor) instanceof Start.Malformed)) {
      throw new Refusal(ErrorCode.BAD_CURSOR, "give one cursor for each topic; " + Start.RULE);
    }
    return given;
  }

  private void moveTo(Topic topic, Cursor at) {
    unserved.remove(topic.name());
    int i = topics.indexOf(topic);
    epochs[i] = at.epoch().renamedFor(topic) + "-";
    cursors[i] = (epochs[i] + at.seq()).getBytes(ISO_8859_1);
  }

  private void putId() {
    if (cursors.length == 0) return;
    wire.put(ID);
    for (int i = 0; i < cursors.length; i++) {
      wire.put(cursors[i]);
      wire.put(i + 1 < cursors.length ? ',' : '\n');
    }
  }

  /**
   * No blank line follows. One would dispatch an empty event, and by the standard that sets the
   * browser's last id to this stream's, which may as yet be none.
   */
  private void putRetry(Retry retry) {
    byte[] line = ("retry: " + retry.drawMillis() + "\n").getBytes(ISO_8859_1);
    beginChunk(line.length);
    wire.put(line);
    endChunk();
  }

  private void beginChunk(int length) {
    if (!chunked) return;
    wire.put(Integer.toHexString(length).getBytes(ISO_8859_1));
    wire.put(LINE_END);
  }

  private void endChunk() {
    if (chunked) wire.put(LINE_END);
  }

  private void close(Retry retry) {
    if (closing) return;
    closing = true;
    putRetry(retry);
    beginChunk(0);
    endChunk();
    leave();
  }
}
