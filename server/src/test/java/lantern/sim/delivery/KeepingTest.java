package lantern.sim.delivery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.base.admission.Outcome;
import lantern.edge.delivery.WatchPace;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Viewer;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Events last 2 s. A watcher fails the test if it is told that a kept value has expired. */
class KeepingTest {
  @AutoClose
  private final World world =
      new World(Settings.of(3, 4).inColumns().withRetention(ofSeconds(2), ofMinutes(30)), 1);

  KeepingTest() {
    world.topology.regions().forEach(world::addGateway);
    world.settle();
  }

  @Test
  void keptValuesOutliveTheLogPowerCutsAndNewDisks() {
    keepAll();
    world.runFor(ofSeconds(90));
    for (Machine machine : world.machines) {
      machine.cutPower().start();
      world.runUntil("it is back", () -> world.isWell(machine));
    }
    for (int region = 0; region < 2; region++) {
      Machine machine = world.in(region).getLast().kill().wipe().start();
      world.runUntil("it has copied the lanes", () -> world.isWell(machine));
    }
    watchEverywhere();
  }

  @Test
  void onlyATopicsLastEventCountsAmongKeptValuesOthersAndResets() {
    world.author.resets = world.author.keeps = true;
    world.author.fields = 10;
    world.author.start(ofMillis(30).toNanos());
    world.view(world.topics, world.hosts());
    world.runFor(ofSeconds(5));
    world.author.stop();
    world.runFor(ofSeconds(10));
    watchEverywhere();
  }

  private void keepAll() {
    var drafts = world.topics.stream().map(world.author::kept).toList();
    for (var outcome : world.publish(world.gateways.getLast(), drafts)) {
      assertInstanceOf(Outcome.Stored.class, outcome);
    }
  }

  private void watchEverywhere() {
    for (var host : world.hosts()) world.watch(world.topics, List.of(host), WatchPace.AT_ONCE);
    world.runFor(ofSeconds(10));
    assertTrue(world.viewers.stream().allMatch(Viewer::hasEverything));
  }
}
