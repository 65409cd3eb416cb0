package lantern.node.replica;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.log.Room;
import lantern.replication.consensus.GroupReport;
import lantern.replication.fence.HomeLife;
import lantern.replication.fence.OldMachine;
import lantern.replication.health.Stall;
import lantern.replication.relay.state.RelayReport;
import org.jspecify.annotations.Nullable;

/**
 * A replica at one moment, for operators.
 *
 * @param notReady why it takes no clients, and what to do; null when it is ready
 * @param sickness why it leaves its duties to its neighbours
 * @param withheldShare of the time, lately, for which its host has kept it from a processor
 * @param detouredHomes those that it publishes to through a neighbour
 * @param heldHomes those of whose lanes it holds a committed entry
 * @param eventsApplied for each home, since the process started
 * @param life that of its folder
 * @param lives of the homes that may be past their first
 * @param oldMachines those of replaced homes that are in touch with it
 */
public record ReplicaReport(
    ReplicaId id,
    @Nullable String notReady,
    Stall sickness,
    double withheldShare,
    Room room,
    List<GroupReport> groups,
    List<Region> detouredHomes,
    RelayReport relay,
    ColumnReport column,
    UpgradeReport upgrade,
    List<Region> heldHomes,
    Map<Region, Long> eventsApplied,
    int life,
    List<HomeLife> lives,
    List<OldMachine> oldMachines) {

  /** Why a rolling restart should not yet go on from this replica to the next. */
  public Optional<String> notVoting() {
    if (notReady != null) return Optional.of(notReady);
    for (var group : groups) {
      if (group.trouble() != null) return Optional.of(group.trouble());
      if (!group.confirmed() && group.voters().contains(id)) {
        return Optional.of("joining lane " + group.lane());
      }
      if (!group.hasMetAll()) return Optional.of("connecting to the other voters");
    }
    return Optional.empty();
  }

  /** What to do if some lane does not have it as a voter, which no wait will change. */
  public Optional<String> notAVoter() {
    return groups.stream().allMatch(group -> group.voters().contains(id))
        ? Optional.empty()
        : Optional.of("it is not a voter; run `lantern members add " + id + "`");
  }

  /** Why it should not be stopped now. */
  public Optional<String> whyNeeded() {
    if (isNeeded()) return Optional.of("its region needs its vote");
    return column.isNeeded()
        ? Optional.of("its column has too few other whole keepers")
        : Optional.empty();
  }

  /** Whether its region would lose its majority, or find it harder to get back, without it. */
  public boolean isNeeded() {
    return groups.stream().anyMatch(GroupReport::isNeeded);
  }
}
