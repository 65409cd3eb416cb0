package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lantern.base.cluster.Region;
import lantern.base.log.Lane;
import lantern.replication.fence.Fence;
import lantern.replication.fence.Holding;
import lantern.replication.history.Tenure;

/** Reads this replica's lanes for the {@link Fence}. */
final class Tenures implements Fence.Logs {
  /** A home that has committed within this time counts as working. */
  private static final long WORKS_NANOS = SECONDS.toNanos(3);

  private final GroupContext host;
  private final List<Group> groups = new ArrayList<>();

  Tenures(GroupContext host) {
    this.host = host;
  }

  /** Takes the home lanes, in their order. */
  void add(Group group) {
    groups.add(group);
  }

  @Override
  public Holding own(long nowNanos) {
    if (!(first().orElse(null) instanceof Group group)) return Holding.EMPTY;
    boolean works =
        !group.rivals.isStray()
            && group.lane.workingAtNanos().stream().anyMatch(at -> nowNanos - at < WORKS_NANOS);
    // The lanes of a restored home enter its new life one by one.
    int life = groups.stream().mapToInt(it -> it.tenure().life()).max().orElseThrow();
    var tenure = group.tenure();
    return new Holding(
        new Tenure(tenure.id(), tenure.isOrdered(), tenure.predecessors(), life),
        group.log.last().epoch(),
        group.configuration().ids(),
        works,
        group.incarnation().isSuspect());
  }

  @Override
  public Tenure copied(Region home) {
    for (Lane lane : host.witnesses.lanes()) {
      if (lane.id().home().equals(home) && lane.log().committedThrough() > 0)
        return Configuration.committedIn(lane).tenureOf(home);
    }
    return Tenure.UNNAMED;
  }

  private Optional<Group> first() {
    return groups.stream().filter(it -> it.log.last().position() > 0).findFirst();
  }
}
