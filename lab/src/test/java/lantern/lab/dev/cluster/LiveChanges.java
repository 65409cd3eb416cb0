package lantern.lab.dev.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.lab.dev.DevCluster;
import lantern.lab.dev.ReplicaProcess;

/** The manual's procedures that restart nothing, as an operator would carry them out. */
record LiveChanges(DevCluster cluster, Traffic traffic, Supplier<Inspector> inspector) {
  /** Lists and starts so many more replicas, which do not vote yet. */
  List<ReplicaProcess> startMore(Region region, int count) throws IOException {
    var before = cluster.replicas();
    int size = cluster.plan().regions().getOrDefault(region, 0);
    // A region's only voter waits for the newcomers that its file lists, so they must run first.
    if (size == 1) cluster.grow(region, count);
    else cluster.replan(cluster.plan().withRegion(region, size + count));
    cluster.start();
    return cluster.replicas().stream().filter(it -> !before.contains(it)).toList();
  }

  List<ReplicaProcess> grow(Region region, int count) throws Exception {
    var added = startMore(region, count);
    for (var replica : added) run("members", "add", replica.id().name());
    awaitAllVoting(region);
    return added;
  }

  void shrink(Region region, List<ReplicaProcess> removed) throws Exception {
    for (var replica : removed) run("members", "remove", replica.id().name());
    stop(removed);
    cluster.retire(removed);
    awaitAllVoting(region);
  }

  void move(Region home) throws Exception {
    var old = cluster.replicas(home);
    var to = startMore(home, old.size()).stream().map(it -> it.id().name()).toList();
    run("move", home.name(), "--to", String.join(",", to));
    run("move", home.name(), "--to", String.join(",", to));
    stop(old);
    cluster.retire(old);
    awaitAllVoting(home);
  }

  void addRegion(Region region, int replicas) throws IOException {
    startMore(region, replicas);
    awaitAllVoting(region);
  }

  void removeRegion(Region region) throws Exception {
    stop(cluster.processes().stream().filter(it -> it.region().equals(region)).toList());
    cluster.replan(cluster.plan().withoutRegion(region));
    String deletion = "the region " + region + " is removed";
    awaitProblem("pending until `lantern config apply`: " + deletion);
    String output = run("config", "apply");
    assertTrue(output.contains(deletion), output);
    inspector.get().awaitNoProblem();
  }

  void awaitProblem(String words) {
    Await.until(
        () -> words + " among " + inspector.get().problems(),
        () -> inspector.get().problems().stream().anyMatch(it -> it.what().contains(words)));
  }

  String run(String... arguments) throws Exception {
    var result = inspector.get().run(cluster.regions().getFirst(), arguments);
    assertEquals(0, result.exitCode(), result.output());
    return result.output();
  }

  /** The load balancers are told first. */
  private void stop(List<ReplicaProcess> processes) {
    traffic.useOnly(cluster.processes().stream().filter(it -> !processes.contains(it)).toList());
    traffic.awaitProgress();
    for (var process : processes.reversed())
      assertEquals(0, process.stop().join(), process + "'s exit code");
  }

  private void awaitAllVoting(Region region) {
    inspector.get().awaitNoProblem();
    assertEquals(Set.of(cluster.replicas(region).size()), inspector.get().voterCounts(region));
    traffic.useOnly(cluster.processes());
    traffic.awaitProgress();
  }
}
