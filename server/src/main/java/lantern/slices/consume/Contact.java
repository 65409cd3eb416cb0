package lantern.slices.consume;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.function.ToLongFunction;
import lantern.base.cluster.Region;
import lantern.base.peer.Link;
import lantern.slices.message.Fitness;
import lantern.slices.message.FrameBatcher;
import lantern.slices.message.PartCodec;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;
import org.jspecify.annotations.Nullable;

/** A consumer's link to one replica, and what that replica last said of itself. */
final class Contact {
  /** Several of its reports in a row are missing. */
  private static final long QUIET_NANOS = MILLISECONDS.toNanos(400);

  final Link link;
  final FrameBatcher<SliceRequest> batcher;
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

  /** See {@link Vetting}. */
  boolean hasPassed;

  private SliceReply.Status status = new SliceReply.Status(Fitness.NOT_READY, 0, Map.of());
  private boolean servesShare;

  /** It has been told that it is a spare, and so need speak only when it is asked. */
  private boolean isOnStandby;

  /** When it was last asked while it owed no answer. */
  private long askedAtNanos;

  Contact(Link link, Share share, long nowNanos) {
    this.link = link;
    this.share = share;
    this.batcher = new FrameBatcher<>(link, SliceRequest::writeTo);
    this.dialledAtNanos = nowNanos;
    this.remindAtNanos = nowNanos;
    this.askedAtNanos = nowNanos;
  }

  SliceReply.Status status() {
    return status;
  }

  void take(SliceReply.Status latest) {
    status = latest;
    servesShare = latest.serves(share.lanes());
  }

  void noteAsked(boolean toStandBy, long nowNanos) {
    if (owesNothing()) askedAtNanos = nowNanos;
    isOnStandby = toStandBy;
  }

  /** For how long it has said nothing though it should have. */
  long silenceNanos(long nowNanos) {
    return owesNothing() ? 0 : Math.min(link.silenceNanos(nowNanos), nowNanos - askedAtNanos);
  }

  private boolean owesNothing() {
    return isOnStandby && link.heardAtNanos() - askedAtNanos > 0;
  }

  boolean isAnswering(long nowNanos) {
    return link.isUp() && silenceNanos(nowNanos) < QUIET_NANOS;
  }

  /**
   * Readiness waits on the region's own home, so a share of other homes' lanes does without it. The
   * region reports those lanes as received all the same, and they expire.
   */
  boolean isReady() {
    return hasPassed && servesShare && (!share.hasOwnHome() || takesClients()) && link.isUp();
  }

  boolean isInEpochOf(Contact other) {
    return status.electorate().epoch().equals(other.status.electorate().epoch());
  }

  boolean takesClients() {
    return status.fitness() != Fitness.NOT_READY && status.fitness() != Fitness.FENCED;
  }

  /** Another that is as fresh would be better. */
  boolean isSick() {
    return status.fitness() != Fitness.WELL;
  }

  /** To how many homes it can publish for the consumer. A replica does that for itself. */
  long reach() {
    if (share.consumer().isReplica()) return 0;
    return status.homes().values().stream().filter(SliceReply.Home::canPublish).count();
  }

  SliceReply.Home with(Region home) {
    return status.homes().getOrDefault(home, SliceReply.Home.NEVER_HEARD);
  }

  /** The replica's own lag. Silence adds to it, and a report that queued behind slices does not. */
  long lagNanos(Region home, long nowNanos) {
    return with(home).lagNanos() + silenceNanos(nowNanos);
  }

  /**
   * How much fresher it is than another: its greatest lead on any home, less the other's greatest.
   * A home that neither hears counts only if all are so. Its lags say little more than which
   * replica has been running for longer, and would outweigh any news of the other homes.
   */
  long leadNanos(Contact other, ToLongFunction<Region> otherLagNanos, long nowNanos) {
    boolean isAnyHeard = false;
    for (var home : share.homes()) isAnyHeard |= knows(home) && (hears(home) || other.hears(home));
    long ours = 0;
    long theirs = 0;
    for (var home : share.homes()) {
      if (!knows(home) || (isAnyHeard && !hears(home) && !other.hears(home))) continue;
      long lead = otherLagNanos.applyAsLong(home) - lagNanos(home, nowNanos);
      ours = Math.max(ours, lead);
      theirs = Math.max(theirs, -lead);
    }
    return ours - theirs;
  }

  boolean hasYetToHearAHomeOf(Contact other) {
    return share.homes().stream().anyMatch(home -> other.hasHeard(home) && !hasHeard(home));
  }

  private boolean knows(Region home) {
    return status.homes().containsKey(home);
  }

  private boolean hasHeard(Region home) {
    return with(home).lagNanos() < SliceReply.Home.NEVER_HEARD.lagNanos();
  }

  private boolean hears(Region home) {
    return !with(home).isCutOff() && hasHeard(home);
  }
}
