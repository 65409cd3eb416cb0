package lantern.edge.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.nio.ByteBuffer;
import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.fairness.RecentUse;
import lantern.edge.port.Turnstile.Toll;
import lantern.edge.port.wire.Newcomer;

/**
 * Looks at each socket as it is accepted. Once the {@link Turnstile}'s budget is spent, those of
 * the projects that connect most are refused on the spot. That keeps the kernel's backlog moving,
 * since returning subscribers wait there too. It belongs to the accepting thread.
 */
final class Screen {
  /** Where a socket goes next. */
  enum Verdict {
    /** It has been closed. */
    NOWHERE,
    PUBLISHERS,
    ANY_SHARD
  }

  private static final AttributeKey<Boolean> STALE = AttributeKey.valueOf("stale");

  /** After a shorter wait in the backlog, a client has not given up, but only finished sending. */
  private static final long BRIEF_NANOS = MILLISECONDS.toNanos(200);

  /** After a crowd, TCP goes on resending what the full backlog dropped, for clients long gone. */
  private static final long STRAGGLERS_NANOS = MILLISECONDS.toNanos(30_000);

  /** A project that has opened more sockets than this in about a second is one of the crowd. */
  private static final int FEW_SOCKETS = 16;

  private static final int PEEK_BYTES = 16 << 10;
  private static final byte[] REFUSAL = PublishReplies.TURNED_AWAY.asLastOnItsConnection();

  private final Admission admission;
  private final Turnstile turnstile;
  private final List<Region> homes;
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(PEEK_BYTES);
  private final RecentUse<String> sockets =
      new RecentUse<>(MILLISECONDS.toNanos(500), System.nanoTime());

  private long stragglersUntilNanos = System.nanoTime();

  Screen(Admission admission, List<Region> homes) {
    this.admission = admission;
    this.turnstile = admission.turnstile;
    this.homes = homes;
  }

  /** The socket may stay, but its first request has waited among a crowd and is to be refused. */
  static boolean isStale(Channel channel) {
    return channel.hasAttr(STALE);
  }

  Verdict judge(Channel channel, long nowNanos) {
    var newcomer = Newcomer.of(channel);
    boolean isLate = newcomer.waitedNanos() > BRIEF_NANOS;
    if (turnstile.isSpent(nowNanos)) stragglersUntilNanos = nowNanos + STRAGGLERS_NANOS;
    if (newcomer.hasLeft() && (isLate || nowNanos - stragglersUntilNanos < 0)) {
      turnstile.charge(Toll.TURNED_AWAY, nowNanos);
      Newcomer.close(channel);
      return Verdict.NOWHERE;
    }
    String start = Newcomer.peek(channel, scratch);
    boolean isPublisher = start.startsWith("POST /v1/publish ");
    boolean isOverBudget =
        isPublisher && isOfTheCrowd(start, nowNanos) && turnstile.isSpent(nowNanos);
    if (isOverBudget && turnstile.isCrowded(nowNanos)) {
      turnstile.charge(Toll.TURNED_AWAY, nowNanos);
      admission.count(Admission.Reason.HANDSHAKES);
      Newcomer.answerAndClose(channel, REFUSAL, scratch);
      return Verdict.NOWHERE;
    }
    if (!start.startsWith("GET ")) turnstile.charge(Toll.SERVED, nowNanos);
    if (isOverBudget && isLate) channel.attr(STALE).set(true);
    return isPublisher ? Verdict.PUBLISHERS : Verdict.ANY_SHARD;
  }

  private boolean isOfTheCrowd(String request, long nowNanos) {
    String project = Opening.of(request, homes) instanceof Opening it ? it.party().project() : "";
    sockets.advanceTo(nowNanos);
    sockets.add(project, 1);
    return sockets.of(project) > FEW_SOCKETS;
  }
}
