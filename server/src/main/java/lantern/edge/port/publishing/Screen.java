package lantern.edge.port.publishing;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import lantern.base.access.Access;
import lantern.base.cluster.Region;
import lantern.base.fairness.RecentUse;
import lantern.edge.delivery.ErrorCode;
import lantern.edge.port.limits.ClientAdmission;
import lantern.edge.port.limits.Turnstile;
import lantern.edge.port.limits.Turnstile.Toll;
import lantern.edge.port.protocol.FirstBytes;
import lantern.edge.port.protocol.HttpReply;
import lantern.edge.port.protocol.Opening;
import lantern.edge.port.protocol.Refusal;
import lantern.edge.port.wire.Newcomer;

/**
 * Looks at each socket as it is accepted. Once the {@link Turnstile}'s budget is spent, those of
 * the projects that connect most are refused on the spot. That keeps the kernel's backlog moving,
 * since returning subscribers wait there too. It belongs to the accepting thread.
 */
public final class Screen {
  /** Where a socket goes next. */
  public enum Verdict {
    /** It has been closed. */
    NOWHERE,
    PUBLISHERS,
    VIEWERS,
    ANY_SHARD
  }

  private static final AttributeKey<Boolean> STALE = AttributeKey.valueOf("stale");

  /** After a shorter wait in the backlog, a client has not given up, but only finished sending. */
  private static final long BRIEF_NANOS = MILLISECONDS.toNanos(200);

  /** After a crowd, TCP goes on resending what the full backlog dropped, for clients long gone. */
  private static final long STRAGGLERS_NANOS = MILLISECONDS.toNanos(30_000);

  /** A project that has opened no more sockets than this in about a second is never refused. */
  private static final int FEW_SOCKETS = 16;

  public static final int PEEK_BYTES = 16 << 10;
  private static final byte[] REFUSAL = PublishReplies.TURNED_AWAY.asLastOnItsConnection();

  /** A proxy tries its next server after this. */
  private static final byte[] ELSEWHERE =
      HttpReply.of(new Refusal(ErrorCode.NOT_READY, ClientAdmission.Reason.HANDSHAKES.advice))
          .asLastOnItsConnection();

  private static final String EVENT_STREAM_HEADERS =
      "content-type: text/event-stream\r\ncache-control: no-store\r\n";

  private static final String PUBLISH = "POST /v1/publish ";
  private static final String BEARER = ": Bearer ";

  /** Anyone can name a project, so those who have not shown that it is theirs count apart. */
  private record Claim(String project, boolean isProven) {}

  private final Access access;
  private final ClientAdmission admission;
  private final Turnstile turnstile;
  private final List<Region> homes;
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(PEEK_BYTES);
  private final RecentUse<Claim> sockets =
      new RecentUse<>(MILLISECONDS.toNanos(500), System.nanoTime());

  private long stragglersUntilNanos = System.nanoTime();

  public Screen(ClientAdmission admission, Access access, List<Region> homes) {
    this.access = access;
    this.admission = admission;
    this.turnstile = admission.turnstile;
    this.homes = homes;
  }

  /** The socket may stay, but its first request has waited among a crowd and is to be refused. */
  public static boolean isStale(Channel channel) {
    return channel.hasAttr(STALE);
  }

  public Verdict judge(Channel channel, long nowNanos) {
    var newcomer = Newcomer.of(channel);
    boolean isLate = newcomer.waitedNanos() > BRIEF_NANOS;
    if (turnstile.isSpent(nowNanos)) stragglersUntilNanos = nowNanos + STRAGGLERS_NANOS;
    if (newcomer.hasLeft() && (isLate || nowNanos - stragglersUntilNanos < 0)) {
      turnstile.charge(Toll.TURNED_AWAY, nowNanos);
      refuse(channel, scratch);
      Newcomer.close(channel);
      return Verdict.NOWHERE;
    }
    String start = Newcomer.peek(channel, scratch);
    boolean isPublisher = start.startsWith(PUBLISH);
    boolean isOverBudget = isPublisher && isOfTheCrowd(start, nowNanos);
    if (isOverBudget && turnstile.isCrowded(nowNanos)) {
      turnstile.charge(Toll.TURNED_AWAY, nowNanos);
      admission.count(ClientAdmission.Reason.HANDSHAKES);
      admission.publishRequests.add(ErrorCode.OVERLOADED, 1);
      Newcomer.answer(channel, REFUSAL, scratch);
      Newcomer.close(channel);
      return Verdict.NOWHERE;
    }
    if (!start.startsWith("GET ")) turnstile.charge(Toll.SERVED, nowNanos);
    if (isOverBudget && isLate) channel.attr(STALE).set(true);
    if (isPublisher) return Verdict.PUBLISHERS;
    return FirstBytes.areOfAViewer(start) ? Verdict.VIEWERS : Verdict.ANY_SHARD;
  }

  /** Before closing a socket unread. If its input has ended, it may only have finished sending. */
  public static void refuse(Channel channel, ByteBuffer scratch) {
    String start = Newcomer.peek(channel, scratch);
    if (start.startsWith(PUBLISH)) Newcomer.answer(channel, REFUSAL, scratch);
    else if (isBareEventStream(start)) Newcomer.answer(channel, emptyStream(), scratch);
    else if (start.startsWith("GET ")) Newcomer.answer(channel, ELSEWHERE, scratch);
  }

  /** No proxy has asked for a 503, which would make a browser give the stream up for good. */
  private static boolean isBareEventStream(String request) {
    return request.startsWith(FirstBytes.EVENT_STREAM)
        && !request.toLowerCase(Locale.ROOT).contains("\nlantern-refusal: 503");
  }

  private static byte[] emptyStream() {
    String retry = "retry: " + ThreadLocalRandom.current().nextInt(300, 1000) + "\n";
    return new HttpReply(200, EVENT_STREAM_HEADERS, retry.getBytes(US_ASCII))
        .asLastOnItsConnection();
  }

  /**
   * It opens nearly as many sockets as any, or so many that the budget would not do if all were
   * held to its number.
   */
  private boolean isOfTheCrowd(String request, long nowNanos) {
    var opening = Opening.of(request, homes);
    var claim = new Claim(opening == null ? "" : opening.party().project(), isProven(request));
    sockets.advanceTo(nowNanos);
    sockets.add(claim, 1);
    long own = sockets.of(claim);
    if (own <= FEW_SOCKETS || !turnstile.isSpent(nowNanos)) return false;
    return 2 * own > sockets.most() || sockets.totalIfHeldTo(own) > turnstile.sparedSockets();
  }

  /** Checking a signature here would cost more than the socket, so only known tokens count. */
  private boolean isProven(String request) {
    int at = request.indexOf(BEARER);
    int end = at < 0 ? -1 : request.indexOf('\r', at);
    if (end < 0) return false;
    var grant = access.recall(request.substring(at + BEARER.length(), end));
    return grant.isPresent()
        && Opening.firstTopic(request).filter(grant.get()::mayPublish).isPresent();
  }
}
