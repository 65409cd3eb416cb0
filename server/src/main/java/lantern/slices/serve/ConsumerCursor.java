package lantern.slices.serve;

import java.util.Objects;
import java.util.Optional;
import lantern.base.batch.AppliedLane;
import lantern.base.cluster.LaneId;
import lantern.base.log.Entry;
import lantern.base.log.LogId;
import lantern.base.log.Testimony;
import lantern.base.peer.WireReader;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;
import org.jspecify.annotations.Nullable;

/** A gateway's position in one lane, as its replica keeps it. */
final class ConsumerCursor {
  final Downstream gateway;

  /** How many of the lane's topics are in its filter. */
  int topics;

  /** Its filter is whole, so its position may advance. */
  private boolean isFollowing;

  /** Slices of the entries through here have been sent. Null until it has a position. */
  private @Nullable LogId at;

  private long term = Testimony.UNKNOWN_TERM;

  /** The epoch of {@link #at} had begun by then. */
  private long epochBeganByNanos;

  /** See {@link SliceRequest.Follow}. */
  private boolean isUnheard;

  /** It cannot be sent all that follows its position. */
  private boolean isLost;

  /** The position that it came with. */
  private @Nullable LogId brought;

  private long broughtAtNanos;

  /** Another entry has been found here in the place of that one. */
  private boolean hasParted;

  private SliceReply.@Nullable Position told;

  ConsumerCursor(Downstream gateway) {
    this.gateway = gateway;
  }

  void follow(SliceRequest.Follow request, long nowNanos) {
    if (isFollowing) throw new WireReader.Malformed("a lane is followed twice");
    isFollowing = true;
    at = brought = request.after();
    broughtAtNanos = nowNanos;
    isUnheard = request.isUnheard();
    epochBeganByNanos = nowNanos - request.epochAgeNanos();
  }

  void countTopics(int more) {
    topics += more;
    gateway.topics += more;
  }

  boolean isFollowing() {
    return isFollowing;
  }

  /**
   * With no topic it needs no entries. But the position that it came with may show a rollback, so
   * it first takes the entry that follows that one.
   */
  boolean maySkip() {
    return topics == 0 && !Objects.equals(at, brought);
  }

  void lose() {
    isLost = true;
  }

  /** Its position is in this log's epoch, but is not this log's entry. */
  void part() {
    isLost = true;
    hasParted |= at != null && at.equals(brought);
  }

  /**
   * An entry that was committed in the tip's epoch, and that the home now lacks. A replica that is
   * merely behind cannot tell, until it has heard the home since the gateway came. An expired entry
   * is left out, since the leader could no longer check it.
   */
  Optional<LogId> entryThatIsLost(AppliedLane.Tip tip, Watermarks marks) {
    return Optional.ofNullable(brought)
        .filter(it -> it.epoch().equals(tip.id().epoch()) && it.position() > tip.expiredThrough())
        .filter(it -> hasParted || it.position() > tip.id().position())
        .filter(_ -> marks.asOfNanos(tip.id()).orElse(broughtAtNanos) - broughtAtNanos > 0);
  }

  /** Its position, if that is in this entry's epoch and may advance. */
  @Nullable LogId positionIn(LogId epochOf) {
    return isFollowing && !isLost && at != null && at.epoch().equals(epochOf.epoch()) ? at : null;
  }

  /** Whether this is the entry that it needs next. The chain hash proves that it is. */
  boolean isJustBefore(Entry entry) {
    return at != null
        && at.position() + 1 == entry.position()
        && at.chain() == entry.previousChain()
        && at.epoch().equals(entry.epoch());
  }

  void moveTo(LogId position, long itsTerm) {
    at = position;
    term = itsTerm;
  }

  /**
   * Restarts it at the tip if its own position is of no use here. The gateway then asks for its
   * heads again.
   *
   * <p>A replica that is behind, or is fetching a lane again, may be in an older epoch, and dates
   * may be wrong. So a gateway is taken to another epoch only by a replica that has heard the home
   * since the gateway's own began. Dates decide only if the home was never heard in that one.
   */
  void restartIfLost(LaneId lane, AppliedLane.Tip tip, Watermarks marks, long nowNanos) {
    if (!isFollowing) return;
    if (at != null && at.epoch().equals(tip.id().epoch())) {
      if (at.position() == tip.id().position() && !at.equals(tip.id())) part();
      if (!isLost && at.position() >= tip.expiredThrough()) return;
    } else if (at == null
        || (isUnheard && tip.id().epoch().isLikelyLaterThan(at.epoch()))
        || marks.asOfNanos(tip.id()).orElse(epochBeganByNanos) - epochBeganByNanos > 0) {
      epochBeganByNanos = tip.epochBeganByNanos();
      isUnheard = false;
    } else {
      return;
    }
    boolean isContradicted = hasParted && Objects.equals(at, brought);
    isLost = false;
    at = tip.id();
    term = tip.term();
    told =
        new SliceReply.Position(
            lane,
            at,
            marks.asOfNanos(at),
            true,
            Math.max(0, nowNanos - tip.epochBeganByNanos()),
            term,
            isContradicted);
    gateway.send(told, nowNanos);
  }

  /** Sends its position and lag, if they have changed. */
  void tell(LaneId lane, Watermarks marks, long nowNanos) {
    if (!isFollowing || isLost || at == null) return;
    var position = new SliceReply.Position(lane, at, marks.asOfNanos(at), false, 0, term, false);
    if (!position.equals(told)) gateway.send(position, nowNanos);
    told = position;
  }
}
