package lantern.lab.dev.cluster;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.meter.Usage;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.Jvm;
import lantern.lab.dev.ReplicaProcess;
import lantern.node.admin.AdminClient;
import lantern.node.admin.ClusterView;
import lantern.node.admin.ReplicaState;
import lantern.node.admin.UpgradeView;

/** Asks the admin ports what an operator would. */
record Inspector(DevCluster cluster, Optional<String> token) {
  record Result(int exitCode, String output) {}

  /** Runs a command of {@code lantern} with a region's config file. */
  Result run(Region region, String... arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(Jvm.LIGHT.command(arguments));
    command.addAll(List.of("--config", cluster.plan().configFile(region).toString()));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    token.ifPresent(it -> builder.environment().put("LANTERN_TOKEN", it));
    var process = builder.start();
    String output = process.inputReader().readAllAsString().strip();
    return new Result(process.waitFor(), output);
  }

  UpgradeView upgrade() {
    try (var admin = admin()) {
      return admin.view(token).upgrade();
    }
  }

  /** The replica that leads the most lanes. */
  ReplicaProcess leader(Region region) {
    var busiest =
        states(region).stream().max(Comparator.comparingInt(state -> state.leads().size()));
    return cluster.replica(busiest.orElseThrow().replica());
  }

  boolean leads(ReplicaProcess replica) {
    return states(replica.region()).stream()
        .anyMatch(it -> it.replica().equals(replica.id().name()) && !it.leads().isEmpty());
  }

  /** How many of its lanes are led by a replica that answers. */
  int ledLanes(Region region) {
    return states(region).stream().mapToInt(state -> state.leads().size()).sum();
  }

  /** The regions from which one region gets a home's feed. */
  Set<String> parents(Region region, Region home) {
    return states(region).stream()
        .flatMap(state -> state.feeds().stream())
        .filter(feed -> feed.home().equals(home.name()))
        .map(ReplicaState.Feed::parent)
        .collect(toSet());
  }

  /** The voters of each lane, as each of the region's replicas knows them. */
  Set<Integer> voterCounts(Region region) {
    return states(region).stream()
        .flatMap(state -> state.lanes().stream())
        .map(lane -> lane.voters().size())
        .collect(toSet());
  }

  List<ReplicaProcess> servingGateways(Region region) {
    return states(region).stream()
        .filter(state -> !state.gateways().isEmpty())
        .map(state -> cluster.replica(state.replica()))
        .toList();
  }

  /** How much of a limit a region's replicas use together. */
  long used(Region region, String limit) {
    return states(region).stream()
        .flatMap(state -> state.limits().stream())
        .filter(usage -> usage.limit().equals(limit))
        .mapToLong(Usage::used)
        .sum();
  }

  void awaitNoProblem() {
    Await.until(() -> "an end to " + problems(), () -> problems().isEmpty());
  }

  List<ClusterView.Problem> problems() {
    try (var admin = admin()) {
      return admin.view(token).problems();
    }
  }

  private List<ReplicaState> states(Region region) {
    try (var admin = admin()) {
      return admin.view(region, token).states();
    }
  }

  private AdminClient admin() {
    return new AdminClient(cluster.config());
  }
}
