package lantern.slices;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.function.ToLongFunction;
import lantern.base.cluster.Region;
import lantern.base.peer.Link;
import org.jspecify.annotations.Nullable;

/** A taker's link to one replica, and what that replica last said of itself. */
final class Contact {
  /** Several of its reports in a row are missing. */
  private static final long QUIET_NANOS = MILLISECONDS.toNanos(400);

  final Link link;
  final FrameBatcher<Request> batcher;
  final PartCodec parts = new PartCodec();
  final long dialledAtNanos;
  private final Share share;

  /** When it is next due to be told whether it is in use. */
  long remindAtNanos;

  /** Publishes that it has yet to answer. */
  int publishes;

  /**
   * Why it was left, if it was. Such a link is kept only for those answers, so that no two streams
   * ever share one.
   */
  Failover.@Nullable Reason leftFor;

  private Reply.Status status = new Reply.Status(Fitness.NOT_READY, 0, Map.of());
  private boolean servesShare;

  Contact(Link link, Share share, long nowNanos) {
    this.link = link;
    this.share = share;
    this.batcher = new FrameBatcher<>(link, Request::writeTo);
    this.dialledAtNanos = nowNanos;
    this.remindAtNanos = nowNanos;
  }

  Reply.Status status() {
    return status;
  }

  void take(Reply.Status latest) {
    status = latest;
    servesShare = latest.serves(share.lanes());
  }

  boolean isAnswering(long nowNanos) {
    return link.isUp() && link.silenceNanos(nowNanos) < QUIET_NANOS;
  }

  /** Neighbours do not wait for each other to be ready, or none would ever be. */
  boolean isReady() {
    boolean isFit = share.taker().isReplica() || status.fitness() != Fitness.NOT_READY;
    return servesShare && isFit && link.isUp();
  }

  boolean isSick() {
    return status.fitness() == Fitness.SICK;
  }

  /** To how many homes it can publish for the taker. A replica does that for itself. */
  long reach() {
    if (share.taker().isReplica()) return 0;
    return status.homes().values().stream().filter(Reply.Home::canPublish).count();
  }

  Reply.Home with(Region home) {
    return status.homes().getOrDefault(home, Reply.Home.NEVER_HEARD);
  }

  /** The replica's own lag. Silence adds to it, and a report that queued behind slices does not. */
  long lagNanos(Region home, long nowNanos) {
    return with(home).lagNanos() + link.silenceNanos(nowNanos);
  }

  /** How much fresher it is than that: its greatest lead on any home, less the other's greatest. */
  long leadNanos(ToLongFunction<Region> otherLagNanos, long nowNanos) {
    long ours = 0;
    long theirs = 0;
    for (var home : share.homes()) {
      if (!status.homes().containsKey(home)) continue;
      long lead = otherLagNanos.applyAsLong(home) - lagNanos(home, nowNanos);
      ours = Math.max(ours, lead);
      theirs = Math.max(theirs, -lead);
    }
    return ours - theirs;
  }
}
