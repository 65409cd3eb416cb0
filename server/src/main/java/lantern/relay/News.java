package lantern.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;
import lantern.cluster.Region;
import lantern.log.Entry;
import lantern.log.LogId;

/** Gathers the bulletins of one other region from this home's lanes, and tells the home. */
final class News {
  private static final long TELL_EVERY_NANOS = MILLISECONDS.toNanos(400);

  private final Region region;
  private final List<LaneRelay> homeLanes;
  private final HomeLanes home;
  private final LogId[] received;
  private long toldThroughNanos = Long.MIN_VALUE;
  private long tellAtNanos;

  News(Region region, List<LaneRelay> homeLanes, HomeLanes home, long nowNanos) {
    this.region = region;
    this.homeLanes = homeLanes;
    this.home = home;
    this.received = new LogId[homeLanes.size()];
    this.tellAtNanos = nowNanos;
    Arrays.fill(received, Entry.NONE.logId());
  }

  void tend(long nowNanos) {
    if (nowNanos < tellAtNanos) return;
    tellAtNanos = nowNanos + TELL_EVERY_NANOS;
    Bulletin newest = null;
    for (var lane : homeLanes) {
      var bulletin = lane.bulletins().of(region, nowNanos);
      if (bulletin == null) continue;
      var id = lane.supply().id();
      if (bulletin.disputed()) home.dispute(id, bulletin.mark(), nowNanos);
      else received[id.number()] = bulletin.mark();
      if (newest == null || bulletin.atNanos() > newest.atNanos()) newest = bulletin;
    }
    if (newest == null || newest.atNanos() <= toldThroughNanos) return;
    toldThroughNanos = newest.atNanos();
    home.heard(region, new HomeLanes.Progress(received.clone(), newest.room()), nowNanos);
  }
}
