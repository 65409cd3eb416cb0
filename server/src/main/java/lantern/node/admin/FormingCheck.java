package lantern.node.admin;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lantern.base.cluster.Region;
import lantern.node.admin.ClusterView.RegionView;

/**
 * Whether a region is new, by what the whole cluster says. Its own replicas ask the other regions
 * too, but must go on without one that they cannot reach.
 */
public sealed interface FormingCheck {
  record Formed() implements FormingCheck {}

  /** Most replicas of every other region and column answer, and none holds a lane of this home. */
  record New() implements FormingCheck {}

  /** All its replicas are empty, and another region holds its lanes. */
  record Lost(String holder) implements FormingCheck {}

  /** Nothing is certain until this replica, or others of its region, answer. */
  record Unknown(ClusterView.Answer silent) implements FormingCheck {}

  static FormingCheck of(ClusterView view, Region home) {
    String name = home.name();
    var own = view.regions().stream().filter(it -> it.region().equals(name)).toList();
    var others = view.regions().stream().filter(it -> !it.region().equals(name)).toList();
    if (holderAmong(own, name).isPresent()) return new Formed();
    var holder = holderAmong(others, name);
    var awaited =
        holder.isPresent() ? own : others.stream().filter(it -> !haveEnoughAnswered(it)).toList();
    return awaited.stream()
        .flatMap(region -> region.replicas().stream())
        .filter(answer -> answer.state() == null)
        .findFirst()
        .<FormingCheck>map(Unknown::new)
        .or(() -> holder.map(Lost::new))
        .orElseGet(New::new);
  }

  /** One column may keep all of a home's lanes, so each must give over half of its even share. */
  private static boolean haveEnoughAnswered(RegionView region) {
    int replicas = region.replicas().size();
    var columns = region.states().stream().flatMap(it -> Stream.ofNullable(it.column())).toList();
    int count = columns.stream().mapToInt(ReplicaState.Column::count).max().orElse(0);
    return 2 * region.states().size() > replicas
        && IntStream.range(0, count)
            .mapToLong(number -> columns.stream().filter(it -> it.number() == number).count())
            .allMatch(answers -> 2 * answers * count > replicas);
  }

  private static Optional<String> holderAmong(List<RegionView> regions, String home) {
    return regions.stream()
        .flatMap(region -> region.states().stream())
        .filter(state -> holds(state, home))
        .map(ReplicaState::replica)
        .findFirst();
  }

  /** A replica of 0.5.0 says only whether it has heard the home since it started. */
  private static boolean holds(ReplicaState state, String home) {
    var onDisk = state.disk().homes();
    return onDisk != null
        ? onDisk.contains(home)
        : state.homes().stream().anyMatch(it -> it.home().equals(home) && it.lagMs() != null);
  }
}
