package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;
import lantern.base.cluster.Region;
import lantern.base.topic.Freshness.Standing;
import org.jspecify.annotations.Nullable;

/** How current this thread's feeds of one home are. */
final class HomeStanding {
  static final long LAGGING_AFTER_MILLIS = 1000;

  /** A lag that hovers near the limit would otherwise have every connection told of each flip. */
  private static final long LIVE_AGAIN_UNDER_MILLIS = 500;

  /** A far home's lag may never get that low, so it is also enough to stay within the limit. */
  private static final long LIVE_AGAIN_AFTER_NANOS = SECONDS.toNanos(3);

  /** A lag that is over this, and has fallen by a quarter of it, is a backlog on its way in. */
  private static final long BACKLOG_MILLIS = 2 * LAGGING_AFTER_MILLIS;

  final Region region;

  /** Read before the inbox was last emptied, so every feed has the events that it covers. */
  Standing standing;

  private Frame.State state = Frame.State.LAGGING;
  private boolean isRecovering;
  private long overLimitAtNanos;
  private long worstLagMillis;
  private boolean wasCutOff;
  private boolean isCatchingUp;

  HomeStanding(Region region, Standing standing) {
    this.region = region;
    this.standing = standing;
  }

  /** Returns whether that is bad news which subscribers have not had. */
  boolean adopt(Standing latest, long nowNanos) {
    standing = latest;
    Frame.State before = state;
    long lagMillis = lagMillis(asOfNanos(), nowNanos).orElse(Long.MAX_VALUE);
    if (lagMillis > LAGGING_AFTER_MILLIS) {
      isRecovering = true;
      overLimitAtNanos = nowNanos;
    } else if (lagMillis < LIVE_AGAIN_UNDER_MILLIS
        || nowNanos - overLimitAtNanos >= LIVE_AGAIN_AFTER_NANOS) {
      isRecovering = false;
    }
    boolean hasBacklog = lagMillis > BACKLOG_MILLIS && asOfNanos().isPresent();
    worstLagMillis = hasBacklog ? Math.max(worstLagMillis, lagMillis) : 0;
    // The lag is the stalest lane's, so after a cut it falls only well after the flood has begun.
    wasCutOff = hasBacklog && (wasCutOff || latest.cutOff());
    isCatchingUp =
        (wasCutOff && !latest.cutOff()) || lagMillis < worstLagMillis - BACKLOG_MILLIS / 4;
    state = status(asOfNanos(), before, nowNanos).state();
    return state != before && state != Frame.State.LIVE;
  }

  /** A gateway that has just moved to a replica further behind gets its new heads from there. */
  void fallBackTo(Standing latest) {
    if (asOfNanos().isEmpty()) return;
    long heldNanos = asOfNanos().getAsLong();
    if (latest.asOfNanos().orElse(heldNanos - 1) - heldNanos < 0) standing = latest;
  }

  /** Whether the events that now arrive are seconds old, with more right behind them. */
  boolean isCatchingUp() {
    return isCatchingUp;
  }

  /** That of a connection with no backlog of its own, as of the last tick. */
  Frame.State state() {
    return state;
  }

  /** A moment before which the feeds lack nothing. Empty if the home has never been heard. */
  OptionalLong asOfNanos() {
    return standing.asOfNanos();
  }

  /**
   * The status of a connection that lacks nothing from before that moment, if there is one.
   *
   * @param told what it was last told
   */
  Frame.Status status(OptionalLong completeAsOfNanos, Frame.@Nullable State told, long nowNanos) {
    var lagMillis = lagMillis(completeAsOfNanos, nowNanos);
    long millis = lagMillis.orElse(Long.MAX_VALUE);
    boolean staysLagging =
        told == Frame.State.LAGGING && isRecovering && millis >= LIVE_AGAIN_UNDER_MILLIS;
    var byLag = Frame.State.of(standing.cutOff(), lagMillis);
    boolean isHeld = staysLagging && byLag == Frame.State.LIVE;
    return new Frame.Status(region, isHeld ? Frame.State.LAGGING : byLag, lagMillis);
  }

  private static OptionalLong lagMillis(OptionalLong asOfNanos, long nowNanos) {
    if (asOfNanos.isEmpty()) return asOfNanos;
    return OptionalLong.of(Math.ceilDiv(Math.max(0, nowNanos - asOfNanos.getAsLong()), 1_000_000));
  }
}
