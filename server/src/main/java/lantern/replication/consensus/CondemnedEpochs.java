package lantern.replication.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import lantern.base.topic.Epoch;

/**
 * A home's lanes share their disks, so a rollback that a witness shows in one may have hit them
 * all. That lane names every lane's epoch in its configuration, and each ends the one that it is
 * in.
 */
final class CondemnedEpochs {
  private final List<Group> groups = new ArrayList<>();

  void watch(Group group) {
    groups.add(group);
  }

  /** A copy with no leader may be of another history, such as a drill's, so it is not believed. */
  boolean has(Epoch epoch, long nowNanos) {
    for (var group : groups) {
      if (group.configuration().condemned().contains(epoch)
          && group.isConfigurationCommitted()
          && group.role().leader(nowNanos) != null) return true;
    }
    return false;
  }

  /**
   * The configuration with which a lane leaves an epoch that has gone back. If another lane has
   * condemned that epoch, some lanes are in their new ones already, and nothing more is named.
   */
  Configuration leaving(Epoch epoch, Configuration configuration, long nowNanos) {
    if (has(epoch, nowNanos)) return configuration;
    // The lane that named it may have no leader just now, so this one repeats its list.
    return configuration.condemning(
        groups.stream()
            .map(it -> Configuration.committedIn(it.lane).condemned())
            .filter(named -> named.contains(epoch))
            .findFirst()
            .orElseGet(() -> groups.stream().flatMap(it -> epochsOf(it, nowNanos)).toList()));
  }

  /**
   * A lane that is empty here goes by its neighbours' copies, or it would later condemn the others'
   * new epochs. One that has a leader may be in its own new epoch already.
   */
  private static Stream<Epoch> epochsOf(Group group, long nowNanos) {
    boolean isUnknown =
        group.log.last().position() == 0
            && group.rivals.hasAnyLog()
            && group.role().leader(nowNanos) == null;
    return isUnknown ? group.rivals.epochs() : Stream.of(group.lane.committed().epoch());
  }
}
