package lantern.slices.consume;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.cluster.Invariants.check;

import java.util.List;
import java.util.OptionalLong;
import lantern.base.cluster.LaneId;
import lantern.base.log.LogId;
import lantern.base.log.Recollection;
import lantern.base.log.Testimony;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.base.topic.Epoch;
import lantern.slices.message.SliceReply;
import lantern.slices.message.SliceRequest;
import org.jspecify.annotations.Nullable;

/** A gateway's position in one lane, from which any replica can resume it, and its lag there. */
final class LanePosition {
  /** An age that another clock has measured is cut by one part in this many, for its drift. */
  private static final int DRIFT = 1000;

  /** Under the time in which a replica must bring its gateway level. */
  private static final long VERDICT_NANOS = SECONDS.toNanos(2);

  final LaneId lane;
  private final Recollection recollection = new Recollection();
  private @Nullable LogId at;
  private long term = Testimony.UNKNOWN_TERM;

  /** By the word of the replica that brought the epoch, which may have been in it for long. */
  private long epochBeganByNanos;

  /** Until then, or until the epoch ends, no head that clients have been given is replaced. */
  private OptionalLong doubtedUntilNanos = OptionalLong.empty();

  /** A replica has another entry at a position that was left. Only the home can end that doubt. */
  private boolean hasParted;

  /** Some position in this epoch has come with a lag. */
  private boolean wasHeardInEpoch;

  /** The newest position that has come, whether or not it has been taken. */
  private @Nullable LogId received;

  /** Positions that have come and are yet to be taken, which restart the lane or take it back. */
  private int setbacks;

  /** All that the home acknowledged before this lies at or before the position. */
  private OptionalLong positionAsOfNanos = OptionalLong.empty();

  /** Heads from before a restart, of which the position says nothing until they are given again. */
  private int staleHeads;

  /** As {@link #positionAsOfNanos}, for the newest position that has come. */
  private OptionalLong receivedAsOfNanos = OptionalLong.empty();

  private volatile OptionalLong asOfNanos = OptionalLong.empty();

  LanePosition(LaneId lane) {
    this.lane = lane;
  }

  /** The taps have all that the home acknowledged before this. Safe on any thread. */
  OptionalLong asOfNanos() {
    return asOfNanos;
  }

  /**
   * How fresh it would be if the client port took all that has come. Replicas are judged by this.
   */
  OptionalLong offeredAsOfNanos() {
    return staleHeads > 0 ? asOfNanos : receivedAsOfNanos;
  }

  Epoch epoch() {
    if (at == null) throw new WireReader.Malformed("a head comes before its lane's position");
    return at.epoch();
  }

  /** Starts on another replica. What came from the last one and was not taken is lost. */
  SliceRequest.Follow follow(long nowNanos) {
    received = at;
    receivedAsOfNanos = asOfNanos;
    setbacks = 0;
    if (at == null) return new SliceRequest.Follow(lane, null, 0, false);
    return new SliceRequest.Follow(lane, at, nowNanos - epochBeganByNanos, !wasHeardInEpoch);
  }

  void receive(SliceReply.Position position, Link from) {
    if (isSetback(position, received)) setbacks++;
    received = position.at();
    if (position.asOfNanos().isPresent()) {
      receivedAsOfNanos = OptionalLong.of(from.toLocalNanos(position.asOfNanos().getAsLong()));
    }
  }

  /** If not, a head that comes now is in the epoch of the position, and not from before it. */
  boolean awaitsSetback() {
    return setbacks > 0;
  }

  void countStaleHeads(int more) {
    staleHeads += more;
    check(staleHeads >= 0, "a stale head is counted before it is replaced");
  }

  /** Call it once the taps have what came before the position. */
  void take(SliceReply.Position position, Link from, long nowNanos) {
    var next = position.at();
    boolean isNewEpoch = at == null || !at.epoch().equals(next.epoch());
    if (isNewEpoch && !position.isRestart()) {
      throw new WireReader.Malformed("a lane's epoch changes with no restart");
    }
    if (isNewEpoch) epochBeganByNanos = nowNanos - position.epochAgeNanos() / DRIFT * (DRIFT - 1);
    boolean isSetback = isSetback(position, at);
    if (isSetback) {
      setbacks--;
      if (at != null) remember(at, next);
    }
    // A replica does not know the term of the position that the gateway came with.
    if (!next.equals(at) || term == Testimony.UNKNOWN_TERM) term = position.term();
    if (position.asOfNanos().isPresent()) {
      long nanos = from.toLocalNanos(position.asOfNanos().getAsLong());
      // A new source may know only an old time for a position that the last one had dated.
      if (isSetback || nanos - positionAsOfNanos.orElse(nanos) >= 0)
        positionAsOfNanos = OptionalLong.of(nanos);
    } else if (isNewEpoch || (at != null && next.position() < at.position())) {
      positionAsOfNanos = OptionalLong.empty();
    }
    wasHeardInEpoch = position.asOfNanos().isPresent() || (wasHeardInEpoch && !isNewEpoch);
    at = next;
    asOfNanos = staleHeads == 0 ? positionAsOfNanos : earlier(asOfNanos, positionAsOfNanos);
  }

  /**
   * Call it before a restart is taken. One into another term of the same epoch may cross a
   * rollback, so the home is given the time to judge the position that is left.
   */
  void noteRestart(SliceReply.Position restart, long nowNanos) {
    boolean isSameEpoch = at != null && at.epoch().equals(restart.at().epoch());
    hasParted = isSameEpoch && (hasParted || restart.hasParted());
    boolean mayCrossARollback = hasParted || (isSameEpoch && term != restart.term());
    doubtedUntilNanos =
        mayCrossARollback ? OptionalLong.of(nowNanos + VERDICT_NANOS) : OptionalLong.empty();
  }

  boolean isDoubted() {
    return doubtedUntilNanos.isPresent();
  }

  void reviewDoubt(long nowNanos) {
    var reachedNanos = hasParted ? positionAsOfNanos : OptionalLong.of(nowNanos);
    if (doubtedUntilNanos.isEmpty() || reachedNanos.isEmpty()) return;
    if (reachedNanos.getAsLong() - doubtedUntilNanos.getAsLong() < 0) return;
    doubtedUntilNanos = OptionalLong.empty();
    hasParted = false;
  }

  /** Nothing says that the next position follows from the one that is left. */
  private void remember(LogId left, LogId next) {
    recollection.add(new Testimony.Saw(left, term));
    // A stray folder can show an epoch that the home was never in.
    if (wasHeardInEpoch && !left.epoch().equals(next.epoch())) {
      recollection.add(new Testimony.SawSwitch(left.epoch(), term, next));
    }
  }

  List<Testimony> testimonyDue(long nowNanos) {
    return at == null ? List.of() : recollection.due(at.epoch(), positionAsOfNanos, nowNanos);
  }

  private static boolean isSetback(SliceReply.Position position, @Nullable LogId before) {
    return position.isRestart() || (before != null && position.at().position() < before.position());
  }

  /** Empty stands for "never", which is earlier than any time. */
  static OptionalLong earlier(OptionalLong one, OptionalLong other) {
    if (one.isEmpty() || other.isEmpty()) return OptionalLong.empty();
    return one.getAsLong() - other.getAsLong() < 0 ? one : other;
  }
}
