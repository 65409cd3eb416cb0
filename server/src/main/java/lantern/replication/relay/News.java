package lantern.replication.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.log.RegionRoom;
import lantern.replication.relay.message.Bulletin;
import lantern.replication.relay.state.HomeLanes;

/** Tells the home what one other region's bulletins say of each of the home's lanes. */
final class News {
  private static final long TELL_EVERY_NANOS = MILLISECONDS.toNanos(400);

  private final Region region;
  private final List<LaneRelay> homeLanes;
  private final HomeLanes home;

  /** By the lane's number, the time of the last bulletin that the home was told of. */
  private final long[] toldThroughNanos;

  private long tellAtNanos;

  News(Region region, List<LaneRelay> homeLanes, HomeLanes home, long nowNanos) {
    this.region = region;
    this.homeLanes = homeLanes;
    this.home = home;
    this.toldThroughNanos = new long[homeLanes.size()];
    this.tellAtNanos = nowNanos;
    Arrays.fill(toldThroughNanos, Long.MIN_VALUE);
  }

  void tick(long nowNanos) {
    if (nowNanos < tellAtNanos) return;
    tellAtNanos = nowNanos + TELL_EVERY_NANOS;
    for (var lane : homeLanes) {
      var bulletin = lane.bulletins().of(region, nowNanos);
      if (bulletin == null) continue;
      var id = lane.localLane().id();
      if (bulletin.disputed()) home.dispute(id, bulletin.mark(), nowNanos);
      if (isOutrankedOnAnyLane(bulletin, nowNanos)) continue;
      if (bulletin.atNanos() <= toldThroughNanos[id.number()]) continue;
      toldThroughNanos[id.number()] = bulletin.atNanos();
      var shown = lane.localLane().inPresentEpoch(bulletin.shownMark(), bulletin.atNanos());
      home.heardOfEpoch(id, shown);
      home.heard(region, id, shown, roomOf(bulletin), bulletin.times(), nowNanos);
    }
  }

  /** One disk never ends another home's hold, even if it is all that its region has. */
  private static RegionRoom roomOf(Bulletin bulletin) {
    var room = bulletin.room();
    return new RegionRoom(room.mostAreShort() && bulletin.side().size() > 1, room.cannotStore());
  }

  /**
   * If all who keep a lane are on the smaller side of a split, their puller has no rival. Yet the
   * other side's subscribers see nothing of that lane, so its marks must not count.
   */
  private boolean isOutrankedOnAnyLane(Bulletin bulletin, long nowNanos) {
    return homeLanes.stream().anyMatch(lane -> lane.bulletins().outranks(bulletin, nowNanos));
  }
}
