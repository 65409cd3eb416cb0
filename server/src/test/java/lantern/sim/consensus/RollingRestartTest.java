package lantern.sim.consensus;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.base.admission.Outcome;
import lantern.node.replica.ReplicaReport;
import lantern.replication.consensus.GroupReport;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** Rolling restarts as the Helm chart does them: each new pod is a rebooted machine. */
class RollingRestartTest {
  private World world;
  private List<Machine> pods;

  private void begin(int replicas) {
    world = World.running(Settings.of(replicas), 1).runFor(ofSeconds(3));
    pods = world.in(0);
  }

  @Test
  void namesThatAreStaleForTwentySecondsFailNoPublish() {
    begin(3);
    long startNanos = world.time.nowNanos();
    replace(pods.getLast());
    assertTrue(world.time.nowNanos() - startNanos < ofSeconds(5).toNanos(), "it dials the others");
    for (var pod : pods.subList(0, 2).reversed()) replace(pod);
  }

  @Test
  void withOneOfThreeDownNoOtherIsStoppedUntilItVotesAgain() {
    begin(3);
    pods.getFirst().cutPower();
    world.runFor(ofSeconds(5));
    for (var pod : pods.subList(1, 3))
      assertTrue(report(pod).groups().stream().allMatch(GroupReport::isNeeded));
    pods.getFirst().start();
    replace(pods.getLast());
  }

  @Test
  void withOneOfFiveDownTheRestStillRoll() {
    begin(5);
    pods.getFirst().cutPower();
    for (var pod : world.runFor(ofSeconds(1)).in(0).subList(1, 5).reversed()) replace(pod);
  }

  @Test
  void aReplicaThatReachesNobodyIsReadyButDoesNotVote() {
    begin(3);
    var alone = pods.getLast();
    world.isolate(List.of(alone));
    alone.cutPower().start();
    world.runFor(ofSeconds(10));
    assertNull(report(alone).notReady());
    assertTrue(report(alone).notVoting().isPresent());
    assertFalse(report(alone).isNeeded());
    assertTrue(report(pods.getFirst()).isNeeded());
  }

  private void replace(Machine pod) {
    var other = pods.reversed().stream().filter(it -> !it.equals(pod)).findFirst().orElseThrow();
    world.runUntil("it can be spared", () -> !report(pod).isNeeded());
    var process = pod.process;
    process.input(() -> process.replica.drain(process.nowNanos()));
    world.runUntil("it has drained", () -> process.replica.isDrained(process.nowNanos()));
    pod.kill().cutPower().start();
    pods.forEach(from -> world.wires.path(from, pod).hasStaleName = true);
    world.time.after(
        ofSeconds(20).toNanos(),
        () -> pods.forEach(from -> world.wires.path(from, pod).hasStaleName = false));
    world.runUntil(
        "it votes again",
        () -> {
          for (var topic : world.topics) {
            assertInstanceOf(Outcome.Stored.class, world.publish(other, topic));
          }
          return report(pod).notVoting().isEmpty();
        });
  }

  private static ReplicaReport report(Machine pod) {
    return pod.process.report();
  }
}
