package lantern.edge.port;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpRequest;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import lantern.base.access.Grant;
import lantern.base.access.TokenLimits;
import lantern.base.access.Verdict;
import lantern.base.cluster.Region;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Acks;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Outlet;
import lantern.edge.delivery.Session;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.limits.ClientHeap;
import lantern.edge.port.limits.TopicCount;
import lantern.edge.port.protocol.FrameJson;
import lantern.edge.port.protocol.Query;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.records.ConnectionRecord;
import lantern.edge.port.records.Ending;
import lantern.edge.port.wire.ClientWire;
import lantern.edge.port.wire.Transport;
import lantern.edge.revocation.Pass;
import org.jspecify.annotations.Nullable;

/** What WebSockets and event streams have in common: a session, and a token that runs out. */
abstract class Subscriber extends Client implements Outlet {
  /** An event that takes a second or more on the slowest links in use. */
  private static final int LARGE_EVENT_BYTES = 8 * 1024;

  private static final FrameJson PLEASE_WAIT = FrameJson.askingToWait(Session.PATIENCE_MILLIS);

  private boolean watchesSilence;
  private boolean isMovable;
  private long maxTopics = TokenLimits.UNLIMITED;
  private long expiresAtEpochMillis = Long.MAX_VALUE;

  /** Null until it is admitted, and again once it has been sent away. */
  private @Nullable Session session;

  private @Nullable Pass pass;
  final TopicCount topicCount = new TopicCount(shard.admission.topicsByUser);

  final long openedNanos = System.nanoTime();
  private @Nullable String forwardedFor;
  private @Nullable Ending ending;

  Subscriber(Shard shard, ClientWire wire) {
    super(shard, wire);
  }

  /** Joins the pipeline and writes the HTTP response. */
  abstract void greet(HttpRequest request);

  abstract void begin(HttpRequest request, Query query, Session session) throws Refusal;

  abstract void put(FrameJson json);

  /** Tells the client to come back later, and leaves. */
  abstract void dismiss(ClientAdmission.Reason reason);

  /** Tells the client what is wrong with its request or token, and leaves. */
  abstract void refuse(Refusal refusal);

  final void takeOver(HttpRequest request) {
    Transport.limitUnsentBytes(wire.channel());
    greet(request);
    forwardedFor = ConnectionRecord.forwardedFor(request);
    Optional<ClientAdmission.Reason> bar = shard.admission.barToReading();
    if (bar.isPresent()) {
      dismiss(bar.get());
      return;
    }
    Session opened = shard.delivery.open(this, System.nanoTime());
    session = opened;
    shard.subscribers.add(this);

    wire.onDrained(this::drained);
    try {
      Query query = Query.of(request.uri());
      isMovable = query.isOn("movable");
      Optional<String> heartbeat = query.single("heartbeat");
      if (heartbeat.isPresent()) setHeartbeat(Query.heartbeatSeconds(heartbeat.get()), opened);
      begin(request, query, opened);
    } catch (Refusal refusal) {
      refuse(refusal);
    }
    wire.flush();
  }

  @Override
  public final Supplier<Acks> witness() {
    return new TcpInfo(wire.channel());
  }

  final FrameJson jsonOf(Frame frame) {
    var json = FrameJson.of(frame);
    if (!(frame instanceof Frame.Reset reset)) return json;
    long waitMillis = shard.reloadTurns.waitMillis(reset, System.nanoTime());
    if (waitMillis == 0) return json;
    String opening = new String(json.opening(), UTF_8) + ",\"wait_ms\":";
    return new FrameJson(opening.getBytes(UTF_8), waitMillis, json.data());
  }

  /**
   * A browser shows nothing of a frame until it has all of it, so a client that watches for silence
   * is told when a long one starts.
   */
  final void announceIfLarge(FrameJson json) {
    if (watchesSilence && json.length() > LARGE_EVENT_BYTES) put(FrameJson.announcing(json));
  }

  final boolean isMovable() {
    return isMovable;
  }

  final void setHeartbeat(int seconds, Session session) {
    watchesSilence = true;
    session.setHeartbeat(seconds);
  }

  /** Empty if it never does. */
  final OptionalLong millisUntilExpiry() {
    if (expiresAtEpochMillis == Long.MAX_VALUE) return OptionalLong.empty();
    return OptionalLong.of(Math.max(0, expiresAtEpochMillis - shard.parts.wallClock().millis()));
  }

  /** False if it has been sent away instead. */
  final boolean admit(Verdict.Accepted token, Session session) {
    if (!takeShare(token)) {
      dismiss(shard.admission.count(ClientAdmission.Reason.CONNECTIONS));
      return false;
    }
    if (user() instanceof String user) session.setUser(user);
    if (user() != null) topicCount.passTo(token.user());
    expireWith(token.grant());
    maxTopics = token.grant().limits().topics();
    Pass earlier = pass;
    pass =
        shard.revocations.guard(
            token.grant().id(),
            session,
            this::judged,
            cause -> revoked(new Verdict.Refused(cause)));
    if (earlier != null) earlier.close();
    return this.session != null;
  }

  /** Its latest token is still being held against revocations. */
  final boolean awaitsJudgement() {
    return pass != null && pass.isWaiting();
  }

  /** That wait is over. */
  void judged() {}

  /** Whether that home is known not to have revoked its latest token. */
  final boolean isClearedBy(Region home) {
    return pass != null && pass.mayGoOnIn(home);
  }

  void revoked(Verdict.Refused why) {
    refuse(Refusal.unauthorized(why));
  }

  /** Its session and its token take the rest of a socket's cost. */
  @Override
  public final int freeBytes() {
    return 512;
  }

  @Override
  public boolean isAtTokensLimit(Topic topic) {
    if (!(topicCount.user() instanceof String user)
        || topicCount.heldByUser() < topicsAllowedWith(topic)) return false;
    shard.staleSockets.noteRefused(this, user, System.nanoTime());
    return true;
  }

  /** The most that its user may follow, this topic included. */
  final long topicsAllowedWith(Topic topic) {
    if (maxTopics == TokenLimits.UNLIMITED || !(topicCount.user() instanceof String user))
      return TokenLimits.UNLIMITED;
    return Math.max(maxTopics, shard.admission.resumable.allowed(user, topic, System.nanoTime()));
  }

  /** Sends something that a living client, or at least its machine, will answer. */
  void askForSignOfLife() {
    if (session != null && session.waitingRequests() == 0) session.say(new Frame.Ping());
  }

  /** How long a question may wait behind what it has been sent, in buffers that we cannot see. */
  long backlogNanos() {
    return 0;
  }

  /** Whether it has given no sign of life since it was asked for one. */
  boolean hasVanishedSince(long askedNanos) {
    return Transport.hasAcknowledgedNothingFor(System.nanoTime() - askedNanos, wire.channel());
  }

  @Override
  public boolean tryTakeSubscription(Topic topic) {
    String project = topic.project();
    if (!shard.admission.subscriptions.tryTake(user(), project, 1)) {
      shard.admission.meters.refusals.add(project, "subscriptions", 1, System.nanoTime());
      return false;
    }
    if (tryTakeHeap(project, ClientHeap.SUBSCRIPTION_BYTES)) {
      // Another thread may have given its user the last since the limit was looked at.
      if (topicCount.tryAdd(topicsAllowedWith(topic))) {
        if (topicCount.user() instanceof String user)
          shard.admission.resumable.noteTaken(user, Math.min(topicCount.heldByUser(), maxTopics));
        return true;
      }
      shard.admission.heap.giveBack(user(), project, ClientHeap.SUBSCRIPTION_BYTES);
    }
    shard.admission.subscriptions.giveBack(user(), project, 1);
    return false;
  }

  @Override
  public void giveBackSubscription(Topic topic) {
    topicCount.remove();
    shard.admission.subscriptions.giveBack(user(), topic.project(), 1);
    shard.admission.heap.giveBack(user(), topic.project(), ClientHeap.SUBSCRIPTION_BYTES);
  }

  @Override
  public @Nullable Runnable tryTakeFeed(Topic topic) {
    return tryKeepPastClose(topic, ClientHeap.feedBytes(topic));
  }

  /** Null if there is no room. The result gives it back, and does not keep the connection. */
  public final @Nullable Runnable tryKeepPastClose(Topic topic, int bytes) {
    ClientHeap heap = shard.admission.heap;
    String user = user();
    if (!tryTakeHeap(topic.project(), bytes)) return null;
    return () -> heap.giveBack(user, topic.project(), bytes);
  }

  private boolean tryTakeHeap(String project, int bytes) {
    if (shard.admission.heap.tryTake(user(), project, bytes)) return true;
    shard.admission.meters.refusals.add(project, "client_bytes", 1, System.nanoTime());
    return false;
  }

  @Override
  public void timeLiveEvents(long waitedNanos, long events) {
    shard.admission.meters.delivery.add(waitedNanos, events);
  }

  @Override
  public boolean hasRoom() {
    return wire.hasRoom();
  }

  @Override
  public boolean hasRoomFor(byte[] data) {
    return wire.hasRoom() && wire.hasRoomFor(data);
  }

  @Override
  public long sentBytes() {
    return wire.sentBytes();
  }

  @Override
  public long arrivedBytes() {
    return Transport.acknowledgedBytes(wire.channel()).orElse(wire.sentBytes());
  }

  @Override
  public boolean isEmpty() {
    return wire.isEmpty();
  }

  @Override
  public boolean flush() {
    if (watchesSilence && session != null && session.asksForPatience() && !wire.isEmpty())
      put(PLEASE_WAIT);
    return wire.flushSoon();
  }

  void drained() {
    if (session != null) session.resume();
  }

  final @Nullable Session session() {
    return session;
  }

  /** Ends delivery and hangs up, after whatever the caller has put on the wire. */
  final void leave() {
    closeSession();
    hangUp();
  }

  @Override
  final void closed() {
    closeSession();
    shard.subscribers.remove(this);
    shard.staleSockets.forget(this);
  }

  /** Has the client rejected when the grant runs out, unless another replaces it first. */
  private void expireWith(Grant grant) {
    expiresAtEpochMillis = grant.expiresAtEpochMillis();
    shard.subscribers.noteExpiry(expiresAtEpochMillis);
  }

  final long expiresAtEpochMillis() {
    return expiresAtEpochMillis;
  }

  /** Says why it is about to end. Only the first reason counts. */
  final void noteEnding(Ending why) {
    if (ending == null) ending = why;
  }

  /** With that topic, or all. Null once its session is over. */
  final @Nullable ConnectionRecord toRecord(@Nullable Topic only, @Nullable Ending why) {
    if (session == null) return null;
    return new ConnectionRecord(
        user(),
        wire.channel().remoteAddress(),
        forwardedFor,
        this instanceof WebSocket,
        openedNanos,
        System.nanoTime(),
        session.report(only),
        why);
  }

  void closeSession() {
    var last = toRecord(null, ending == null ? Ending.DISCONNECTED : ending);
    if (last != null) shard.ended.add(last);
    if (pass != null) pass.close();
    if (session != null) session.close();
    session = null;
  }

  static Refusal forbidden(Topic topic) {
    return new Refusal(ErrorCode.FORBIDDEN, "the token's subscribe patterns do not cover " + topic);
  }

  static Refusal homeNotHeard() {
    return new Refusal(
        ErrorCode.NOT_READY,
        "that home is not yet heard here, or no replica that keeps the topic is reached; retry");
  }
}
