package lantern.replication.consensus;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.log.Lane;
import lantern.replication.history.Lineage;
import lantern.replication.history.Mandate;
import lantern.replication.history.Mandates;
import lantern.replication.history.ShownLife;

/**
 * Holds a home replica's word against the voters that this replica's copy of the lane gives that
 * home. The config file alone would not do, since a growing home has fewer voters than are listed.
 * A replica that keeps no lane of the home goes by {@link ReportedVoters}.
 */
final class Electorates implements Mandates {
  private static final System.Logger LOG = System.getLogger(Electorates.class.getName());

  /** A mandate must fit a datagram, beside the message that it comes with. */
  private static final int LANDMARKS_SHOWN = 5;

  private final GroupContext host;
  private final Topology topology;
  private final List<Group> groups;
  private final Map<LaneId, Lane> lanes = new HashMap<>();
  private final ReportedVoters reported;
  private final Set<ReplicaId> warnedOf = new HashSet<>();

  /**
   * @param lanes every lane that the region keeps
   */
  Electorates(GroupContext host, List<Group> groups, List<Lane> lanes) {
    this.host = host;
    this.topology = host.topology;
    this.groups = groups;
    this.reported = new ReportedVoters(topology);
    topology.follow(() -> lanes.forEach(lane -> this.lanes.put(lane.id(), lane)));
  }

  @Override
  public Mandate own(int lane) {
    var group = groups.get(lane);
    int listed = topology.replicas(group.lane.id().home()).size();
    int seats = group.configuration().voters().size();
    int voters = seats;
    // A home that was restored from before it grew has few voters, but the rest hold its log.
    if (!isMost(voters, listed)) voters = Math.max(voters, group.rivals.holders());
    var lineage = isMost(voters, listed) ? Lineage.NONE : group.rivals.ownLineage();
    return new Mandate(listed, voters, lineage.newest(LANDMARKS_SHOWN), seats);
  }

  @Override
  public boolean accepts(ReplicaId speaker, int lane, Mandate mandate) {
    var home = topology.regionOf(speaker);
    if (isBacked(mandate, topology.lanes(home).get(lane))) return true;
    if (warnedOf.add(speaker)) {
      LOG.log(
          System.Logger.Level.WARNING,
          "{0} is not taken for {1}: it lists {2} of its replicas, and {3} vote in its log."
              + " Give it this config file, and let it reach its neighbours",
          speaker,
          home,
          mandate.listed(),
          mandate.voters());
    }
    return false;
  }

  @Override
  public ShownLife ownLife() {
    return host.fence.shown();
  }

  @Override
  public boolean refuses(ReplicaId speaker, ShownLife life) {
    return host.fence.refuses(speaker, life);
  }

  @Override
  public void hear(ReplicaId speaker, int lane, Mandate earlier, Mandate latest) {
    reported.hear(topology.lanes(topology.regionOf(speaker)).get(lane), earlier, latest);
  }

  @Override
  public int reportedVoters(LaneId lane) {
    return reported.lastReport(lane);
  }

  @Override
  public void recallVoters(LaneId lane, int count) {
    reported.recall(lane, count);
  }

  /** A speaker must pass in every lane, so one lane that is kept here judges for the others. */
  private boolean isBacked(Mandate mandate, LaneId lane) {
    if (lanes.get(lane) instanceof Lane copy && copy.isKept()) return isBacked(mandate, copy);
    return topology.lanes(lane.home()).stream().anyMatch(this::isKept)
        || reported.backs(lane, mandate);
  }

  private boolean isKept(LaneId lane) {
    return lanes.get(lane) instanceof Lane copy && copy.isKept();
  }

  private boolean isBacked(Mandate mandate, Lane copy) {
    var listed = topology.replicas(copy.id().home());
    if (isMost(Math.min(mandate.listed(), mandate.voters()), listed.size())) return true;
    var committed = copy.committed();
    if (committed.position() == 0) return isMost(mandate.listed(), listed.size());
    var known = Configuration.committedIn(copy);
    long voters = known.ids().stream().filter(listed::contains).count();
    return isMost(mandate.listed(), voters)
        && (isMost(mandate.voters(), voters)
            || !known.lineage().with(committed).partsFrom(mandate.lineage()));
  }

  private static boolean isMost(long some, long all) {
    return 2 * some > all;
  }
}
