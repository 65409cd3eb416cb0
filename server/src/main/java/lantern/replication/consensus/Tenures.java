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

/** Reads the tenures in this replica's lanes for the {@link Fence}, and renews its own home's. */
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
    return new Holding(
        group.tenure(),
        group.log.last().epoch(),
        group.configuration().ids(),
        works,
        group.incarnation().isSuspect());
  }

  /** As of this moment, or 0 while no lane has an entry. */
  long ownId() {
    return first().map(it -> it.tenure().id()).orElse(0L);
  }

  @Override
  public Tenure copied(Region home) {
    for (Lane lane : host.witnesses.lanes()) {
      if (lane.id().home().equals(home) && lane.log().committedThrough() > 0)
        return Configuration.committedIn(lane).tenureOf(home);
    }
    return Tenure.UNNAMED;
  }

  /**
   * The tenure that a lane's leader must start, if its own has been replaced. Only a restored home
   * that was taken back has such a leader. Its first lane draws one, and the others follow.
   */
  Optional<Tenure> renewal(Group group) {
    if (!host.fence.isReplaced(group.tenure().id())) return Optional.empty();
    var first = first().orElse(group);
    if (first.equals(group)) return Optional.of(Tenure.plain(host.drawName()));
    return Optional.of(first.tenure())
        .filter(it -> first.isConfigurationCommitted() && !host.fence.isReplaced(it.id()));
  }

  private Optional<Group> first() {
    return groups.stream().filter(it -> it.log.last().position() > 0).findFirst();
  }
}
