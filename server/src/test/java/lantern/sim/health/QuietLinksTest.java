package lantern.sim.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import lantern.base.cluster.ReplicaId;
import lantern.base.peer.Service;
import lantern.sim.Feeds;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Watcher;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * In a large region only links with a duty beat fast, and duties move as soon as in a small one.
 */
class QuietLinksTest {
  private final Feeds feeds = new Feeds(Settings.of(1, 16).withLanes(1)).load(2_000);
  @AutoClose private final World world = feeds.world;
  private final List<Machine> region = world.in(1);
  private final Machine puller = region.stream().filter(this::pulls).findFirst().orElseThrow();

  /** Those with no duty, the puller's heirs first. */
  private final List<Machine> idle =
      world.topology.preferenceOrder(puller.region, world.topology.lanes().getFirst()).stream()
          .map(world::machine)
          .filter(it -> HealthTest.duties(it) == 0)
          .toList();

  @Test
  void twoWithNoDutySeldomSpeakAndNeverGiveEachOtherUp() {
    var frames = new ArrayList<Service>();
    world.watchers.add(
        new Watcher() {
          @Override
          public void sent(Machine from, Machine to, Service service, byte[] frame, boolean late) {
            if (List.of(from, to).equals(idle.subList(1, 3)) && service != Service.GATEWAY)
              frames.add(service);
          }
        });

    assertFalse(
        world.time.run(
            ofSeconds(10).toNanos(), () -> region.stream().anyMatch(it -> !silent(it).isEmpty())));

    assertTrue(2L * frames.size() <= 15 * frames.stream().distinct().count(), frames.toString());
  }

  @Test
  void heirsThatDieWithThePullerAreGivenUpAsSoonAsItIs() {
    var dead = List.of(puller, idle.get(0), idle.get(1));

    dead.forEach(Machine::cutPower);

    world.runFor(ofMillis(460));
    assertEquals(dead.size(), silent(idle.get(2)).size());
  }

  @Test
  void aPullerThatIsSplitFromMostOfItsRegionStopsBeforeAnotherStarts() {
    var side = new ArrayList<>(idle.subList(1, 4));
    region.stream().filter(it -> !idle.contains(it)).forEach(side::add);
    // With the replica that serves its home to others, so that no duty is on the far side.
    var homeLane = world.topology.lanes(puller.region).getFirst();
    side.add(world.machine(world.topology.preferenceOrder(puller.region, homeLane).getFirst()));
    world.cut(side, region.stream().filter(it -> !side.contains(it)).toList());

    world.runFor(ofMillis(300 + 130)); // With the round trip to its parent.
    long received = bytesReceived(puller);
    feeds.run(5);

    assertEquals(received, bytesReceived(puller));
    assertTrue(region.stream().filter(it -> !side.contains(it)).anyMatch(this::pulls));
  }

  @Test
  void oneWithNoDutyIsGivenUpByAllWithinThreeSeconds() {
    var dead = idle.getLast().cutPower();

    feeds.run(3);

    for (var machine : region) if (machine.isUp()) assertEquals(List.of(dead.id), silent(machine));
  }

  private boolean pulls(Machine machine) {
    return !machine.process.report().relay().feeds().isEmpty();
  }

  private static List<ReplicaId> silent(Machine machine) {
    return machine.process.report().relay().silentNeighbours();
  }

  private long bytesReceived(Machine machine) {
    return machine.process.report().relay().totals().get(feeds.home).bytesReceived();
  }
}
