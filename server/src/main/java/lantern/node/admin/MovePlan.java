package lantern.node.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.config.LiveConfig;
import lantern.node.replica.Controls.Change;

/**
 * How a home's votes would pass to other replicas of its region.
 *
 * @param obstacles why they must not yet
 * @param steps what is left to do, in order
 */
public record MovePlan(List<String> obstacles, List<Change> steps) {
  public static MovePlan of(ClusterView view, String configId, Region home, List<ReplicaId> to) {
    var region =
        view.regions().stream()
            .filter(it -> it.region().equals(home.name()))
            .findFirst()
            .orElseThrow();
    var targets = to.stream().map(ReplicaId::name).toList();
    var running = region.states().stream().map(ReplicaState::replica).toList();
    // Those that are down go first, so that no step needs them for its majority.
    var leaving =
        region.states().stream()
            .flatMap(it -> it.lanes().stream())
            .flatMap(it -> it.voters().stream())
            .distinct()
            .filter(id -> !targets.contains(id))
            .sorted(Comparator.comparing(running::contains))
            .toList();
    var obstacles = new ArrayList<String>();
    for (var answer : region.replicas()) {
      if (!targets.contains(answer.id())) continue;
      var state = answer.state();
      if (state == null) obstacles.add(answer.id() + " " + answer.error());
      else if (state.notReady() != null)
        obstacles.add(answer.id() + " is not ready: " + state.notReady());
      else {
        state.silentNeighbours().stream()
            .filter(running::contains)
            .filter(id -> targets.contains(id) || leaving.contains(id))
            .forEach(
                id ->
                    obstacles.add(
                        "%s does not hear %s; check the link between their peer ports"
                            .formatted(answer.id(), id)));
      }
    }
    // A replica that does not list the new machines would lose the home when the old ones stop.
    view.regions().stream()
        .flatMap(it -> it.states().stream())
        .filter(it -> !it.configId().equals(configId))
        .forEach(it -> obstacles.add(it.replica() + " has not taken up this config file"));
    // The old site's region would go on being sent the events of a home that has left it.
    if (view.regions().stream()
        .flatMap(it -> it.states().stream())
        .flatMap(it -> it.configPending().stream())
        .anyMatch(it -> it.startsWith(LiveConfig.narrowing(home)))) {
      obstacles.add(
          "the residency list of " + home + " is not yet in force; run `lantern config apply`");
    }
    var steps = new ArrayList<Change>();
    to.forEach(id -> steps.add(new Change.Add(id)));
    leaving.forEach(id -> steps.add(new Change.Remove(new ReplicaId(id))));
    return new MovePlan(obstacles, steps);
  }
}
