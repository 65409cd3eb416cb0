package lantern.delivery;

import java.util.OptionalLong;
import lantern.cluster.Region;
import lantern.topic.Freshness.Standing;

/** How current this thread's feeds of one home are. */
final class HomeStanding {
  private static final long LAGGING_AFTER_MILLIS = 1000;

  final Region region;

  /** Read before the inbox was last emptied, so every feed has the events that it covers. */
  Standing standing;

  private Frame.State state = Frame.State.LAGGING;

  HomeStanding(Region region, Standing standing) {
    this.region = region;
    this.standing = standing;
  }

  /** Returns whether that is bad news which subscribers have not had. */
  boolean adopt(Standing latest, long nowNanos) {
    standing = latest;
    Frame.State before = state;
    state = status(asOfNanos(), nowNanos).state();
    return state != before && state != Frame.State.LIVE;
  }

  /** A gateway that has just moved to a replica further behind gets its new heads from there. */
  void fallBackTo(Standing latest) {
    if (asOfNanos().isEmpty()) return;
    long heldNanos = asOfNanos().getAsLong();
    if (latest.asOfNanos().orElse(heldNanos - 1) - heldNanos < 0) standing = latest;
  }

  /** As of the last tick. */
  boolean isLive() {
    return state == Frame.State.LIVE;
  }

  /** A moment before which the feeds lack nothing. Empty if the home has never been heard. */
  OptionalLong asOfNanos() {
    return standing.asOfNanos();
  }

  /** The status of a connection that lacks nothing from before that moment, if there is one. */
  Frame.Status status(OptionalLong completeAsOfNanos, long nowNanos) {
    var lagMillis = OptionalLong.empty();
    var told = Frame.State.LAGGING;
    if (completeAsOfNanos.isPresent()) {
      long millis = Math.ceilDiv(Math.max(0, nowNanos - completeAsOfNanos.getAsLong()), 1_000_000);
      lagMillis = OptionalLong.of(millis);
      if (millis <= LAGGING_AFTER_MILLIS) told = Frame.State.LIVE;
    }
    return new Frame.Status(region, standing.cutOff() ? Frame.State.CUT_OFF : told, lagMillis);
  }
}
