package lantern.replication.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.LaneCounts;

/**
 * In the largest regions, a home of four or eight lanes is led as if it had two. Each lane is in
 * the team of one of the first two, its captain, and takes that lane's leader and forwarders. A
 * team's entries then share each packet and each fsync. It only saves work: every lane is still
 * elected and committed by itself. See journal/lanes-in-teams.md.
 */
final class Teams {
  private final GroupContext host;
  private final List<Group> groups = new ArrayList<>();

  Teams(GroupContext host) {
    this.host = host;
  }

  /** Takes the home lanes, in their order. */
  void add(Group group) {
    groups.add(group);
  }

  /** The lane itself, unless it follows another. Leaders of 0.7.0 would part a team again. */
  Group captainOf(Group group) {
    int number = group.lane.id().number();
    boolean follows =
        number >= LaneCounts.RECOMMENDED
            && host.neighbours.size() + 1 >= host.topology.layout().fourColumnsFrom()
            && host.levels.allows(FeatureLevel.RELEASE_0_8);
    return follows ? groups.get(number % LaneCounts.RECOMMENDED) : group;
  }

  /** How many teams have such a lane. A team is one duty, as a lane of a home of two is. */
  int count(Predicate<Group> isChosen) {
    int captains = 0;
    for (var group : groups) {
      if (isChosen.test(group)) captains |= 1 << captainOf(group).lane.id().number();
    }
    return Integer.bitCount(captains);
  }
}
