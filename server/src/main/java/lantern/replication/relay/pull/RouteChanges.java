package lantern.replication.relay.pull;

import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.replication.relay.pull.RoutePolicy.Reason;
import lantern.replication.relay.state.RelayCounters;
import org.jspecify.annotations.Nullable;

/** Logs and counts each change of a lane's parent, once the new one has accepted. */
final class RouteChanges {
  private static final System.Logger LOG = System.getLogger(RouteChanges.class.getName());

  private final LaneId lane;
  private final RelayCounters tally;
  private @Nullable Region parent;
  private Reason reason = Reason.GONE;

  RouteChanges(LaneId lane, RelayCounters tally) {
    this.lane = lane;
    this.tally = tally;
  }

  /** Why the lane last left a parent. */
  Reason reason() {
    return reason;
  }

  void leaving(Reason reason) {
    this.reason = reason;
  }

  void acceptedBy(Region region) {
    if (parent != null && !region.equals(parent)) {
      tally.routeChanged();
      LOG.log(
          System.Logger.Level.INFO,
          "lane {0} now comes from {1}, not {2}: {3}",
          lane,
          region,
          parent,
          reason.text);
    }
    parent = region;
  }
}
