package lantern.replication.relay.state;

import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.log.LogId;
import lantern.base.log.RegionRoom;
import lantern.base.log.ReportTimes;
import lantern.base.settings.HomeSettings;
import lantern.replication.history.Lineage;
import lantern.replication.history.Mandates;

/** What the relay asks of, and tells, the part of the replica that writes its own home's lanes. */
public interface HomeLanes {
  /** No leader feeds this home lane here, so its committed entries should come from a neighbour. */
  boolean wantsCatchUp(LaneId lane);

  /** This replica is the lane's leader. */
  boolean leads(LaneId lane);

  /** The neighbour holds another history of this home lane, so nothing is copied from it. */
  boolean isRival(LaneId lane, ReplicaId neighbour);

  /**
   * Whether a neighbour's log has had a recovery in which this replica had no part. It may be a
   * drill's, which only a working leader rules out.
   */
  boolean hasBranchedAway(LaneId lane, ReplicaId neighbour);

  /** The same, of a log that holds this entry. */
  boolean branchesAway(LaneId lane, Entry entry);

  /** This replica's copy may be of the wrong history, so no other region is given it. */
  boolean withholds(LaneId lane, long nowNanos);

  /** Whether a neighbour's snapshot, which starts with these entries, may replace the lane. */
  boolean mayInstall(LaneId lane, ReplicaId from, Entry first, Entry configuration);

  /** Whether these include most of the region's voters. */
  boolean areMostVoters(Predicate<ReplicaId> replicas);

  /** Whether the region is known to work without this replica, whose config file lacks it. */
  boolean runsApart();

  /** Whether this replica's log shows that one to be a voter. An empty log shows none. */
  boolean isVoter(ReplicaId replica);

  Mandates mandates();

  /** How long a region that cannot be reached still counts. */
  Duration maxHold();

  /**
   * Whether a snapshot that starts with these entries lacks what a copy of any lane has committed.
   */
  boolean contradicts(Lane copy, Entry first, Entry configuration);

  /** Gives the settings by which a copy of any lane may be sent on, at little cost. */
  Supplier<HomeSettings> settingsIn(Lane copy);

  /** That of what has committed in a copy of any lane. */
  Lineage lineageOf(Lane copy);

  /** Another region holds a mark that is not in this lane. If that is so, the epoch changes. */
  void dispute(LaneId lane, LogId theirs, long nowNanos);

  /**
   * News of another region, by any path. Each home replica needs it about twice a second.
   *
   * @param shown how far the region shows the lane. Only the epoch and the position count.
   */
  void heard(
      Region region, LaneId lane, LogId shown, RegionRoom room, ReportTimes times, long nowNanos);

  /** Some replica of another region shows the lane through this entry, in whatever epoch. */
  void heardOfEpoch(LaneId lane, LogId shown);

  /** The state of the disks of all this region's replicas, whether or not they vote. */
  void noteOwnRoom(RegionRoom room);
}
